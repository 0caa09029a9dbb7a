"""A disk that is slow costs only time, and each call has its own timeout. See slow_disk.c for the means."""
import subprocess
from pathlib import Path

import pytest

from fabrics import PATIENCE, wait_for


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


def test_many_files_share_the_disk_that_they_are_hashed_on(slow_fabric, tmp_path):
    source = make_source(tmp_path / "slow", 4_000_000)  # Six seconds of hashing in all.
    sendings = [send(slow_fabric, source, "--as", f"shard{number}", timeout="4s") for number in range(24)]
    for sending in sendings:
        assert sending.wait(PATIENCE) == 0, sending.stderr.read()


def test_two_sends_under_one_identity_keep_their_own_timeouts(fabric, tmp_path):
    source = make_source(tmp_path / "source", 100)
    fabric.run("fault", "pause", "host3")
    patient = send(fabric, source, "--id", "step9", timeout="3600s")
    wait_for(lambda: any(link.resolve() == source for link in Path(f"/proc/{fabric.pid('host0')}/fd").iterdir()),
             "the daemon to have the file")
    assert send(fabric, source, "--id", "step9", timeout="500ms").wait(PATIENCE) == 1
    fabric.run("fault", "heal")
    assert patient.wait(PATIENCE) == 0, patient.stderr.read()
