"""A call keeps its own timeout, beside or behind calls with a longer one."""
import time

import numpy as np
import pytest

from c_api import PENDING, TIMED_OUT, UNAVAILABLE, failure_of, wait_all

pytestmark = pytest.mark.sanitized

PATIENT = 1800
FAR_TOO_LONG = 60


def set_timeout(rank, seconds):
    rank.library.call("group_set_timeout", rank.handle, seconds)


def form(library, fabric, hosts, is_open=True):
    ranks = library.form(fabric, hosts, PATIENT)
    if is_open:
        wait_all([rank.barrier() for rank in ranks])
    return ranks


def check_times_out(rank, words):
    set_timeout(rank, 1)
    began = time.monotonic()
    failure = failure_of(lambda: rank.barrier().wait(FAR_TOO_LONG))
    assert failure.status == TIMED_OUT and words in str(failure), failure
    assert time.monotonic() - began >= 0.9


@pytest.mark.parametrize("hosts, words", [([0, 0, 1], "host1"), ([0, 0, 0], "rank 2 on host0")])
def test_beside_a_patient_rank_of_its_host(fabric, library, hosts, words):
    patient, hasty, _ = form(library, fabric, hosts)
    assert patient.barrier().wait(0.2) == PENDING
    check_times_out(hasty, words)


@pytest.mark.parametrize("hosts, words", [([0, 0], "rank 1 on host0"), ([0, 1], "host1")])
@pytest.mark.parametrize("is_open", [False, True], ids=["first call", "later call"])
def test_behind_a_patient_call(fabric, library, hosts, words, is_open):
    rank, _ = form(library, fabric, hosts, is_open)
    # A call's timeout begins with the call, however long those before it have waited.
    assert rank.barrier().wait(1.1) == PENDING
    check_times_out(rank, words)


def test_behind_a_patient_call_that_its_neighbour_is_still_in(fabric, library):
    rank, neighbour, _ = form(library, fabric, [0, 0, 1])
    assert [each.barrier().wait(0.1) for each in (rank, neighbour)] == [PENDING] * 2
    check_times_out(rank, "host1")


def test_progress_in_the_patient_call_counts(make_fabric, library):
    ranks = form(library, make_fabric("--link-rate", "20Mbps"), [0, 0, 1])
    requests = [rank.broadcast(np.ones(12_000_000, np.uint8), 2) for rank in ranks]  # Takes 5 s.
    set_timeout(ranks[0], 3)
    requests.append(ranks[0].barrier())
    requests.pop(1).wait()
    wait_all(requests + [rank.barrier() for rank in ranks[1:]])


def test_a_held_timeout_does_not_run_behind_a_patient_message(fabric, library):
    sender, receiver = form(library, fabric, [0, 0])
    requests = [sender.send(np.ones(4), 1)]
    set_timeout(sender, 1)
    requests.append(sender.send(np.ones(4), 1))
    library.call("hold_timeout", requests[1].handle, 1)
    assert requests[1].wait(2) == PENDING
    wait_all(requests + [receiver.receive(np.ones(4), 0) for _ in requests])


@pytest.mark.parametrize("hosts", [[0, 0], [0, 1]], ids=["one host", "two hosts"])
def test_a_late_rank_is_given_the_whole_timeout(fabric, library, hosts):
    rank, _ = form(library, fabric, hosts)
    set_timeout(rank, 2)
    began = time.monotonic()
    assert failure_of(lambda: rank.barrier().wait(FAR_TOO_LONG)).status == TIMED_OUT
    assert time.monotonic() - began >= 2


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_call_that_waits_in_the_library_counts_a_daemons_absence_from_its_own_start(fabric, library, fault):
    rank, _ = form(library, fabric, [0, 1])
    buffer = np.zeros(4, np.int32)
    fabric.run("fault", fault, "host0")
    assert rank.allreduce(buffer, buffer).wait(3) == PENDING
    set_timeout(rank, 2)
    began = time.monotonic()
    assert failure_of(lambda: rank.allreduce(buffer, buffer).wait(FAR_TOO_LONG)).status == UNAVAILABLE
    assert time.monotonic() - began >= 2
