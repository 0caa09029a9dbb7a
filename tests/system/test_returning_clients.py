"""A daemon that restarts takes back the clients that it had, and their shares stay what they were."""
import os
import select
import socket
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

import pytest

import local_protocol as protocol
from fabrics import PATIENCE, Fabric, wait_for
from test_api_faults import restart
from test_tenants import ALICE, MALLORY, PING, fabric, folder  # Fixtures.
from test_tenants_places import connection_of, many_descriptors  # A fixture too.

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")

NEWCOMER = 2003


def admitted(fabric, user):
    """As many connections to host1 as the user can get. They are accepted in order, and stay silent if admitted."""
    connections = [connection_of(user, fabric, 1) for _ in range(130)]
    assert b"its share" in connections[-1].recv(1024)

    def is_admitted(connection):
        connection.setblocking(False)
        try:
            connection.recv(1024)
        except BlockingIOError:
            return True
        return False

    return [each for each in connections[:-1] if is_admitted(each)]


def restart_host1(fabric):
    restart(fabric, 1)
    # A probe that was welcome would count as a client until another thread had unmapped its memory.
    wait_for(lambda: welcome_of_host1(fabric, version=0), "the new daemon to listen")


def welcome_of_host1(fabric, version=protocol.VERSION):
    """Empty if none comes. The last daemon's closer process may still hold its listener, which then accepts nobody."""
    try:
        with connection_of(0, fabric, 1) as connection, protocol.make_memory() as memory:
            socket.send_fds(connection, [struct.pack("II", protocol.HELLO, version)], [memory.fileno()])
            return connection.recv(1024)
    except OSError:
        return b""


@pytest.mark.parametrize("restarts", [1, 2])
def test_tenants_get_what_they_had_in_whatever_order_they_return(fabric, restarts):
    before = {user: admitted(fabric, user) for user in (ALICE, MALLORY)}
    assert [len(before[ALICE]), len(before[MALLORY])] == [128, 64]
    for _ in range(restarts):
        restart_host1(fabric)
    after = {user: admitted(fabric, user) for user in (NEWCOMER, MALLORY, ALICE)}
    assert [len(after[ALICE]), len(after[MALLORY])] == [128, 64] and len(after[NEWCOMER]) <= 32


def test_an_idle_client_asks_a_new_daemon_for_the_answer_that_ends_the_outage(fabric, library, folder):
    """Without it, the client would count the next outage from this one. The test plays both daemons."""
    welcome = welcome_of_host1(fabric)

    def greet():
        connection, _ = listener.accept()
        connection.settimeout(PATIENCE)
        connection.recv(1024)
        connection.send(welcome)
        return connection

    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener, ThreadPoolExecutor() as pool:
        listener.bind(str(folder / "socket"))
        listener.listen()
        listener.settimeout(PATIENCE)
        first = pool.submit(greet)
        library.connect(folder / "socket")
        first.result().close()
        with greet() as second:
            while (message := second.recv(1024)) != PING:
                assert message


@pytest.mark.parametrize("options", [(), ("--shared",)])
def test_a_new_process_does_not_get_the_place_of_one_that_has_yet_to_return(make_fabric: Callable[..., Fabric], options: tuple[str, ...]) -> None:
    fabric = make_fabric(*options)
    connect = f"""import socket, sys
for _ in sys.stdin:
    client = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    client.connect({str(fabric.socket(1))!r})
    socket.send_fds(client, [{struct.pack("II", protocol.HELLO, protocol.VERSION)!r}], [int(sys.argv[1])])
    print(len(client.recv(1024)), flush=True)"""
    with protocol.make_memory() as memory:
        slow = fabric.spawn(sys.executable, "-c", connect, str(memory.fileno()), stdin=subprocess.PIPE, pass_fds=[memory.fileno()])

    def is_slow_one_welcome() -> bool:
        print(file=slow.stdin, flush=True)
        return slow.stdout.readline().strip() == str(len(protocol.welcome()))

    def fill() -> list[socket.socket]:
        connections = [connection_of(0, fabric, 1) for _ in range(256)]
        assert b"256 clients" in connections[-1].recv(1024)
        return connections

    assert is_slow_one_welcome()
    connections = fill()
    restart_host1(fabric)
    connections += fill()
    assert is_slow_one_welcome()


@pytest.mark.parametrize("options", [(), ("--shared",)])
def test_no_place_is_kept_for_a_process_that_has_ended_since_the_restart(make_fabric: Callable[..., Fabric], options: tuple[str, ...]) -> None:
    fabric = make_fabric(*options)
    connect = f"""import socket, sys
clients = [socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(150)]
for client in clients:
    client.connect({str(fabric.socket(1))!r})
print(flush=True)
sys.stdin.read()"""
    ended = fabric.spawn(sys.executable, "-c", connect, stdin=subprocess.PIPE)
    assert ended.stdout.readline() == "\n" and welcome_of_host1(fabric)  # They are accepted in order.
    restart_host1(fabric)
    ended.communicate(timeout=PATIENCE)
    connections = [connection_of(0, fabric, 1) for _ in range(150)]
    assert len(welcome_of_host1(fabric)) == len(protocol.welcome())
    assert not select.select(connections, [], [], 0)[0]
