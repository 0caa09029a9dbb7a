"""A disk that is slow costs only time, and each call has its own timeout. See slow_disk.c for the means."""
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from c_api import TIMED_OUT, UNAVAILABLE, Library
from fabrics import PATIENCE, Fabric, wait_for
from test_crash_loops import failure_amid_restarts


@pytest.fixture
def slow_fabric(make_fabric, tmp_path, monkeypatch):
    shim = tmp_path / "slow_disk.so"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("slow_disk.c"), "-o", shim], check=True)
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(shim))
        return make_fabric("--link-rate", "1Gbps")


def make_source(folder, size):
    folder.mkdir()
    with (folder / "weights").open("wb") as file:
        file.truncate(size)
    return folder / "weights"


def send(fabric, *options, timeout):
    return fabric.start("send", *options, "--from", "host0", "--to", "host3", "--timeout", timeout)


def test_a_file_arrives_faster_than_the_disk_can_sync_it(slow_fabric, tmp_path):
    source = make_source(tmp_path / "source", 72_000_000)  # Nine seconds of writing.
    sending = send(slow_fabric, source, timeout="5s")
    assert sending.wait(PATIENCE) == 0, sending.stderr.read()


def test_sends_wait_while_a_restored_copy_is_checked(slow_fabric: Fabric, tmp_path: Path) -> None:
    state, source = slow_fabric.directory / "host3/state", make_source(tmp_path / "source", 4_000_000)  # Six seconds of hashing.
    assert send(slow_fabric, source, "--as", "crawling/weights", timeout="100s").wait(PATIENCE) == 0
    slow_fabric.run("fault", "kill", "host3")
    shutil.copytree(state.rename(tmp_path / "original"), state)
    slow_fabric.run("fault", "heal")
    sending = send(slow_fabric, __file__, timeout="3s")
    assert sending.wait(PATIENCE) == 0, sending.stderr.read()


SHARDS = """
import os, sys
from concurrent.futures import ThreadPoolExecutor
from c_api import Library
client = Library(sys.argv[1]).connect(os.environ["WEFT_SOCKET"])
send = lambda name: client.send_file(name, 3, sys.argv[2].encode(), name, 4.0).wait()
list(ThreadPoolExecutor(24).map(send, map(str, range(24))))
"""


def test_many_files_share_the_disk_that_they_are_hashed_on(slow_fabric: Fabric, program: Path, tmp_path: Path) -> None:
    source = make_source(tmp_path / "slow", 4_000_000)  # Six seconds of hashing in all, and six of the daemon's reading.
    sender = slow_fabric.spawn(sys.executable, "-c", SHARDS, program.with_name("libweft.so"), source, cwd=Path(__file__).parent,
                               env=slow_fabric.environment(0) | {"LD_PRELOAD": str(tmp_path / "slow_disk.so")})
    assert sender.wait(PATIENCE) == 0, sender.stderr.read()


def test_a_file_times_out_if_no_daemon_lives_to_read_it(slow_fabric: Fabric, library: Library, tmp_path: Path) -> None:
    """Each outlives the timeout, since the reads that are ahead of this file's advance."""
    others, source = library.connect(slow_fabric.socket(0)), make_source(tmp_path / "crawling", 4_000_000)
    for name in map(str, range(60)):
        others.send_file(name, 3, source, name)
    sending = library.connect(slow_fabric.socket(0)).send_file("step", 3, make_source(tmp_path / "stuck", 100), "name", 1.0)
    assert failure_amid_restarts(slow_fabric, 0, sending, period=2.0).status in (TIMED_OUT, UNAVAILABLE)


def test_two_sends_under_one_identity_keep_their_own_timeouts(fabric, tmp_path):
    source = make_source(tmp_path / "source", 100)
    fabric.run("fault", "pause", "host3")
    patient = send(fabric, source, "--id", "step9", timeout="3600s")
    wait_for(lambda: any(link.resolve() == source for link in Path(f"/proc/{fabric.pid('host0')}/fd").iterdir()),
             "the daemon to have the file")
    assert send(fabric, source, "--id", "step9", timeout="500ms").wait(PATIENCE) == 1
    fabric.run("fault", "heal")
    assert patient.wait(PATIENCE) == 0, patient.stderr.read()
