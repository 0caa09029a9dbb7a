"""A rank that has gone is named to whoever waits for it, within seconds whatever the timeout."""
import os
import signal
import socket
import subprocess
import sys
import time
from ctypes import byref, c_int
from pathlib import Path

import numpy as np
import pytest

from c_api import ABORTED, OK, PEER_LOST, PENDING, Failure, Library, Rank, Request, check_sum, failure_of, wait_all
from fabrics import PATIENCE, Fabric, wait_for

pytestmark = pytest.mark.sanitized

HOSTS = [0, 1, 2, 3]
TIMEOUT = 1800  # PyTorch's default.
SOON = 30

# Another Python that loads a sanitized library needs these too. They are removed before tests run.
SANITIZER_SETTINGS = [f"{name}={os.environ.get(name, '')}" for name in ("LD_PRELOAD", "LSAN_OPTIONS")]


def word():
    return np.zeros(1, np.int32)


def is_named(request, rank):
    failure = failure_of(lambda: request.wait(SOON))
    return failure.status == PEER_LOST and f"rank {rank} on host{rank}" in str(failure)


def find_sender(each):
    return each.library.call("find_sender", each.handle, byref(c_int()))


def stop_daemon(fabric, host):
    fabric.run("fault", "kill", f"host{host}")
    wait_for(lambda: fabric.pid(f"host{host}") is None)


def is_listening(path):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
        return connection.connect_ex(str(path)) == 0


WAYS_TO_WAIT = {
    "allreduce": lambda each: each.allreduce(word(), word()),
    "its broadcast": lambda each: each.broadcast(word(), 3),
    "send": lambda each: each.send(word(), 3),
    "receive": lambda each: each.receive(word(), 3),
}


@pytest.mark.parametrize("leaves_first", [True, False], ids=["before", "during"])
@pytest.mark.parametrize("way", WAYS_TO_WAIT)
def test_whatever_waits_for_a_rank_that_has_left_fails(fabric, library, way, leaves_first):
    *others, leaver = ranks = library.form(fabric, HOSTS, TIMEOUT)
    check_sum(ranks, 10)
    if leaves_first:
        leaver.leave()
    requests = [WAYS_TO_WAIT[way](each) for each in others[:1]]
    if not leaves_first:
        assert requests[0].wait(0.1) == PENDING
        leaver.leave()
    if way in ("allreduce", "its broadcast"):  # Rank 0 may be waiting for the others first.
        try:
            requests += [WAYS_TO_WAIT[way](each) for each in others[1:]]
        except Failure as failure:
            assert failure.status == PEER_LOST
    assert all(is_named(request, 3) for request in requests)


def test_those_who_do_not_need_it_go_on(fabric, library):
    *others, leaver = ranks = library.form(fabric, HOSTS, TIMEOUT)
    check_sum(ranks, 10)
    receiving = others[0].receive(word(), 1)
    leaver.leave()
    assert receiving.wait(2.5) == PENDING and find_sender(others[2]) == PENDING
    wait_all([others[1].send(word(), 0), receiving])


@pytest.mark.parametrize("disconnects", [False, True], ids=["leaves", "disconnects"])
@pytest.mark.parametrize("hosts", [[0, 0, 0], [0, 1, 2]], ids=["one host", "three hosts"])
def test_receives_that_it_has_posted_fail_only_those_who_send_to_it(fabric: Fabric, library: Library, hosts: list[int], disconnects: bool) -> None:
    first, second, leaver = ranks = library.form(fabric, hosts, TIMEOUT)
    posted = [leaver.receive(word(), 0) for _ in range(20)]
    check_sum(ranks, 10)
    if disconnects:
        leaver.client.close()
    else:
        leaver.leave()
        assert all(failure_of(each.wait).status == ABORTED for each in posted)
    has_left = c_int()
    wait_for(lambda: library.call("group_has_left", first.handle, 2, byref(has_left)) or has_left.value)
    wait_all([first.send(word(), 1), second.receive(word(), 0)])
    failure = failure_of(lambda: first.send(word(), 2).wait(SOON))
    assert failure.status == PEER_LOST and "rank 2" in str(failure)


def test_a_wait_for_any_sender_ends_when_all_have_left(fabric, library):
    server, *others = library.form(fabric, [0, 0, 1, 2], TIMEOUT)
    for each in others:
        deadline = time.monotonic() + 0.6
        while time.monotonic() < deadline:
            assert find_sender(server) == PENDING
            time.sleep(0.01)
        each.leave()
    failure = failure_of(lambda: wait_for(lambda: find_sender(server) != PENDING))
    assert failure.status == PEER_LOST and "rank 1 on host0" in str(failure)


@pytest.mark.parametrize("caller", [1, 2])
def test_a_listener_that_has_joined_is_still_given_its_callers_host(fabric, library, caller):
    hosts, found = [caller, 2], c_int(-1)
    clients = [library.connect(fabric.socket(host)) for host in hosts]
    key = clients[0].draw_id()
    wait_all([client.join(key, rank, hosts).barrier() for rank, client in enumerate(clients)])
    assert library.call("find_caller", clients[1].handle, key, 100.0, byref(found)) == OK
    assert found.value == caller


def test_a_rank_is_named_though_thousands_have_left_since(fabric, library):
    stayer, leaver = library.form(fabric, HOSTS[:2], TIMEOUT)
    leaver.leave()
    for _ in range(9000):
        leaver.client.join(os.urandom(16), 0, [1]).leave()
    assert is_named(stayer.receive(word(), 1), 1)


def test_a_rank_that_disconnects_while_its_daemon_is_down_is_named(fabric, library):
    """Its process lives on, and so does a child that it has forked."""
    stayer, leaver = library.form(fabric, HOSTS[:2], TIMEOUT)
    if (child := os.fork()) == 0:
        time.sleep(PATIENCE + SOON)
        os._exit(0)
    try:
        stop_daemon(fabric, 1)
        leaver.client.close()
        fabric.run("fault", "heal")
        assert is_named(stayer.receive(word(), 1), 1)
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


def test_a_rank_that_gave_up_on_a_frozen_daemon_is_named_by_the_next(fabric, library):
    stayer, leaver = library.form(fabric, HOSTS[:2], TIMEOUT)
    frozen = fabric.pid("host1")
    os.kill(frozen, signal.SIGSTOP)
    wait_for(lambda: ") T " in Path(f"/proc/{frozen}/stat").read_text())
    assert "frozen" in str(failure_of(lambda: leaver.client.join(leaver.client.draw_id(), 0, [1], 1.0)))
    stop_daemon(fabric, 1)
    fabric.run("fault", "heal")
    assert is_named(stayer.receive(word(), 1), 1)


def test_a_client_may_leave_any_number_of_groups_while_its_daemon_is_down(fabric, library):
    stayer, leaver = library.form(fabric, HOSTS[:2], TIMEOUT)
    others = [leaver.client.join(os.urandom(16), 0, [1]) for _ in range(300)]
    stop_daemon(fabric, 1)
    for each in [leaver, *others]:
        each.leave()
    fabric.run("fault", "heal")
    assert is_named(stayer.receive(word(), 1), 1)


@pytest.mark.parametrize("when", ["before the restart", "while its daemon is down"])
def test_a_restarted_daemon_knows_who_has_left(fabric, library, when):
    stayer, leaver = library.form(fabric, HOSTS[:2], TIMEOUT)
    if when == "before the restart":
        leaver.client.close()
        check_sum(library.form(fabric, [1]))  # The daemon has read all that came before.
    stop_daemon(fabric, 1)
    if when == "while its daemon is down":
        leaver.leave()
    fabric.run("fault", "heal")
    assert is_named(stayer.receive(word(), 1), 1)


IDLE_RANK = """
import os, sys
import numpy as np
from c_api import Library
client = Library(sys.argv[1]).connect(os.environ["WEFT_SOCKET"])
rank = client.join(bytes.fromhex(sys.argv[2]), 1, [0, 1], 1800)
print("joined", flush=True)
if sys.stdin.readline().strip() == "abort":
    rank.abort("the loss is NaN")
    os.kill(os.getpid(), 9)
rank.send(np.zeros(1, np.int32), 0).wait()
"""


@pytest.fixture
def waiting(fabric, library, program):
    """A receive on host0, and the process on host1 that it waits for."""
    client = library.connect(fabric.socket(0))
    group_id = client.draw_id()
    other = fabric.spawn("env", *SANITIZER_SETTINGS, sys.executable, "-c", IDLE_RANK,
                         program.with_name("libweft.so"), group_id.hex(),
                         host=1, cwd=Path(__file__).parent, stdin=-1)
    assert other.stdout.readline() == "joined\n"
    return client.join(group_id, 0, [0, 1], TIMEOUT).receive(word(), 1), other


@pytest.mark.parametrize("down", [0, 1], ids=["the other daemon", "its own daemon"])
def test_a_rank_that_dies_while_a_daemon_is_down_is_named(fabric, waiting, down):
    receiving, other = waiting
    stop_daemon(fabric, down)
    other.kill()
    time.sleep(1)  # The news of its death is repeated for less than this.
    fabric.run("fault", "heal")
    assert is_named(receiving, 1)


@pytest.mark.parametrize("loses_locks", [False, True], ids=["as it was", "with a new presence file"])
def test_a_rank_that_is_stopped_through_a_restart_is_not_taken_for_dead(fabric, waiting, loses_locks):
    receiving, other = waiting
    other.send_signal(signal.SIGSTOP)
    stop_daemon(fabric, 1)
    if loses_locks:
        Path(fabric.socket(1)).with_name("presence").unlink()
    fabric.run("fault", "heal")
    wait_for(lambda: fabric.pid("host1"))
    assert receiving.wait(3) == PENDING
    other.send_signal(signal.SIGCONT)
    print(file=other.stdin, flush=True)
    assert receiving.wait(SOON) == OK


IN_A_PID_NAMESPACE = ["unshare", "--pid", "--mount-proc", "--kill-child"]


def test_a_daemon_that_returns_in_a_container_takes_no_rank_for_dead(fabric, waiting, program):
    """The number that the last daemon noted means no process there."""
    if subprocess.run([*IN_A_PID_NAMESPACE, "true"], capture_output=True).returncode != 0:
        pytest.skip("PID namespaces cannot be made here")
    receiving, other = waiting
    other.send_signal(signal.SIGSTOP)
    fabric.run("down")
    fabric.launcher.wait(PATIENCE)
    container = fabric.spawn(*IN_A_PID_NAMESPACE, program, "start", stderr=None)
    try:
        wait_for(lambda: is_listening(fabric.socket(1)), "the new daemon")
        assert receiving.wait(3) == PENDING
        other.send_signal(signal.SIGCONT)
        print(file=other.stdin, flush=True)
        assert receiving.wait(SOON) == OK
    finally:
        container.kill()  # unshare ignores SIGTERM.


def test_a_daemon_that_returns_in_a_container_names_a_rank_that_died(fabric, waiting, program):
    if subprocess.run([*IN_A_PID_NAMESPACE, "true"], capture_output=True).returncode != 0:
        pytest.skip("PID namespaces cannot be made here")
    receiving, other = waiting
    fabric.run("down")
    fabric.launcher.wait(PATIENCE)
    other.kill()
    container = fabric.spawn(*IN_A_PID_NAMESPACE, program, "start", stderr=None)
    try:
        assert is_named(receiving, 1)
    finally:
        container.kill()


@pytest.mark.parametrize("outage", ["its cable", "the others' daemon"])
def test_a_failure_is_told_after_an_outage_to_ranks_that_do_not_ask(make_fabric, library, outage):
    """They ask only their own daemon, which has no reason to address the other host."""
    fabric = make_fabric()
    groups = [library.form(fabric, [0, 2], TIMEOUT)]
    clients = [each.client for each in groups[0]]
    for group_id in (os.urandom(16) for _ in range(40)):
        groups.append([client.join(group_id, rank, [0, 2], TIMEOUT) for rank, client in enumerate(clients)])
    check_sum(groups[0], 10)
    if outage == "its cable":
        fabric.run("fault", "down", "host2-leaf1")
    else:
        stop_daemon(fabric, 0)
    for _, aborter in groups:
        aborter.abort("a bad batch")
    time.sleep(1)  # The first announcements last less than this.
    fabric.run("fault", "heal")
    for stayer, _ in groups:
        failure = failure_of(lambda: wait_for(
            lambda: library.call("group_has_left", stayer.handle, 0, byref(c_int())) != OK))
        assert failure.status == ABORTED and "a bad batch" in str(failure)


def test_a_failure_is_told_after_an_outage_in_which_its_daemon_has_restarted(make_fabric, library):
    """The rank has exited, and cannot tell the new daemon."""
    fabric = make_fabric()
    stayer, aborter = library.form(fabric, [0, 2], TIMEOUT)
    witness = library.connect(fabric.socket(2))
    fabric.run("fault", "down", "host0-leaf0")
    aborter.abort("a bad batch")
    failure_of(lambda: library.call("group_has_left", aborter.handle, 0, byref(c_int())))
    aborter.client.close()
    for _ in range(2):
        old = fabric.pid("host2")
        fabric.run("fault", "kill", "host2", "--for", "100ms")
        wait_for(lambda: fabric.pid("host2") not in (None, old))
        witness.join(os.urandom(16), 0, [2], TIMEOUT)
    fabric.run("fault", "heal")
    failure = failure_of(lambda: wait_for(
        lambda: library.call("group_has_left", stayer.handle, 0, byref(c_int())) != OK))
    assert failure.status == ABORTED and "a bad batch" in str(failure)


def test_an_abort_keeps_its_reason_if_the_rank_leaves_while_its_daemon_is_down(fabric, library):
    stayer, leaver = library.form(fabric, HOSTS[:2], TIMEOUT)
    stop_daemon(fabric, 1)
    leaver.abort("the loss is NaN")
    leaver.leave()
    fabric.run("fault", "heal")
    failure = failure_of(lambda: stayer.receive(word(), 1).wait(SOON))
    assert failure.status == ABORTED and "the loss is NaN" in str(failure)


def check_that_an_abort_outlives_its_client(fabric: Fabric, ranks: list[Rank], fault: str) -> None:
    """The last rank is on host3. The others exchange nothing with it, so only the abort can fail them."""
    *stayers, leaver = ranks
    fabric.run("fault", fault, "host3")
    leaver.abort("the loss is NaN")
    leaver.client.close()
    stop_daemon(fabric, 3)
    fabric.run("fault", "heal")
    failure = failure_of(lambda: stayers[0].receive(word(), 1).wait(SOON))
    assert failure.status == ABORTED and "the loss is NaN" in str(failure)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_so_it_does_if_the_rank_disconnects_before_the_daemon_is_back(fabric: Fabric, library: Library, fault: str) -> None:
    check_that_an_abort_outlives_its_client(fabric, library.form(fabric, HOSTS, TIMEOUT), fault)


def test_and_if_its_process_is_killed_right_after_the_abort(fabric: Fabric, waiting: tuple[Request, subprocess.Popen]) -> None:
    receiving, other = waiting
    stop_daemon(fabric, 1)
    other.communicate("abort\n", PATIENCE)
    fabric.run("fault", "heal")
    failure = failure_of(lambda: receiving.wait(SOON))
    assert failure.status == ABORTED and "the loss is NaN" in str(failure)


def test_a_join_that_failed_and_was_tried_again_leaves_no_abort(fabric: Fabric, library: Library) -> None:
    hosts = [0, 2, 3]
    clients = [library.connect(fabric.socket(host)) for host in hosts]
    key = clients[0].draw_id()
    stop_daemon(fabric, 3)
    failure_of(lambda: clients[2].join(key, 2, hosts, 0.1))
    fabric.run("fault", "heal")
    first, second, leaver = [client.join(key, rank, hosts, TIMEOUT) for rank, client in enumerate(clients)]
    # It aborts a second group, which shows when the new daemon has passed on all that it found.
    key = clients[0].draw_id()
    *witnesses, aborter = [client.join(key, rank, hosts, TIMEOUT) for rank, client in enumerate(clients)]
    stop_daemon(fabric, 3)
    aborter.abort("the loss is NaN")
    leaver.client.close()
    fabric.run("fault", "heal")
    assert failure_of(lambda: witnesses[0].receive(word(), 1).wait(SOON)).status == ABORTED
    until = time.monotonic() + 1  # A host is told of one group first, and of more every 250 ms.
    while time.monotonic() < until:
        wait_all([first.send(word(), 1), second.receive(word(), 0)])


def test_asking_after_many_ranks_in_turn_finds_the_last(fabric: Fabric, library: Library) -> None:
    asker, *_, leaver = library.form(fabric, [0] + [1, 2, 3] * 12, TIMEOUT)
    leaver.leave()
    has_left = c_int()

    def sweep() -> bool:
        time.sleep(0.3)  # The daemon limits its questions in each quarter of a second.
        for rank in range(1, asker.size):
            library.call("group_has_left", asker.handle, rank, byref(has_left))
        return bool(has_left.value)

    wait_for(sweep, "the news that the last rank has left")
