"""A job is told of an unreachable host in seconds, whatever its timeout, and may ask to fail then."""
from ctypes import byref, c_int

import numpy as np
import pytest

from c_api import INVALID, OK, PENDING, TIMED_OUT, Client, Library, Rank, check_sum, failure_of, wait_all
from fabrics import PATIENCE, Fabric, wait_for

HOSTS = [0, 1, 2, 3]
TIMEOUT = 1800  # PyTorch's default.


def form_impatient_group(fabric: Fabric, library: Library, seconds: float) -> list[Rank]:
    ranks: list[Rank] = library.form(fabric, HOSTS, TIMEOUT)
    for each in ranks:
        library.call("group_set_unreachable_timeout", each.handle, seconds)
    return ranks


def is_cut_off(client: Client) -> bool:
    answer = c_int(-1)
    client.library.call("is_cut_off", client.handle, float(PATIENCE), byref(answer))
    return bool(answer.value)


@pytest.mark.parametrize("fault", [("kill", "host3"), ("down", "host3-leaf1")], ids=["dead", "cut off"])
def test_all_are_told_and_only_a_group_that_has_asked_fails(
        fabric: Fabric, library: Library, capfd: pytest.CaptureFixture[str], fault: tuple[str, str]) -> None:
    patient, impatient = library.form(fabric, HOSTS, TIMEOUT), form_impatient_group(fabric, library, 3.0)
    check_sum(patient, 10)
    fabric.run("fault", *fault)
    waiting = [each.barrier() for each in patient]
    told = 3 if fault[0] == "kill" else 4
    lines: list[str] = []

    def are_all_told() -> bool:
        lines.extend(capfd.readouterr().err.splitlines())
        return sum("waits for a host that is unreachable: host3 " in line for line in lines) >= told

    wait_for(are_all_told, "a line from each rank")
    for request in [each.barrier() for each in impatient[:told]]:
        failure = failure_of(lambda: request.wait(PATIENCE))
        assert failure.status == TIMED_OUT and "host3 has rank 3" in str(failure)
    assert all(request.wait(0) == PENDING for request in waiting)
    fabric.run("fault", "heal")
    wait_all(waiting)


def test_a_rank_that_is_only_late_gets_the_whole_timeout(fabric: Fabric, library: Library) -> None:
    *others, late = form_impatient_group(fabric, library, 3.0)
    waiting = [each.barrier() for each in others]
    assert waiting[0].wait(5) == PENDING
    assert late.barrier().wait() == OK
    wait_all(waiting)
    assert failure_of(lambda: library.call("group_set_unreachable_timeout", late.handle, -1.0)).status == INVALID


@pytest.mark.parametrize("awaited", [2, 3], ids=["directly", "through another host"])
@pytest.mark.parametrize("call", ["barrier", "receive"])
def test_a_rank_that_is_late_because_it_waits_for_a_dead_host_does_not_hide_that_host(
        fabric: Fabric, library: Library, awaited: int, call: str) -> None:
    ranks = library.form(fabric, [0, 0, 3, 1], timeout=6)
    check_sum(ranks, 10)
    fabric.run("fault", "kill", "host3")
    requests = [ranks[0].barrier() if call == "barrier" else ranks[0].receive(np.zeros(1), 1)]
    assert requests[0].wait(1) == PENDING
    requests += [ranks[1].receive(np.zeros(1), awaited), ranks[3].receive(np.zeros(1), 2)]
    for request in requests:
        failure = failure_of(request.wait)
        assert failure.status == TIMED_OUT and "host3" in str(failure)


@pytest.mark.parametrize("fault", [("down", "host3-leaf1"), ("kill", "leaf1")], ids=["its cable", "its leaf"])
def test_a_host_knows_whether_it_is_cut_off(fabric: Fabric, library: Library, fault: tuple[str, str]) -> None:
    sound, cut = [library.connect(fabric.socket(host)) for host in (0, 3)]
    fabric.run("fault", *fault)
    wait_for(lambda: is_cut_off(cut))
    wait_for(lambda: not is_cut_off(sound))
    assert is_cut_off(cut)
    fabric.run("fault", "heal")
    wait_for(lambda: not is_cut_off(cut))


@pytest.mark.parametrize("place", ["in the daemon", "in the library", "in another queue"])
def test_the_limit_holds_behind_a_call_that_has_none(fabric: Fabric, library: Library, place: str) -> None:
    rank, _ = ranks = library.form(fabric, [0, 3], TIMEOUT)
    check_sum(ranks, 10)
    buffer = np.zeros(4, np.int32)
    rank.allreduce(buffer, buffer)
    library.call("group_set_unreachable_timeout", rank.handle, 2.0)
    fabric.run("fault", "kill", "host3")
    request = {"in the daemon": rank.barrier, "in the library": lambda: rank.allreduce(buffer, buffer),
               "in another queue": lambda: rank.send(buffer, 1)}[place]()
    assert failure_of(lambda: request.wait(PATIENCE)).status == TIMED_OUT
