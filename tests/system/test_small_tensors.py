"""`auto` chooses by a measured round trip, which a group's id hands to all its hosts, and by their settings."""
import contextlib
import os

import numpy as np
import pytest

from c_api import AUTO, AUTO_FIXED, MISMATCH, SUM, Failure, failure_of, wait_all
from fabrics import Fabric, wait_for

HOSTS = list(range(8))

# The settings make this a small tensor, for recursive doubling. In truth it takes a link far longer
# than a round trip, and so should go round a ring.
INPUTS = np.random.default_rng(1).standard_normal((len(HOSTS), 250_000)).astype(np.float32)


@pytest.fixture
def fabric(program, tmp_path):
    """Its hosts are told that a hop takes 50 ms."""
    fabric = Fabric(program, tmp_path / "fabric")
    address = "127.{}.{}.1".format(1 + os.urandom(1)[0] % 254, os.urandom(1)[0])
    fabric.run("init", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 4, "--hop-delay", "50ms",
               address)
    path = fabric.directory / "cluster.toml"
    path.write_text(path.read_text().replace("[fabric]\n", "[fabric]\nauto_measures = true\n"))
    fabric.up()
    yield fabric
    fabric.close()


def restart(fabric, host):
    before = fabric.pid(f"host{host}")
    fabric.run("fault", "kill", f"host{host}", "--for", "20ms")
    wait_for(lambda: fabric.pid(f"host{host}") not in (None, before), "a new daemon")


def can_connect(library, fabric, host):
    with contextlib.suppress(Failure):
        return library.connect(fabric.socket(host))


def bits_of_sum(ranks, algorithm):
    outputs = np.zeros_like(INPUTS)
    wait_all(each.allreduce(INPUTS[each.rank], outputs[each.rank], SUM, algorithm) for each in ranks)
    assert np.allclose(outputs, INPUTS.sum(axis=0), atol=1e-4)
    assert len({output.tobytes() for output in outputs}) == 1
    return outputs[0].tobytes()


def test_only_auto_in_a_new_group_heeds_what_has_been_measured(fabric, library):
    early = library.form(fabric, HOSTS)
    fixed = bits_of_sum(early, AUTO_FIXED)
    for _ in range(3):
        assert bits_of_sum(early, AUTO) == fixed

    late = library.form(fabric, HOSTS)
    measured = bits_of_sum(late, AUTO)
    assert measured != fixed
    assert bits_of_sum(late, AUTO_FIXED) == fixed
    assert bits_of_sum([each.subset(HOSTS) for each in late], AUTO) == measured

    # The daemon that measured it forgets, and the group does not.
    restart(fabric, 0)
    assert bits_of_sum(late, AUTO) == measured


@pytest.mark.parametrize("changed", [0, 2], ids=["the leader", "a follower"])
def test_hosts_whose_settings_give_other_plans_get_no_sum(fabric, library, changed):
    """One daemon restarts with a new cluster file, and plans with a leader. The others plan recursive
    doubling, which on three hosts has streams of the very same bytes."""
    path = fabric.directory / "cluster.toml"
    path.write_text(path.read_text().replace("[fabric]\n", '[fabric]\npacket_cost = "5us"\n'))
    restart(fabric, changed)
    wait_for(lambda: can_connect(library, fabric, changed), "its socket")
    ranks = library.form(fabric, [0, 1, 2])
    arrays = [np.full(4, 10 ** each.rank, np.int32) for each in ranks]
    for request in [each.allreduce(array, array) for each, array in zip(ranks, arrays)]:
        failure = failure_of(request.wait)
        assert failure.status == MISMATCH and "one cluster file" in str(failure)
