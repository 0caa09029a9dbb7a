"""A disk that hangs holds up only the transfers that need it. See hanging_disk.c for the means."""
import os
import random
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Callable

import pytest

from c_api import Library, wait_all
from fabrics import PATIENCE, Fabric, wait_for
from local_protocol import RawClient


class Disks:
    def __init__(self, folder):
        self.folder = folder

    def hang(self, prefix):
        (self.folder / "next").write_text(str(prefix))
        (self.folder / "next").rename(self.folder / "hung")

    def wait_until_stuck(self):
        wait_for(lambda: self.lines("waiting"), "a daemon to touch the hung disk")

    def mend(self):
        (self.folder / "hung").unlink(missing_ok=True)

    def lines(self, name):
        path = self.folder / name
        return path.read_text().splitlines() if path.exists() else []


@pytest.fixture(scope="module")
def shim(tmp_path_factory):
    path = tmp_path_factory.mktemp("shim") / "hanging_disk.so"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("hanging_disk.c"), "-o", path],
                   check=True)
    return path


@pytest.fixture
def disks(tmp_path):
    (tmp_path / "disks").mkdir()
    return Disks(tmp_path / "disks")


@pytest.fixture
def make_fabric(make_fabric, shim, disks, monkeypatch):
    """As the usual fixture, with the shim preloaded."""
    def make(*options):
        with monkeypatch.context() as environment:
            environment.setenv("LD_PRELOAD", str(shim))
            environment.setenv("HANGING_DISK", str(disks.folder))
            return make_fabric(*options)

    yield make
    disks.mend()


def make_source(folder, size=24_000_001):
    """By default it takes about two seconds to send."""
    folder.mkdir()
    (folder / "weights").write_bytes(random.randbytes(size))
    return folder / "weights"


def send(fabric, source, *options, timeout="60s"):
    return fabric.start("send", source, "--from", "host0", "--to", "host3", "--timeout", timeout,
                        *options)


def wait_until_under_way(fabric):
    partial = fabric.directory / "host3/state/transfers/partial"
    wait_for(lambda: any(file.stat().st_size for file in partial.glob("*")), "the first bytes")


def run_barriers(ranks, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        wait_all([each.barrier() for each in ranks])


@pytest.mark.parametrize("when", ["before", "midway"])
@pytest.mark.parametrize("what", ["source", "host0", "host3"])
def test_a_bystander_goes_on_and_the_file_arrives_afterwards(fabric, library, disks, tmp_path, what,
                                                             when):
    source = make_source(tmp_path / "source")
    ranks = library.form(fabric, [0, 3], timeout=1.0)
    hung = source.parent if what == "source" else fabric.directory / what
    if when == "before":
        disks.hang(hung)
    sending = send(fabric, source)
    if when == "midway":
        wait_until_under_way(fabric)
        disks.hang(hung)
    disks.wait_until_stuck()
    run_barriers(ranks, seconds=2.5)
    disks.mend()
    assert sending.wait(PATIENCE) == 0, sending.stderr.read()
    assert fabric.received(3, "weights").read_bytes() == source.read_bytes()


@pytest.mark.parametrize("when", ["before", "midway"])
def test_hung_sources_time_out_by_name_and_hold_up_no_other_file(fabric, disks, tmp_path, when):
    hung = make_source(tmp_path / "hung")
    healthy = make_source(tmp_path / "healthy", 1_000_003)
    if when == "before":
        disks.hang(hung)
    # More of them than the daemon has threads for files to begin with.
    stuck = [send(fabric, hung, "--as", f"copy{number}", timeout="3s") for number in range(8)]
    if when == "midway":
        wait_until_under_way(fabric)
        disks.hang(hung)
    disks.wait_until_stuck()
    for sending in stuck:
        assert sending.wait(30) == 1
        error = sending.stderr.read()
        assert "host0" in error and "does not respond" in error, error
    assert send(fabric, healthy).wait(30) == 0
    assert fabric.received(3, "weights").read_bytes() == healthy.read_bytes()


def test_a_hung_receiver_takes_in_only_what_it_has_room_for(make_fabric, disks, tmp_path):
    fabric = make_fabric("--link-rate", "1Gbps")
    source = tmp_path / "weights"
    with source.open("wb") as file:
        file.truncate(1 << 30)
    sending = send(fabric, source, timeout="4s")
    wait_until_under_way(fabric)
    disks.hang(fabric.directory / "host3")
    assert sending.wait(30) == 1
    error = sending.stderr.read()
    assert "host3" in error and "disk" in error, error
    for host in "host0", "host3":
        status = Path(f"/proc/{fabric.pid(host)}/status").read_text()
        assert int(status.split("VmHWM:")[1].split()[0]) < 100_000, f"{host}, in kilobytes"


def test_the_packet_thread_makes_no_file_call_at_all(fabric, library, disks, tmp_path):
    source = make_source(tmp_path / "source", 3_000_001)
    (disks.folder / "watching").touch()
    for options in (("--id", "first"), ("--id", "first"), ("--id", "second")):  # One is a retry.
        assert send(fabric, source, *options).wait(PATIENCE) == 0
    fabric.run("send", "--ask", "--id", "first", "--from", "host0", "--to", "host3")
    (fabric.received(3, "folder") / "full").mkdir(parents=True)
    assert send(fabric, source, "--as", "folder").wait(PATIENCE) == 1

    # A drain gives every host a new path set to keep, and a bad client a line to log.
    def path_set():
        return [file.read_bytes() for file in fabric.directory.glob("host0/state/path-set.*")]

    before = path_set()
    fabric.run("drain", "spine1")
    wait_for(lambda: path_set() != before, "a new path set")
    RawClient(fabric.socket(0)).socket.send(b"nonsense")
    wait_for(lambda: "protocol" in (fabric.directory / "host0/log").read_text(), "a log line")
    run_barriers(library.form(fabric, [0, 3]), seconds=0.1)
    assert sorted(set(disks.lines("packet-thread"))) == []


def test_a_daemon_restarts_and_serves_although_its_disk_hangs(fabric, library, disks, tmp_path):
    source = make_source(tmp_path / "source", 1000)
    ranks = library.form(fabric, [0, 3], timeout=20.0)
    disks.hang(fabric.directory / "host0/state")
    fabric.run("fault", "kill", "host0", "--for", "50ms")
    disks.wait_until_stuck()
    wait_all([each.barrier() for each in ranks])

    patient = send(fabric, source)
    hasty = send(fabric, source, "--as", "other", timeout="2s")
    assert hasty.wait(PATIENCE) == 1
    assert "its disk does not respond" in hasty.stderr.read()
    disks.mend()
    assert patient.wait(PATIENCE) == 0, patient.stderr.read()


def test_a_daemon_stops_although_its_disk_hangs(fabric, disks, tmp_path):
    daemon = fabric.pid("host3")
    disks.hang(fabric.directory / "host3/state")
    send(fabric, make_source(tmp_path / "source", 1000))
    disks.wait_until_stuck()
    os.kill(daemon, signal.SIGTERM)
    wait_for(lambda: not Path(f"/proc/{daemon}/fd/0").exists(), "the daemon to end")


def start_again_beside_a_hung_disk(fabric: Fabric, shim: Path, disks: Disks, node: str) -> subprocess.Popen[str]:
    (disks.folder / "controllers").touch()
    disks.hang(fabric.directory / node / "state")
    up = fabric.start("up", "--foreground", env=fabric.environment() | {"LD_PRELOAD": str(shim), "HANGING_DISK": str(disks.folder)})
    disks.wait_until_stuck()
    return up


@pytest.fixture
def stopped(fabric: Fabric) -> Fabric:
    """Its hosts have stored their paths, and so need no controller."""
    wait_for(lambda: all(any(fabric.directory.glob(f"host{host}/state/path-set.*")) for host in range(4)), "the paths")
    fabric.run("down")
    return fabric


@pytest.mark.parametrize("node", ["host3", "controller"])
def test_up_fails_if_a_slow_disk_is_refused(stopped: Fabric, shim: Path, disks: Disks, node: str) -> None:
    (stopped.directory / node / "state/fabric-0123456789abcdef").touch()
    up = start_again_beside_a_hung_disk(stopped, shim, disks, node)
    time.sleep(2)  # The hosts join meanwhile.
    disks.mend()
    assert up.stdout.readline() == ""
    assert up.wait(PATIENCE) == 1 and "records of two fabrics" in up.stderr.read()


def test_up_goes_on_beside_a_disk_that_hangs(stopped: Fabric, shim: Path, disks: Disks, library: Library) -> None:
    up = start_again_beside_a_hung_disk(stopped, shim, disks, "host3")
    assert " is up" in up.stdout.readline()
    wait_all([each.barrier() for each in library.form(stopped, [0, 3])])
    up.terminate()
    assert "host3 is still opening" in up.communicate(timeout=PATIENCE)[1]


def is_listening(path: Path) -> bool:
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as probe:
        return probe.connect_ex(str(path)) == 0


def test_a_crash_while_up_waits_for_anothers_disk_ends_no_other_node(stopped: Fabric, shim: Path, disks: Disks, library: Library) -> None:
    up = stopped.launcher = start_again_beside_a_hung_disk(stopped, shim, disks, "host3")
    for host in range(4):
        wait_for(lambda host=host: is_listening(stopped.socket(host)), "its daemon")
    wait_all([each.barrier() for each in library.form(stopped, [0, 1, 2, 3])])
    time.sleep(3)  # The launcher sees that they have joined, and waits for 10 s in all.
    os.kill(stopped.pid("host1"), signal.SIGKILL)
    assert any(" is up" in line for line in up.stdout)


def test_the_mark_of_an_original_is_synced_with_its_first_receipt(make_fabric: Callable[..., Fabric], disks: Disks) -> None:
    """Without it, a power cut makes the state directory look like a live copy."""
    fabric = make_fabric()
    for control in "synced", "syncing":
        (disks.folder / control).touch()
    fabric.run("send", __file__, "--from", "host0", "--to", "host3")
    transfers, synced = (fabric.directory / "host3/state/transfers").resolve(), disks.lines("synced")
    assert f"fdatasync {transfers}" in synced[synced.index(f"fdatasync {transfers}/not-a-copy"):]
