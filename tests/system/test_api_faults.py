"""Daemons and ranks die, and applications get the right answer or an error that names who."""
import ctypes
import os
import random
import re
import signal
import socket
import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import local_protocol as protocol
from c_api import (AUTO, HALVING_DOUBLING, MAX, OK, PEER_LOST, PENDING, RING, SUM, UNAVAILABLE,
                   check_sum, failure_of, on_each, wait_all)
from fabrics import PATIENCE, wait_for

HOSTS = [0, 0, 0, 1, 2, 2, 3]


def restart(fabric, host, *options):
    before = fabric.pid(f"host{host}")
    fabric.run("fault", "kill", f"host{host}", "--for", "20ms", *options)
    wait_for(lambda: fabric.pid(f"host{host}") not in (None, before), "a new daemon")


def play_step(each, step):
    """A mix of operations in flight together, of sizes from a word to many windows."""
    random = np.random.default_rng(step)
    count = int(10 ** random.uniform(0, 4.3))
    values = random.integers(-2**40, 2**40, (each.size, each.size, count))
    own, before = values[each.rank], (each.rank - 1) % each.size
    summed, scattered, exchanged, received = (
        each.client.share(own) if (step + each.rank) % 2 else own.copy() for _ in range(4))
    wait_all([each.allreduce(summed, summed, SUM, (AUTO, RING, HALVING_DOUBLING)[step % 3]),
              each.reduce_scatter(own, scattered[0]),
              each.alltoall(own, exchanged),
              each.send(own, (each.rank + 1) % each.size),
              each.receive(received, before)])
    assert np.array_equal(summed, values.sum(axis=0)), step
    assert np.array_equal(scattered[0], values.sum(axis=0)[each.rank]), step
    assert np.array_equal(exchanged, values[:, each.rank]), step
    assert np.array_equal(received, values[before]), step
    for array in (summed, scattered, exchanged, received) if (step + each.rank) % 2 else ():
        each.client.free(array)


def test_daemons_killed_at_random_under_load(fabric, library):
    ranks = library.form(fabric, HOSTS)
    calm = threading.Event()

    def play(each):
        step, stop = 0, np.zeros(1, np.int32)
        try:
            while not stop[0]:
                play_step(each, step := step + 1)
                stop[0] = calm.is_set() and step >= 20
                each.allreduce(stop, stop, MAX).wait()
        except AssertionError as wrong:
            each.abort(f"wrong answer in step {wrong}")
            raise

    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(on_each, ranks, play)
        chance = random.Random(1)
        try:
            for _ in range(30):
                calm.wait(chance.uniform(0, 0.2))
                restart(fabric, chance.randrange(4), *chance.choice([(), ("--disk", "empty")]))
        finally:
            calm.set()
        job.result()


@pytest.mark.sanitized
def test_threads_that_share_a_client_ride_out_restarts(fabric):
    bench = fabric.start("bench", "allreduce", "-g", "3", "-f", "2", "-e", "256KiB", "-n", "4")
    rows = (line for line in bench.stdout if not line.startswith("#"))
    for number, _ in enumerate(rows):
        if number % 4 == 0:
            restart(fabric, number // 4)
    assert bench.wait(PATIENCE) == 0, bench.stderr.read()


def test_an_operation_resumes_while_nobody_waits_for_it(fabric, library):
    ranks = library.form(fabric, [0, 0, 2])
    values = np.random.default_rng(1).integers(1, 1000, (3, 2_000_000))
    outputs = [each.client.share(np.zeros_like(values[0])) for each in ranks]
    requests = [each.allreduce(values[each.rank], outputs[each.rank]) for each in ranks]
    wait_for(outputs[0].any, "some progress")
    restart(fabric, 0, "--disk", "empty")
    wait_for(lambda: all(output.all() for output in outputs), "the rest")
    wait_all(requests)
    assert (np.array(outputs) == values.sum(axis=0)).all()


def test_a_rank_that_was_not_told_hears_from_one_that_was(fabric, library):
    """The daemon dies between two local ranks, and the one that was told then leaves."""
    told = library.connect(fabric.socket(0))
    key = told.draw_id()
    rank = told.join(key, 0, [0, 0])
    untold = protocol.RawClient(fabric.socket(0))
    untold.request(protocol.join(key, 1, [0, 0]), 0)
    request = rank.allreduce(np.ones(4, np.int32), np.zeros(4, np.int32))
    assert untold.request(protocol.submit(4), 1) == protocol.SUCCEEDED and request.wait() == OK
    rank.leave()

    fabric.socket(0).with_name("memberships").unlink()
    restart(fabric, 0, "--disk", "empty")
    told.join(told.draw_id(), 0, [0])  # Returns once it has reconnected.
    untold = protocol.RawClient(fabric.socket(0), untold.file)
    untold.socket.send(protocol.join(key, 1, [0, 0], protocol.NO_SLOT))
    assert untold.request(protocol.submit(4), 1) == protocol.SUCCEEDED


def test_a_rank_that_was_not_told_needs_nobody_else(library, tmp_path):
    """We play a daemon that dies after marking an operation as done, and its successor."""
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    listener.bind(str(tmp_path / "s"))
    listener.listen()
    listener.settimeout(PATIENCE)

    def greet():
        connection = listener.accept()[0]
        memory = protocol.Memory(socket.recv_fds(connection, 64, 1)[1][0])
        connection.send(protocol.welcome())
        return connection, memory

    def next_of(memory: protocol.Memory, kind: int) -> bytes:
        while struct.unpack_from("I", message := wait_for(memory.take_message))[0] != kind:
            continue
        return message

    def play_rank():
        client = library.connect(tmp_path / "s")
        return client.join(client.draw_id(), 0, [0, 0]).barrier().wait()

    with ThreadPoolExecutor(1) as pool:
        outcome = pool.submit(play_rank)
        connection, memory = greet()
        memory.conclude(struct.unpack_from("II", next_of(memory, protocol.JOIN))[1])
        connection.close()  # It also dies before waking the rank.
        connection, memory = greet()
        memory.mark_succeeded(struct.unpack_from("II", next_of(memory, protocol.SUBMIT))[1])
        connection.close()
        connection, memory = greet()
        assert struct.unpack("I4x16x8x4Q", next_of(memory, protocol.PAST_SUCCESSES))[1:] == (0, 0, 0, 0)
        assert outcome.result(PATIENCE) == OK


def test_a_daemon_that_stays_down(fabric, library):
    ranks = library.form(fabric, [0, 0, 2], timeout=2)
    fabric.run("fault", "kill", "host0")
    wait_for(lambda: fabric.pid("host0") is None)
    arrays = [np.arange(1000) for _ in ranks]
    failures = on_each(ranks, lambda each: failure_of(
        each.allreduce(arrays[each.rank], arrays[each.rank]).wait))
    assert [failure.status for failure in failures[:2]] == [UNAVAILABLE] * 2
    assert all("host0" in str(failure) for failure in failures)
    assert (np.array(arrays) == np.arange(1000)).all()

    fabric.run("fault", "heal")
    group_id = ranks[0].client.draw_id()
    check_sum([each.client.join(group_id, each.rank, [0, 0, 2]) for each in ranks])


def test_a_frozen_daemon_never_sends_what_was_written_after_the_error(fabric, library):
    clients = [library.connect(fabric.socket(host)) for host in (0, 2)]
    group_id = clients[0].draw_id()
    sender, receiver = clients[0].join(group_id, 0, [0, 2], 2), clients[1].join(group_id, 1, [0, 2])
    source = clients[0].share(np.ones(1000, np.uint8))
    target = clients[1].share(np.zeros(1000, np.uint8))
    daemon = fabric.pid("host0")
    os.kill(daemon, signal.SIGSTOP)
    receiving = receiver.receive(target, 0)
    failure = failure_of(sender.send(source, 1).wait)
    assert failure.status == UNAVAILABLE and "frozen" in str(failure)

    source[:] = 2
    with open(f"/proc/{daemon}/maps") as maps:
        views = [int(line.split("-")[0], 16) for line in maps if "memfd:weft " in line]
    with open(f"/proc/{daemon}/mem", "rb", buffering=0) as memory:
        seen = b"".join(os.pread(memory.fileno(), 52 << 20, view) for view in views)
    assert b"\1" * 1000 in seen and b"\2" * 1000 not in seen
    os.kill(daemon, signal.SIGCONT)
    assert failure_of(receiving.wait).status == PEER_LOST


DOOMED_RANK = """
import os, sys, time
from c_api import Library
client = Library(sys.argv[1]).connect(os.environ["WEFT_SOCKET"])
rank = client.join(bytes.fromhex(sys.argv[2]), int(sys.argv[3]), eval(sys.argv[4]))
request = rank.barrier() if sys.argv[5] == "True" else None
if os.fork() == 0:  # Like a data loader's worker, which must not hide its parent's death.
    sys.stdin.read()
    os._exit(0)
print("joined", flush=True)
time.sleep(1000)
"""


@pytest.mark.parametrize("has_started", [False, True], ids=["between operations", "in one"])
@pytest.mark.parametrize("doomed", [0, 3], ids=["holding the progress", "alone on its host"])
def test_a_dead_rank_is_named_to_all(fabric, library, program, doomed, has_started):
    clients = [library.connect(fabric.socket(host)) for host in HOSTS]
    group_id = clients[0].draw_id()
    victim = fabric.spawn(sys.executable, "-c", DOOMED_RANK, program.with_name("libweft.so"),
                          group_id.hex(), doomed, HOSTS, has_started, host=HOSTS[doomed],
                          cwd=Path(__file__).parent, stdin=-1)
    assert victim.stdout.readline() == "joined\n"
    *early, late = [client.join(group_id, rank, HOSTS)
                    for rank, client in enumerate(clients) if rank != doomed]
    requests = [each.barrier() for each in early]
    assert requests[0].wait(0.1) == PENDING
    victim.kill()

    failures = [failure_of(request.wait) for request in requests]
    failures += [failure_of(lambda: each.barrier().wait()) for each in (late, *early)]
    victim.stdin.close()
    for failure in failures:
        assert failure.status == PEER_LOST
        assert f"rank {doomed} on host{HOSTS[doomed]} died" in str(failure)
    group_id = clients[0].draw_id()
    check_sum([client.join(group_id, rank, HOSTS) for rank, client in enumerate(clients)])


def test_a_failed_group_stays_failed_after_a_restart(fabric, library):
    first, second = library.form(fabric, [0, 0])
    first.abort("for good")
    restart(fabric, 0, "--disk", "empty")
    assert "for good" in str(failure_of(lambda: second.barrier().wait()))


@pytest.mark.parametrize("last_host", [0, 1])
def test_a_failure_that_no_operation_has_reported_outlasts_a_restart(fabric, library, last_host):
    first, second, last = library.form(fabric, [0, 0, last_host])
    wait_all([each.barrier() for each in (first, second, last)])
    last.abort("for good")
    last.client.close()

    def has_failed():
        return library.raw.weft_find_sender(first.handle, ctypes.byref(ctypes.c_int())) > PENDING

    wait_for(has_failed, "the news")
    first.client.close()  # The only rank that has been told.
    restart(fabric, 0, "--disk", "empty")
    failure = failure_of(lambda: wait_all([second.send(np.ones(4), 1), second.receive(np.ones(4), 1)]))
    assert "for good" in str(failure)


@pytest.mark.parametrize("fault", [None, ("kill", "host0"), ("blackhole", "leaf0>host0")])
def test_a_timeout_names_the_end_of_a_chain_of_waits(fabric, library, fault):
    """Rank 2 gives up first, and only knows that rank 1 is late. But that one waits for rank 0."""
    _, middle, last = library.form(fabric, [0, 1, 2], timeout=6.0)
    if fault:
        fabric.run("fault", *fault)
    requests = [last.send(np.ones(10), 1)]
    time.sleep(0.4)
    requests.append(middle.send(np.ones(10), 0))
    for request in requests:
        assert "host0 has rank 0" in str(failure_of(request.wait))


def is_held_out(fabric, host, leaf):
    verdicts = re.findall(rf"link={host}>{leaf} condition=(\w+) version",
                          (fabric.directory / host / "log").read_text())
    return verdicts[-1:] in (["blackholed"], ["lossy"])


def hold_out_the_link_of(fabric, host, leaf):
    """Fails the cable five times running, so that its last probation outlasts the test."""

    def verdicts(condition):
        return (fabric.directory / host / "log").read_text().count(f"link={host}>{leaf} condition={condition} version")

    def failures():
        return verdicts("blackholed") + verdicts("lossy")

    for _ in range(5):
        wait_for(lambda: verdicts("healthy") == failures())
        before = failures()
        fabric.run("fault", "down", f"{host}-{leaf}")
        wait_for(lambda: failures() > before)
        fabric.run("fault", "heal")


@pytest.mark.parametrize("peer_has_flapped", [False, True])
def test_a_deaf_host_does_not_blame_its_peers(fabric, library, peer_has_flapped):
    if peer_has_flapped:
        hold_out_the_link_of(fabric, "host2", "leaf1")
    deaf, healthy = library.form(fabric, [0, 2], timeout=3.0)
    fabric.run("fault", "blackhole", "leaf0>host0")
    assert "its link to leaf0" in str(failure_of(deaf.send(np.ones(10), 1).wait))
    assert "its link to leaf0" in str(failure_of(lambda: healthy.barrier().wait()))
    assert is_held_out(fabric, "host2", "leaf1") == peer_has_flapped


def test_a_host_with_a_lossy_cable_is_believed(fabric, library):
    first, second = library.form(fabric, [0, 2])
    fabric.run("fault", "loss", "leaf1>host2", "--share", 0.1)
    tensor = np.ones(400_000, np.int32)

    def is_marked():
        wait_all([first.send(tensor, 1), second.receive(np.empty_like(tensor), 0)])
        return is_held_out(fabric, "host2", "leaf1")

    wait_for(is_marked, "a verdict")
    library.call("group_set_timeout", first.handle, 2.4)
    library.call("group_set_timeout", second.handle, 3.0)
    second.receive(tensor, 0)  # Rank 0 skips this send.
    assert "(host0 has rank 0)" in str(failure_of(first.barrier().wait))


def test_a_link_that_is_held_out_but_works_is_not_blamed(fabric, library):
    hold_out_the_link_of(fabric, "host0", "leaf0")
    sender, _ = library.form(fabric, [0, 2], timeout=3.0)
    assert "host2 has not started it" in str(failure_of(sender.send(np.ones(10), 1).wait))
    assert is_held_out(fabric, "host0", "leaf0"), "it returned before the timeout"
