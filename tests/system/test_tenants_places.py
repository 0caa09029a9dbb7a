"""No tenant can keep others from a daemon, or the daemon from being replaced, or speak for it."""
import contextlib
import os
import resource
import select
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

import local_protocol as protocol
from c_api import failure_of
from fabrics import PATIENCE, Fabric, wait_for
from test_tenants import (ALICE, MALLORY, PING, acting_as, check_alice_is_served, connect, fabric, folder,
                          pytestmark, raw_client)  # Fixtures and marks too.


def sleeps_in_splice(process, source, target):
    """Its only sleep there that a signal could end is the wait for data, with the pipe's lock held."""
    task = Path(f"/proc/{process.pid}")
    arguments = (task / "syscall").read_text().split()[1:4]
    return arguments == [hex(source), hex(0), hex(target)] and ") S " in (task / "stat").read_text()


@contextlib.contextmanager
def locked_pipe():
    """Yields a way to open it. A process in splice() holds its lock, for which each last close waits.

    A thread would let go whenever this process changes its user, since that sends each thread a signal."""
    (reader, writer), (silent, other) = os.pipe(), socket.socketpair()
    ends = [os.open(f"/proc/self/fd/{reader}", os.O_RDONLY) for _ in range(700)]
    holder = subprocess.Popen([sys.executable, "-c", f"import os; os.splice({silent.fileno()}, {writer}, 1)"],
                              pass_fds=[silent.fileno(), writer])
    try:
        wait_for(lambda: sleeps_in_splice(holder, silent.fileno(), writer), "the pipe to be locked")
        yield ends
    finally:
        other.close()
        holder.wait()
        for end in [reader, writer, *ends]:
            os.close(end)


@contextlib.contextmanager
def stopped(pid):
    """So that the daemon is surely the last to let go of what it is sent meanwhile."""
    os.kill(pid, signal.SIGSTOP)
    wait_for(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text(), "the daemon to stop")
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):  # If it was killed meanwhile.
            os.kill(pid, signal.SIGCONT)


def pass_last_reference(connection, ends):
    socket.send_fds(connection, [PING], [ends[-1]])
    os.close(ends.pop())


def connection_of(user, fabric, host=0):
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    try:
        with acting_as(user):
            connection.connect(str(fabric.socket(host)))
    except PermissionError:
        connection.close()
        return None
    connection.settimeout(PATIENCE)
    return connection


@pytest.fixture(autouse=True)
def many_descriptors():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_connections_that_never_close_keep_out_only_their_own_user(fabric, connect, folder):
    with locked_pipe() as ends:
        with stopped(fabric.pid("host0")):
            while ends:
                with connection_of(MALLORY, fabric) as connection:
                    connection.send(b"nonsense")
                    pass_last_reference(connection, ends)
        check_alice_is_served(fabric, connect, folder)
        connect(0, 0)
        wait_for(lambda: not connection_of(MALLORY, fabric), "Mallory to be barred")
    wait_for(lambda: connection_of(MALLORY, fabric), "Mallory to be let in again")


@pytest.mark.parametrize("place", ["read", "unread", "not accepted"])
def test_a_descriptor_that_never_closes_does_not_outlive_the_daemon_with_its_ports(fabric, place):
    old, client, bystander = fabric.pid("host1"), raw_client(fabric, host=1), raw_client(fabric, ALICE, 1)
    with locked_pipe() as ends:
        with stopped(old):
            connection = connection_of(MALLORY, fabric, 1) if place == "not accepted" else client.socket
            pass_last_reference(connection, ends)
            if place != "read":
                os.kill(old, signal.SIGKILL)
        if place == "read":
            assert client.request(protocol.join(os.urandom(16), 0, [1]), 0) == protocol.SUCCEEDED
            os.kill(old, signal.SIGKILL)
        assert bystander.is_dropped()
        wait_for(lambda: not Path(f"/proc/{old}").exists(), "the daemon to end")
        wait_for(lambda: fabric.pid("host1") not in (None, old), "a new daemon")


def test_the_closer_process_lets_go_of_nothing_until_the_daemon_has_ended(fabric):
    """Or the last close could be the daemon's. Here the operator, whom nothing keeps, makes its end last."""
    old, operator, client = fabric.pid("host1"), raw_client(fabric, 0, 1), raw_client(fabric, host=1)
    reader, writer = os.pipe()
    with locked_pipe() as ends, stopped(old):
        pass_last_reference(operator.socket, ends)
        pass_last_reference(client.socket, [writer])
        os.kill(old, signal.SIGKILL)
        assert not select.select([reader], [], [], 0.5)[0]
    assert select.select([reader], [], [], PATIENCE)[0]
    os.close(reader)


def take_places(fabric, users):
    """Each connects more often than it may."""
    return [connection_of(user, fabric) for user in users for _ in range(130)]


def test_a_dozen_greedy_users_leave_room_for_a_job(fabric, connect):
    places = take_places(fabric, range(3000, 3012))
    for user in [ALICE] * 8 + [0] * 8:
        connect(user, 0)
    assert all(places)


@pytest.mark.skipif(resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 8192, reason="a daemon then has fewer places")
def test_hundreds_of_greedy_users_leave_room_for_a_newcomer(fabric, connect):
    places = take_places(fabric, range(3000, 3008))
    places += [connection_of(user, fabric) for user in range(3008, 3200) for _ in range(8)]
    for user in [ALICE] + [0] * 8:
        connect(user, 0)
    assert all(places)


@pytest.mark.skipif(not Path("/etc/subuid").exists(), reason="there is no file to mount over")
def test_the_ids_of_one_users_containers_have_one_share(program, library, folder):
    (folder / "subuid").write_text("# A comment.\nalice:200000:65536\nmallory:300000:65536\n")
    with contextlib.closing(Fabric(program, folder / "fabric")) as fabric:
        launcher = fabric.spawn(
            "unshare", "--mount", "sh", "-c", f'mount --bind {folder}/subuid /etc/subuid && exec "$@"', "sh",
            program, "up", "--foreground", "--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1)
        assert " is up" in launcher.stdout.readline()
        places = [connection_of(user, fabric) for user in range(300000, 300400)]
        assert all(places) and "its share" in connection_of(365535, fabric).recv(1024)[48:].decode()
        with acting_as(200000):
            library.connect(fabric.socket(0))


def test_a_reason_for_an_abort_is_one_harmless_line(fabric, connect):
    key = os.urandom(16)
    ranks = [connect(MALLORY, 0).join(key, rank, [0, 0]) for rank in range(2)]
    waiting = ranks[1].barrier()
    ranks[0].abort("café\n\nProblems\u009b2J\x1b[2J")
    assert "café  Problems 2J [2J" in str(failure_of(waiting.wait))
