"""A call that fails and is made again meets the call that the other ranks made, or none."""
import ctypes
import itertools
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

from c_api import (ABORTED, AUTO, INT32, INVALID, LONG, MISMATCH, SUM, UNAVAILABLE, Failure, Library,
                   check_sum, failure_of, wait_all)
from fabrics import PATIENCE, wait_for

HOSTS = [0, 2]


@contextmanager
def no_daemon(fabric, ranks):
    fabric.run("fault", "kill", "host0")
    wait_for(lambda: fabric.pid("host0") is None)
    ranks[0].library.call("group_set_timeout", ranks[0].handle, 0.2)
    yield UNAVAILABLE, 0.2
    ranks[0].library.call("group_set_timeout", ranks[0].handle, LONG)
    fabric.run("fault", "heal")


@contextmanager
def too_many_groups(fabric, ranks):
    client = ranks[0].client
    others = [client.join(client.draw_id(), 0, [0]) for _ in range(4095)]
    yield UNAVAILABLE, LONG
    for other in others:
        other.leave()


OBSTACLES = pytest.mark.parametrize("obstacle", [no_daemon, too_many_groups])


@pytest.mark.sanitized
@OBSTACLES
def test_a_subset_that_was_refused_does_not_count(fabric, library, obstacle):
    ranks = library.form(fabric, HOSTS)
    with obstacle(fabric, ranks) as (status, _):
        assert failure_of(lambda: ranks[0].subset([0, 1])).status == status

    subsets = [[rank.subset([0, 1]) for _ in range(2)] for rank in ranks]
    arrays = [[np.full(4, value, np.int32) for value in (1, 1000)] for _ in ranks]
    requests = [[subset.allreduce(array, array) for subset, array in zip(*own)]
                for own in zip(subsets, arrays)]
    for which, expected in enumerate([2, 2000]):
        for rank in range(2):
            requests[rank][which].wait()
            assert (arrays[rank][which] == expected).all()


@OBSTACLES
def test_a_join_that_was_refused_leaves_its_id_unused(fabric, library, obstacle):
    ranks = library.form(fabric, HOSTS)
    group_id = ranks[0].client.draw_id()
    with obstacle(fabric, ranks) as (status, timeout):
        assert failure_of(lambda: ranks[0].client.join(group_id, 0, HOSTS, timeout)).status == status
    check_sum([rank.client.join(group_id, rank.rank, HOSTS) for rank in ranks])


def test_a_join_that_a_frozen_daemon_reads_too_late_leaves_its_id_unused(fabric, library):
    first, other = (library.connect(fabric.socket(host)) for host in HOSTS)
    group_id = first.draw_id()
    fabric.run("fault", "pause", "host0")
    assert failure_of(lambda: first.join(group_id, 0, HOSTS, 0.2)).status == UNAVAILABLE
    fabric.run("fault", "heal")
    again = library.connect(fabric.socket(0))
    check_sum([again.join(group_id, 0, HOSTS), other.join(group_id, 1, HOSTS)])


def test_a_join_with_a_wrong_list_of_hosts_can_be_corrected(fabric, library):
    clients = [library.connect(fabric.socket(0)) for _ in range(2)]
    group_id = clients[0].draw_id()
    first = clients[0].join(group_id, 0, [0, 0])
    assert failure_of(lambda: clients[1].join(group_id, 1, [0, 0, 0])).status == MISMATCH
    check_sum([first, clients[1].join(group_id, 1, [0, 0])])


@pytest.mark.sanitized
def test_a_call_whose_result_cannot_be_delivered_ends_the_group(fabric, library):
    first, second = library.form(fabric, HOSTS)
    ones, thousands = np.full(4, 1, np.int32), np.full(4, 1000, np.int32)
    requests = [second.allreduce(array, array.copy()) for array in (ones, thousands)]

    def call_and_wait(output):
        return failure_of(lambda: library.call("allreduce", first.handle, ones, output, 4, INT32, SUM,
                                               AUTO, None))

    assert call_and_wait(4096).status == INVALID
    assert call_and_wait(ones.copy()).status == ABORTED
    assert "could not take a result" in str(failure_of(requests[1].wait))


def test_a_call_that_ran_out_of_memory_does_not_count(fabric, program, tmp_path):
    shim = tmp_path / "failing_new.so"
    subprocess.run(["c++", "-shared", "-fPIC", Path(__file__).with_name("failing_new.cc"), "-o", shim],
                   check=True)
    child = fabric.spawn(sys.executable, __file__, program.with_name("libweft.so"), fabric.socket(0),
                         env=fabric.environment() | {"LD_PRELOAD": str(shim)})
    _, errors = child.communicate(timeout=PATIENCE)
    assert child.returncode == 0, errors


def fail_each_allocation_in_turn(library, socket):
    fail_allocation = ctypes.CDLL(None).fail_allocation
    for nth in itertools.count(1):
        clients = [library.connect(socket) for _ in range(2)]
        group_id = clients[0].draw_id()
        first, second = (client.join(group_id, rank, [0, 0]) for rank, client in enumerate(clients))
        ones, thousands = np.full(4, 1, np.int32), np.full(4, 1000, np.int32)
        requests = [second.allreduce(array, array.copy()) for array in (ones, thousands)]
        total = np.zeros(4, np.int32)
        fail_allocation(nth)
        try:
            request = first.allreduce(ones, total)
        except Failure:
            request = first.allreduce(ones, total)
        has_outrun_the_call = fail_allocation(0) > 0
        request.wait()
        assert (total == 2).all(), f"allocation {nth}: {total}"
        wait_all([first.allreduce(thousands, thousands.copy()), *requests])
        library.close()
        if has_outrun_the_call:
            assert nth > 1, "no allocation has failed"
            return


if __name__ == "__main__":
    fail_each_allocation_in_turn(Library(sys.argv[1]), sys.argv[2])
