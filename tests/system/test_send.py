"""`weft send`: durable files between real daemons, on real disks."""
import mmap
import os
import random
import resource
import shutil
import signal
import subprocess
import tempfile
import threading
import time

import pytest

from c_api import FILE_SAVED, OK, STORAGE, failure_of
from fabrics import PATIENCE, wait_for
from local_protocol import SUCCEEDED, RawClient, file_order

ROUTE = ("--from", "host0", "--to", "host3", "--timeout", "60s")


@pytest.fixture
def source(tmp_path):
    """Takes about two seconds to send."""
    path = tmp_path / "weights"
    path.write_bytes(random.randbytes(24_000_001))
    return path


def ask(fabric):
    return fabric.run("send", "--ask", "--id", "step9", *ROUTE, status=None).stdout


def start_sending(fabric, source):
    """Returns once some of the file is on the receiver's disk."""
    sending = fabric.start("send", source, "--id", "step9", *ROUTE)
    wait_for(lambda: "MB of" in ask(fabric), "the first megabyte")
    return sending


@pytest.mark.sanitized
@pytest.mark.parametrize("size", [0, 1, 4096, 1_000_003])
def test_a_file_arrives_under_its_name(fabric, source, size):
    os.truncate(source, size)
    said = fabric.run("send", source, "--as", "step9/weights", *ROUTE).stdout
    received = fabric.received(3, "step9/weights")
    assert str(received) in said
    assert received.read_bytes() == source.read_bytes()


def test_the_daemons_finish_by_themselves_after_losing_the_client_and_their_power(fabric, source):
    for host in ("host0", "host3"):  # From now on they note what a power cut would undo.
        fabric.run("fault", "kill", host, "--application", "--after", "1000s")
    wait_for(lambda: ask(fabric).startswith("unknown"), "both to run again")
    start_sending(fabric, source).kill()
    for host in ("host0", "host3"):
        fabric.run("fault", "kill", host, "--application", "--for", "200ms")
    received = fabric.received(3, "weights")
    wait_for(received.exists, "the file")
    assert received.read_bytes() == source.read_bytes()
    wait_for(lambda: ask(fabric).startswith("saved"), "the outcome")


def test_a_receiver_that_lost_its_disk_is_sent_everything_again(fabric, source):
    sending = start_sending(fabric, source)
    fabric.run("fault", "kill", "host3", "--disk", "empty", "--for", "200ms")
    assert sending.wait(PATIENCE) == 0, sending.stderr.read()
    assert fabric.received(3, "weights").read_bytes() == source.read_bytes()


def test_a_pause_of_the_senders_daemon_costs_only_time(fabric, source):
    daemon = fabric.pid("host0")
    sending = start_sending(fabric, source)
    os.kill(daemon, signal.SIGSTOP)
    time.sleep(3)  # The command asks after its progress every second.
    os.kill(daemon, signal.SIGCONT)
    assert sending.wait(PATIENCE) == 0, sending.stderr.read()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_source_that_is_rewritten_before_a_daemon_looks_is_not_saved(fabric, library, tmp_path,
                                                                       fault):
    client, path = library.connect(fabric.socket(0)), tmp_path / "checkpoint"
    fabric.run("fault", fault, "host0")
    path.write_bytes(b"step 1")
    sending = client.send_file("step1", 3, path, "step1")
    path.write_bytes(b"step 2")
    fabric.run("fault", "heal")
    assert failure_of(sending.wait).status == STORAGE
    assert not fabric.received(3, "step1").exists()


def overlay_on_memory(fabric, folder):
    """As in a container that writes to tmpfs. The mounts go when the process that has them does."""
    folder.mkdir()
    script = ('mount -t tmpfs memory "$0" && cd "$0" && mkdir lower upper work merged && '
              'mount -t overlay overlay -o lowerdir=lower,upperdir=upper,workdir=work merged && echo mounted && exec cat')
    holder = fabric.spawn("unshare", "--mount", "sh", "-c", script, folder, stdin=subprocess.PIPE)
    if holder.stdout.readline() != "mounted\n":
        pytest.skip("this user cannot mount an overlay")
    return f"/proc/{holder.pid}/cwd/merged"


@pytest.mark.parametrize("place", ["disk", "memory", "overlay"])
def test_nor_is_one_that_is_changed_through_a_mapping(fabric, library, tmp_path, place):
    """The kernel stamps no store to a page that is dirty already."""
    client, size = library.connect(fabric.socket(0)), 300_001
    folder = {"disk": tmp_path, "memory": "/dev/shm"}.get(place) or overlay_on_memory(fabric, tmp_path / "mounts")
    with tempfile.NamedTemporaryFile(dir=folder) as file:
        file.truncate(size)
        view = mmap.mmap(file.fileno(), size)
        view[:] = content = random.randbytes(size)
        client.send_file("step1", 3, file.name.encode(), "step1").wait()
        assert fabric.received(3, "step1").read_bytes() == content

        view[:] = b"2" * size
        fabric.run("fault", "pause", "host0")
        sending = client.send_file("step2", 3, file.name.encode(), "step2")
        view[-1:] = b"3"
        fabric.run("fault", "heal")
        assert failure_of(sending.wait).status == STORAGE
        assert not fabric.received(3, "step2").exists()


def test_nothing_is_printed_into_shared_memory(fabric, program, source):
    os.truncate(source, 1000)
    command = ["sh", "-c", 'exec "$@" 2>&-', "sh", program, "send", source, *ROUTE]
    assert subprocess.run([*command, "--fabric", fabric.directory], timeout=PATIENCE).returncode == 0
    assert fabric.received(3, "weights").read_bytes() == source.read_bytes()


def test_a_retry_never_delivers_twice(fabric, source):
    os.truncate(source, 1000)
    assert ask(fabric).startswith("unknown")
    fabric.run("send", source, "--id", "step9", *ROUTE)
    fabric.received(3, "weights").unlink()
    os.kill(fabric.pid("host3"), signal.SIGKILL)
    assert ask(fabric).startswith("saved")
    fabric.run("send", source, "--id", "step9", *ROUTE)
    source.write_bytes(b"other bytes")
    assert "new identity" in fabric.run("send", source, "--id", "step9", *ROUTE, status=1).stderr
    assert not fabric.received(3, "weights").exists()


@pytest.mark.parametrize("harm", ["change", "remove"])
def test_a_failed_rename_proves_nothing_about_the_bytes(fabric, source, harm):
    os.truncate(source, 100_000)
    received = fabric.received(3, "weights")
    received.mkdir(parents=True)
    assert "directory" in fabric.run("send", source, "--id", "step9", *ROUTE, status=1).stderr
    (partial,) = (received.parents[1] / "transfers/partial").iterdir()
    if harm == "remove":
        partial.unlink()
    else:
        partial.write_bytes(bytes(100_000))
    received.rmdir()
    fabric.run("send", source, "--id", "step9", *ROUTE)
    assert received.read_bytes() == source.read_bytes()


def test_cleaning_the_receivers_folders_in_mid_transfer_costs_only_time(fabric, source):
    sending = start_sending(fabric, source)
    received = fabric.received(3, "weights")
    for folder in ("transfers/partial", "transfers/records", "received"):
        shutil.rmtree(received.parents[1] / folder, ignore_errors=True)
    assert sending.wait(PATIENCE) == 0, sending.stderr.read()
    assert received.read_bytes() == source.read_bytes()


@pytest.mark.parametrize("receiver_has_heard", [False, True])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_failed_send_never_replaces_a_newer_file(fabric, source, tmp_path, fault,
                                                   receiver_has_heard):
    if not receiver_has_heard:
        os.truncate(source, 1000)
        fabric.run("fault", "pause", "host3")
    sending = fabric.start("send", source, "--id", "step9", *ROUTE[:4], "--timeout", "3s")
    assert any(line.startswith("sending") for line in sending.stderr)
    if receiver_has_heard:
        wait_for(lambda: "MB of" in ask(fabric), "the first megabyte")
    fabric.run("fault", fault, "host0")
    assert sending.wait(PATIENCE) == 1
    os.kill(fabric.pid("host3"), signal.SIGCONT)

    newer = tmp_path / "newer"
    newer.write_bytes(b"newer")
    fabric.run("send", newer, "--as", "weights", "--from", "host1", *ROUTE[2:])
    fabric.run("fault", "heal")
    # The failed send has a head start on this one, so it has ended if this one has.
    wait_for(lambda: ask(fabric), "host0 to run again")
    fabric.run("send", source, "--as", "other", *ROUTE)
    assert fabric.received(3, "weights").read_bytes() == b"newer"
    assert ask(fabric).startswith("cancelled" if receiver_has_heard else "unknown")


def test_a_sender_can_cancel_and_is_told_if_that_is_too_late(fabric, source):
    sending = start_sending(fabric, source)
    assert fabric.run("send", "--cancel", "--id", "step9", *ROUTE).stdout.startswith("cancelled")
    assert sending.wait(PATIENCE) == 1
    assert "cancelled" in fabric.run("send", source, "--id", "step9", *ROUTE, status=1).stderr
    assert not fabric.received(3, "weights").exists()

    os.truncate(source, 1000)
    fabric.run("send", source, "--id", "step10", *ROUTE)
    assert "too late" in fabric.run("send", "--cancel", "--id", "step10", *ROUTE, status=1).stdout
    assert fabric.received(3, "weights").read_bytes() == source.read_bytes()


def test_an_empty_identity_is_not_called_cancelled(fabric):
    assert "--id is empty" in fabric.run("send", "--cancel", "--id", "", "--from", "host0", "--to", "host1", status=2).stderr


def test_a_send_and_its_cancellation_agree(fabric, library, source):
    """The daemon reads both at once, before it has opened the source, and the file is saved."""
    os.truncate(source, 1000)
    client = library.connect(fabric.socket(0))
    client.send_file("step9", 3, source, "weights").wait()
    daemon = fabric.pid("host0")
    os.kill(daemon, signal.SIGSTOP)
    again = client.send_file("step9", 3, source, "weights")
    threading.Timer(0.3, os.kill, [daemon, signal.SIGCONT]).start()
    assert client.cancel_file("step9", 3).state == FILE_SAVED
    assert again.wait() == OK


def test_a_source_that_changes_is_never_delivered(fabric, source):
    fabric.run("fault", "degrade", "host0>leaf0", "--share", "0.1")
    sending = start_sending(fabric, source)
    with source.open("r+b") as file:
        file.seek(-4, os.SEEK_END)
        file.write(b"edit")
    assert sending.wait(PATIENCE) == 1
    assert "changed" in sending.stderr.read()
    assert not fabric.received(3, "weights").exists()


def test_names_cannot_leave_the_directory(fabric, source, tmp_path):
    os.truncate(source, 1000)
    outside = tmp_path / "outside"
    outside.mkdir()
    door = fabric.received(3, "door")
    door.parent.mkdir(exist_ok=True)
    door.symlink_to(outside)
    for name in ("../escape", f"{outside}/escape"):
        assert "relative" in fabric.run("send", source, "--as", name, *ROUTE, status=2).stderr
    assert "links" in fabric.run("send", source, "--as", "door/escape", *ROUTE, status=1).stderr
    assert not list(tmp_path.glob("**/escape"))


def test_bad_requests_and_silent_receivers_get_clear_errors(fabric, source, tmp_path):
    def error(path, receiver, status):
        return fabric.run("send", path, "--from", "host0", "--to", receiver, "--timeout", "1s",
                          status=status).stderr

    assert "missing" in error(tmp_path / "missing", "host3", 2)
    assert "regular file" in error(tmp_path, "host3", 2)
    assert "host99" in error(source, "host99", 2)
    assert "another" in error(source, "host0", 2)
    fabric.run("fault", "pause", "host3")
    assert "host3 has not answered" in error(source, "host3", 1)


def test_a_daemon_without_descriptors_does_not_call_a_file_sent(fabric, source):
    """The kernel then delivers the order without its file, which must not read as a question."""
    client = RawClient(fabric.socket(0))
    daemon = fabric.pid("host0")
    limits = resource.prlimit(daemon, resource.RLIMIT_NOFILE)
    resource.prlimit(daemon, resource.RLIMIT_NOFILE, (8, limits[1]))
    with source.open("rb") as file:
        assert client.request(file_order(3, b"weights"), 1, [file]) > SUCCEEDED
    assert "descriptors" in client.memory.message(1)
    resource.prlimit(daemon, resource.RLIMIT_NOFILE, limits)
    fabric.send_file(source, 0, 3)
