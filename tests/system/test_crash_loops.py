"""A daemon that dies again and again puts off nobody's timeout."""
import signal
import socket
import sys
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import local_protocol as protocol
from c_api import LONG, TIMED_OUT, UNAVAILABLE, Failure, check_sum, failure_of
from fabrics import wait_for

TIMEOUT = 2
PATIENCE = 15 * TIMEOUT


def failure_amid_restarts(fabric, host, request, period=TIMEOUT / 4):
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        fabric.run("fault", "kill", f"host{host}", "--for", "20ms")
        try:
            request.wait(period)
        except Failure as failure:
            return failure
    raise AssertionError("it still waits")


@pytest.mark.parametrize("hosts", [[0, 1], [0, 0]], ids=["for_another_host", "for_its_own_host"])
def test_a_rank_that_waits_times_out_while_its_daemon_keeps_restarting(make_fabric, library, hosts):
    fabric = make_fabric()
    first, _ = ranks = library.form(fabric, hosts, LONG)
    check_sum(ranks)
    library.call("group_set_timeout", first.handle, float(TIMEOUT))
    # On a loaded machine a daemon may take so long to start that the library gives up first.
    assert failure_amid_restarts(fabric, 0, first.barrier()).status in (TIMED_OUT, UNAVAILABLE)


def test_restarts_do_not_put_off_the_timeout_of_a_call_that_waits_in_the_library(fabric, library):
    first, _ = ranks = library.form(fabric, [0, 1], 100 * PATIENCE)
    check_sum(ranks)
    buffer = np.zeros(4, np.int32)
    first.allreduce(buffer, buffer)
    library.call("group_set_timeout", first.handle, float(TIMEOUT))
    assert failure_amid_restarts(fabric, 0, first.allreduce(buffer, buffer)).status in (TIMED_OUT, UNAVAILABLE)


RECEIVER = """
import os, sys
import numpy as np
from c_api import Library, wait_all
client = Library(sys.argv[1]).connect(os.environ["WEFT_SOCKET"])
rank = client.join(bytes.fromhex(sys.argv[2]), 0, [0, 0], 5)
idle = client.join(client.draw_id(), 0, [0, 0])
receives = [rank.receive(np.zeros(1, np.int32), 1) for _ in range(14)]
others = [idle.receive(np.zeros(1, np.int32), 1) for _ in range(500)]
receives.append(rank.receive(np.zeros(1, np.int32), 1))
client.join(client.draw_id(), 0, [0])
print("the daemon has them all", flush=True)
wait_all(receives)
"""


def test_a_queue_that_has_advanced_between_two_restarts_outlives_the_second(fabric, library, program):
    """Its first receive ends before the new daemon has read the next, which comes after many others."""
    client = library.connect(fabric.socket(0))
    sender = client.join(group_id := client.draw_id(), 1, [0, 0])
    receiver = fabric.spawn(sys.executable, "-c", RECEIVER, program.with_name("libweft.so"), group_id.hex(),
                            host=0, cwd=Path(__file__).parent)
    assert receiver.stdout.readline()
    for step in range(15):
        if restarts := step in (0, 13):
            receiver.send_signal(signal.SIGSTOP)
            fabric.run("fault", "kill", "host0")
            wait_for(lambda: fabric.pid("host0") is None)
            fabric.run("fault", "heal")
        sending = sender.send(np.zeros(1, np.int32), 0)
        if restarts:
            client.join(client.draw_id(), 0, [0])  # The new daemon has the send.
            receiver.send_signal(signal.SIGCONT)
        sending.wait()
        time.sleep(0.5)
    assert receiver.wait() == 0


@pytest.mark.parametrize("is_resumed", [False, True], ids=["before_its_turn", "from_its_journal"])
def test_a_file_times_out_while_its_senders_daemon_keeps_restarting(make_fabric, library, tmp_path, is_resumed):
    fabric = make_fabric("--link-rate", "10Mbps")
    source = tmp_path / "source"
    source.write_bytes(bytes(50_000_000))
    client = library.connect(fabric.socket(0))
    if is_resumed:
        client.send_file("step", 3, source, "name")
        wait_for(lambda: any(fabric.directory.glob("host0/state/transfers/sending/*")), "the journal")
    fabric.run("fault", "pause", "host3")
    sending = client.send_file("step", 3, source, "name", float(TIMEOUT))
    assert failure_amid_restarts(fabric, 0, sending).status in (TIMED_OUT, UNAVAILABLE)


class DyingDaemon:
    """Stands between a client and its daemon. Once it is failing, it passes on the greetings of each
    new connection and then hangs up, as a daemon does that dies of the first request."""

    def __init__(self, path, daemon):
        self.listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.listener.bind(str(path))
        self.listener.listen()
        self.daemon = daemon
        self.is_failing = False
        self.has_failed = threading.Event()
        threading.Thread(target=self.serve, daemon=True).start()

    def begin_to_fail(self) -> None:
        self.is_failing = True
        self.client.shutdown(socket.SHUT_RD)
        assert self.has_failed.wait(PATIENCE)

    def serve(self):
        while True:
            try:
                client, _ = self.listener.accept()
            except OSError:
                return
            with client, socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as daemon:
                try:
                    daemon.connect(str(self.daemon))
                    self.relay(client, daemon)
                except OSError:
                    continue

    def relay(self, client, daemon):
        hello, files, _, _ = socket.recv_fds(client, 1024, 1)
        self.client = client
        with protocol.make_memory() as other:  # In the client's own, it would find the requests.
            socket.send_fds(daemon, [hello], [other.fileno()] if self.is_failing else files)
        for file in files:
            socket.close(file)
        client.send(daemon.recv(1024))
        while (message := client.recv(1 << 16)) and not self.is_failing:
            daemon.send(message)
        daemon.shutdown(socket.SHUT_WR)
        daemon.recv(1)
        self.has_failed.set()


def test_the_library_gives_up_on_daemons_that_die_before_they_read(make_fabric, library, tmp_path):
    daemon = DyingDaemon(tmp_path / "s", make_fabric().socket(0))
    client = library.connect(tmp_path / "s")
    rank = client.join(client.draw_id(), 0, [0, 1], LONG)
    library.call("group_set_timeout", rank.handle, float(TIMEOUT))
    daemon.begin_to_fail()
    barrier = rank.barrier()
    assert failure_of(lambda: barrier.wait(PATIENCE)).status == UNAVAILABLE
    daemon.listener.shutdown(socket.SHUT_RDWR)
