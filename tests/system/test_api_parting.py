"""Files that a client has begun to send go on after it disconnects, whatever its daemon is doing."""
import os
import re
import resource
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from c_api import ABORTED, FILE_CANCELLED, FILE_UNKNOWN, PENDING, TIMED_OUT, Library, Request, failure_of
from fabrics import PATIENCE, Fabric, wait_for

FILES = 400  # More than the daemon's socket holds.


def await_files(fabric, count):
    wait_for(lambda: all(fabric.received(2, str(index)).exists() for index in range(count)),
             "the files")


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_disconnecting_waits_until_the_daemon_has_the_sends(fabric, library, tmp_path, fault):
    (source := tmp_path / "source").write_bytes(b"x")
    client = library.connect(fabric.socket(0))
    fabric.run("fault", fault, "host0", "--for", "3s")
    for index in range(FILES):
        client.send_file(str(index), 2, source, str(index))
    client.close()
    await_files(fabric, FILES)


# All must be under way before the first times out, and each call reads its source and syncs its record.
@pytest.mark.parametrize("files, timeout", [(1, 0.5), (FILES, 8)])
@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_it_waits_no_longer_than_their_timeout(fabric, library, tmp_path, fault, files, timeout):
    (source := tmp_path / "source").write_bytes(b"x")
    client = library.connect(fabric.socket(0))
    fabric.run("fault", fault, "host0")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda name: client.send_file(name, 2, source, name, timeout=timeout), map(str, range(files))))
    began = time.monotonic()
    client.close()
    took = time.monotonic() - began
    fabric.run("fault", "heal")
    assert took < timeout + 4


def test_a_hasty_send_takes_no_other_with_it_when_they_are_left_to_a_frozen_daemon(fabric, library, tmp_path):
    (source := tmp_path / "source").write_bytes(b"x")
    client = library.connect(fabric.socket(0))
    fabric.run("fault", "pause", "host0")
    client.send_file("hasty", 2, source, "hasty", timeout=8)
    client.send_file("patient", 2, source, "0", timeout=1800)
    client.close()
    fabric.run("fault", "heal")
    await_files(fabric, 1)


def test_nor_does_it_if_they_are_more_than_the_socket_holds(fabric, library, tmp_path):
    (source := tmp_path / "source").write_bytes(b"x")
    client = library.connect(fabric.socket(0))
    fabric.run("fault", "pause", "host0")
    client.send_file("in the socket", 2, source, "first", timeout=8)
    for index in range(FILES):
        client.send_file(str(index), 2, source, str(index), timeout=1800)
    last = client.send_file("behind the socket", 2, source, "last", timeout=8.5)

    def flush_until_the_last_fails():
        while last.wait(0) == PENDING:
            library.call("flush_files", client.handle, 0.1)

    assert "frozen" in str(failure_of(flush_until_the_last_fails))
    fabric.run("fault", "heal")
    client.close()
    await_files(fabric, FILES)
    assert not fabric.received(2, "last").exists()


def test_a_send_that_was_left_to_a_frozen_daemon_times_out_for_whoever_waits(fabric, library, tmp_path):
    (source := tmp_path / "source").write_bytes(b"x")
    client = library.connect(fabric.socket(0))
    fabric.run("fault", "pause", "host0")
    send = client.send_file("left", 2, source, "left", timeout=1)
    library.raw.weft_flush_files(client.handle, -1.0)
    assert "frozen" in str(failure_of(lambda: send.wait(PATIENCE)))
    fabric.run("fault", "heal")


@pytest.mark.parametrize("is_told", [False, True])
def test_a_flushed_send_outlasts_the_librarys_giving_up_unless_its_request_says_so(fabric, library, tmp_path, is_told):
    """A send whose failure has been told of must not come after the next one to its name."""
    (source := tmp_path / "source").write_bytes(b"x")
    client = library.connect(fabric.socket(0))
    rank = client.join(client.draw_id(), 0, [0, 1])
    library.call("group_set_timeout", rank.handle, 8.0)
    fabric.run("fault", "pause", "host0")
    first = client.send_file("first", 2, source, "first", timeout=1800)
    client.send_file("second", 2, source, "0", timeout=1800)
    barrier = rank.barrier()
    assert "is not recorded" in str(failure_of(lambda: library.call("flush_files", client.handle, -1.0)))
    assert "frozen" in str(failure_of(barrier.wait))
    if is_told:
        assert "frozen" in str(failure_of(first.wait))
    client.close()
    fabric.run("fault", "heal")
    await_files(fabric, 1)
    if is_told:
        assert library.connect(fabric.socket(0)).ask_file("first", 2).state == FILE_UNKNOWN
    else:
        wait_for(fabric.received(2, "first").exists, "the first file")


@pytest.mark.parametrize("flushes", [False, True])
def test_a_send_that_a_power_cut_would_lose_is_named_once(fabric: Fabric, library: Library, capfd: pytest.CaptureFixture[str],
                                                          flushes: bool) -> None:
    client = library.connect(fabric.socket(0))
    fabric.run("fault", "pause", "host0")
    client.send_file("left", 2, Path(__file__), "left", timeout=8)
    told = str(failure_of(lambda: library.call("flush_files", client.handle, -1.0))) if flushes else ""
    client.close()
    assert re.findall("the send of (.*) is not recorded", told + capfd.readouterr().err) == ["left"]
    fabric.run("fault", "heal")
    wait_for(fabric.received(2, "left").exists, "the file")


def test_disconnecting_names_the_sends_whose_failure_nobody_has_heard_of(fabric, library, tmp_path, capfd):
    (source := tmp_path / "source").write_bytes(b"x")
    client = library.connect(fabric.socket(0))
    fabric.run("fault", "kill", "host0")
    client.send_file("1", 2, source, "flushed", timeout=0.1)
    failure_of(lambda: library.call("flush_files", client.handle, -1.0))
    failure_of(client.send_file("2", 2, source, "awaited", timeout=0.1).wait)
    client.send_file("3", 2, source, "forgotten", timeout=0.1)
    client.close()
    assert re.findall("the send of (.*) has failed: .* down", capfd.readouterr().err) == ["forgotten"]
    fabric.run("fault", "heal")


def await_ends(library: Library, *requests: Request) -> None:
    wait_for(lambda: all(library.call("peek", each.handle) != PENDING for each in requests), "the sends to end")


def test_flushing_names_every_send_that_has_failed(fabric: Fabric, library: Library, tmp_path: Path, capfd: pytest.CaptureFixture[str]) -> None:
    (source := tmp_path / "source").write_bytes(b"x")
    (fabric.received(2, "taken") / "inside").mkdir(parents=True)
    client, other = [library.connect(fabric.socket(0)) for _ in range(2)]
    other.cancel_file("3", 2)
    await_ends(library, client.send_file("1", 0, source, "to itself"), client.send_file("2", 2, source, "taken"),
               client.send_file("3", 2, source, "cancelled by another"), client.send_file("4", 2, source, "sound"))
    failure = failure_of(lambda: library.call("flush_files", client.handle, -1.0))
    assert re.findall("the send of (.*) has failed", str(failure)) == ["to itself", "taken", "cancelled by another"]
    client.close()
    assert "has failed" not in capfd.readouterr().err


def test_but_not_one_that_the_client_has_cancelled_or_replaced(fabric: Fabric, library: Library, tmp_path: Path) -> None:
    with (source := tmp_path / "source").open("wb") as file:
        file.truncate(1 << 28)  # Twenty seconds of sending.
    (tmp_path / "earlier").write_bytes(bytes(8 << 20))
    client = library.connect(fabric.socket(0))
    send = client.send_file("1", 2, source, "cancelled")
    assert client.cancel_file("1", 2).state == FILE_CANCELLED
    replaced = client.send_file("2", 2, tmp_path / "earlier", "replaced")
    client.send_file("3", 2, Path(__file__), "replaced").wait()
    await_ends(library, send, replaced)
    library.call("flush_files", client.handle, -1.0)


def test_a_dropped_request_and_an_exit_without_disconnecting_hide_no_failure(fabric: Fabric, program: Path, tmp_path: Path) -> None:
    here, binary = Path(__file__).parent, tmp_path / "careless_sender"
    subprocess.run(["c++", "-std=c++17", here / "careless_sender.cc", f"-I{here.parents[1]}/include", "-o", binary,
                    program.with_name("libweft.so"), f"-Wl,-rpath,{program.parent}"], check=True)
    sender = fabric.spawn(binary, host=0)
    output, errors = sender.communicate(timeout=PATIENCE)
    assert sender.returncode == 1 and output.endswith("the child exited with 0\n")
    assert re.findall("the send of (.*) has failed", output) == ["flushed"]
    assert re.findall("the send of (.*) has failed", errors) == ["dropped", "held"]


def test_an_exit_names_the_sends_that_it_takes_with_it(fabric: Fabric, program: Path) -> None:
    script = """
import os, subprocess, sys
from c_api import Library
client = Library(sys.argv[1]).connect(os.environ["WEFT_SOCKET"])
subprocess.run([sys.argv[2], "fault", "pause", "host0"], check=True)
for name in map(str, range(int(sys.argv[3]))):
    client.send_file(name, 2, os.__file__.encode(), name)
"""
    leaver = fabric.spawn(sys.executable, "-c", script, program.with_name("libweft.so"), program, FILES, host=0,
                          cwd=Path(__file__).parent)
    _, errors = leaver.communicate(timeout=PATIENCE)
    named = re.findall("the send of (.*) may be lost", errors)
    assert 0 < len(named) < FILES, errors
    fabric.run("fault", "heal")
    await_files(fabric, FILES - len(named))


def fill_host(fabric, library, source, places=1024):
    """Returns sends that take so many of host0's 1,024 places until host3 is healed."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    source.write_bytes(b"x")
    client = library.connect(fabric.socket(0))
    fabric.run("fault", "pause", "host3")
    sends = [client.send_file(f"early {index}", 3, source, str(index), 1800) for index in range(places)]
    library.call("flush_files", client.handle, -1.0)
    return sends


def test_sends_wait_for_a_place_and_so_does_disconnecting(fabric, library, tmp_path):
    fill_host(fabric, library, source := tmp_path / "source")
    client = library.connect(fabric.socket(0))
    for index in range(20):
        client.send_file(str(index), 2, source, str(index))
    assert library.call("flush_files", client.handle, 0.5) == PENDING
    fabric.run("fault", "heal")
    client.close()
    await_files(fabric, 20)


def test_sends_left_to_a_frozen_daemon_wait_for_a_place_without_their_client(fabric, library, tmp_path):
    fill_host(fabric, library, source := tmp_path / "source")
    client = library.connect(fabric.socket(0))
    fabric.run("fault", "pause", "host0")
    for index in range(20):
        client.send_file(str(index), 2, source, str(index), timeout=20)
    client.close()
    fabric.run("fault", "heal")
    await_files(fabric, 20)


def test_a_send_that_waits_for_a_place_times_out_or_is_cancelled(fabric, library, tmp_path):
    fill_host(fabric, library, source := tmp_path / "source")
    client = library.connect(fabric.socket(0))
    hasty, cancelled = [client.send_file(name, 2, source, name, timeout)
                        for name, timeout in [("hasty", 1.5), ("cancelled", 1800)]]
    assert client.cancel_file("cancelled", 2).state == FILE_CANCELLED
    assert failure_of(lambda: cancelled.wait(PATIENCE)).status == ABORTED
    assert failure_of(lambda: library.call("flush_files", client.handle, -1.0)).status == TIMED_OUT
    failure = failure_of(lambda: hasty.wait(PATIENCE))
    assert failure.status == TIMED_OUT and "no room" in str(failure), failure


def test_orders_for_transfers_that_are_under_way_take_no_further_places(fabric: Fabric, library: Library, tmp_path: Path) -> None:
    """As those are that a library repeats after a restart."""
    fill_host(fabric, library, source := tmp_path / "source", 1020)
    client = library.connect(fabric.socket(0))
    os.kill(daemon := fabric.pid("host0"), signal.SIGSTOP)  # So that it reads these in one turn.
    for index in range(12):
        client.send_file(f"early {index}", 3, source, str(index), 1800)
    sound = client.send_file("sound", 2, source, "sound", 1800)
    os.kill(daemon, signal.SIGCONT)
    assert sound.wait(PATIENCE) != PENDING
    assert library.call("flush_files", client.handle, float(PATIENCE)) != PENDING
