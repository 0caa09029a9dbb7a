"""Neither a client's leavings nor a blocked log keep a daemon's packet thread from its packets."""
import contextlib
import os
import signal
import socket
import struct
from pathlib import Path

import numpy as np
import pytest

import local_protocol as protocol
from c_api import OK, failure_of
from fabrics import wait_for
from local_protocol import RawClient

PING = struct.pack("I", protocol.PING)


def threads_of(process):
    return list(Path(f"/proc/{process}/task").iterdir())


def state_of(thread):
    return (thread / "stat").read_text().rpartition(")")[2].split()[0]


def nanoseconds_run(process):
    """By thread. Unlike the time on the clock, this does not depend on how busy the machine is."""
    return {int(thread.name): int((thread / "schedstat").read_text().split()[0])
            for thread in threads_of(process)}


def has_let_go(daemon):
    """Whether it holds no test's memory, and has finished freeing what it held."""
    with contextlib.suppress(FileNotFoundError):
        held = [os.readlink(link) for link in Path(f"/proc/{daemon}/fd").iterdir()]
        return ("memfd:test" not in Path(f"/proc/{daemon}/maps").read_text() + "".join(held)
                and all(state_of(thread) == "S" for thread in threads_of(daemon)))
    return False


@pytest.mark.parametrize("how", ["mapped", "attached", "attached_second", "unread"])
def test_the_packet_thread_does_not_free_a_dead_clients_memory(fabric, how):
    daemon = fabric.pid("host0")
    large = protocol.make_memory()
    os.posix_fallocate(large.fileno(), 0, 3 << 30)
    client = RawClient(fabric.socket(0), large if how == "mapped" else None)

    # The daemon is stopped while the client goes, so that the last reference is the daemon's.
    os.kill(daemon, signal.SIGSTOP)
    wait_for(lambda: all(state_of(thread) == "T" for thread in threads_of(daemon)))
    if how == "unread":
        client.socket.send(b"nonsense")
    files = {"mapped": [], "attached_second": [client.file, large]}.get(how, [large])
    socket.send_fds(client.socket, [PING], [file.fileno() for file in files])
    for holder in client.memory.bytes, client.file, large, client.socket:
        holder.close()
    before = nanoseconds_run(daemon)
    os.kill(daemon, signal.SIGCONT)

    wait_for(lambda: has_let_go(daemon), "the daemon to free the memory")
    spent = {thread: run - before.get(thread, 0) for thread, run in nanoseconds_run(daemon).items()}
    assert spent[daemon] < sum(spent.values()) / 4


def is_listening(path):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as probe:
        return probe.connect_ex(str(path)) == 0


def test_a_log_that_nobody_reads_stops_no_job(fabric):
    log = fabric.directory / "host0/log"
    fabric.run("fault", "kill", "host0")
    wait_for(lambda: not is_listening(fabric.socket(0)), "the daemon to die")
    log.unlink()
    os.mkfifo(log)
    pipe = os.open(log, os.O_RDWR | os.O_NONBLOCK)
    try:
        fabric.run("fault", "heal", "host0")
        wait_for(lambda: is_listening(fabric.socket(0)), "the new daemon")
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe, b".")
        client = RawClient(fabric.socket(0))
        client.socket.send(b"nonsense")  # The daemon logs this.
        assert client.is_dropped()
        fabric.run("bench", "allreduce", "-b", "16KiB", "-e", "16KiB", "-n", "2")
    finally:
        log.unlink()
        os.close(pipe)


def test_a_large_group_is_planned_on_another_thread(fabric, library):
    hosts = [0] * 32 + [1, 2, 3] * 800
    tensor = np.zeros(len(hosts), np.uint8)
    daemon = fabric.pid("host0")
    clients = [library.connect(fabric.socket(0)) for _ in range(32)]
    for _ in range(10):
        group_id = clients[0].draw_id()
        ranks = [client.join(group_id, rank, hosts) for rank, client in enumerate(clients)]
        requests = [each.alltoall(tensor, np.zeros_like(tensor)) for each in ranks]
        wait_for(lambda: any(has_called(library, fabric, host, group_id) for host in (1, 2, 3)), "the first packet")
        ranks[0].abort("that will do")
        for each, request in zip(ranks, requests):
            failure_of(request.wait)
            each.leave()
    by_thread = nanoseconds_run(daemon)
    assert by_thread[daemon] < 0.8 * sum(by_thread.values())


def has_called(library, fabric, host, group_id):
    client = library.connect(fabric.socket(host))
    caller = np.zeros(1, np.int32)
    has_caller = library.call("find_caller", client.handle, group_id, 60.0, caller) == OK
    client.close()
    return has_caller
