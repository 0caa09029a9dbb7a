"""Wherever a send is held up, and however its application goes on, it is saved or reported, and replaces no newer file."""
import ctypes
import os
import re
import resource
import shlex
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from c_api import OK, Client, Library, failure_of
from fabrics import PATIENCE, Fabric, wait_for

TIMEOUT = 2.0
ENDINGS = {
    "stays": "pass",
    "polls": "library.raw.weft_reap(request.handle, ctypes.c_double(-1))",
    "flushes": "library.raw.weft_flush_files(client.handle, -1.0); print(library.raw.weft_last_error(), end='')",
    "lets-go": "library.call('prepare_exit', client.handle); library.raw.weft_flush_files(client.handle, -1.0)",
    "disconnects": "client.close()",
    "exits": "sys.exit()",
    "is-paused": "print(flush=True); os.kill(os.getpid(), signal.SIGSTOP)",
}
SENDER = """
import ctypes, os, signal, sys
from c_api import Library
library = Library(sys.argv[1])
client = library.connect(os.environ["WEFT_SOCKET"])
print(flush=True)
input()
request = client.send_file(sys.argv[2], 3, os.__file__.encode(), sys.argv[2], float(sys.argv[3]))
exec(sys.argv[4])
print(flush=True)
input()
"""


def start_sender(fabric: Fabric, program: Path, name: str, ending: str, timeout: float = TIMEOUT) -> subprocess.Popen:
    sender = fabric.spawn(sys.executable, "-c", SENDER, program.with_name("libweft.so"), name, timeout, ending, host=0,
                          cwd=Path(__file__).parent, stdin=subprocess.PIPE)
    assert sender.stdout.readline() == "\n"
    return sender


@pytest.mark.parametrize("faults", ["pause host0", "pause host0, kill host0", "kill host0", "kill host3", "pause host3, kill host0"])
def test_a_send_that_outlasts_its_timeout_is_listed_and_replaces_nothing(fabric: Fabric, program: Path, library: Library,
                                                                         faults: str) -> None:
    first, *later = map(str.split, faults.split(", "))
    senders = [start_sender(fabric, program, name, ending) for name, ending in ENDINGS.items()]
    fabric.run("fault", *first)
    for sender in senders:
        print(file=sender.stdin, flush=True)
    untold = [name for name, sender in zip(ENDINGS, senders, strict=True) if "has failed" not in sender.stdout.readline()]
    time.sleep(TIMEOUT)
    for fault in later:
        fabric.run("fault", *fault)
    # Until the newer files are saved, no send of host0 may get its first answer.
    fabric.run("fault", "down", "host0-leaf0")
    if first[1] == "host3":
        fabric.run("fault", "heal", "host3")
    successor = library.connect(fabric.socket(2))
    for name in ENDINGS:
        successor.send_file(name, 3, Path(__file__), name).wait()
    fabric.run("fault", "heal")
    for sender in senders:
        sender.send_signal(signal.SIGCONT)

    asker = reconnect(fabric, library)
    for name in untold:
        wait_for(lambda name=name: asker.find_file_failure(name) != OK, name)
    for name in ENDINGS:
        assert fabric.received(3, name).read_bytes() == Path(__file__).read_bytes(), name
    wait_for(lambda: all(f'send_failed name="{name}"' in (fabric.directory / "host0/log").read_text() for name in untold), "the log")


def reconnect(fabric: Fabric, library: Library) -> Client:
    """Returns once host0's daemon runs, and has read its disk."""
    wait_for(lambda: fabric.run("send", __file__, "--from", "host0", "--to", "host2", status=None).returncode == 0, "the daemon")
    return library.connect(fabric.socket(0))


def test_sends_that_never_left_a_killed_client_are_listed(fabric: Fabric, program: Path, library: Library) -> None:
    count = 400  # More than the daemon's socket holds.
    sender = start_sender(fabric, program, "first", timeout=PATIENCE,
                          ending=f"[client.send_file(str(n), 3, os.__file__.encode(), str(n)) for n in range({count})]")
    fabric.run("fault", "pause", "host0")
    print(file=sender.stdin, flush=True)
    assert sender.stdout.readline() == "\n"
    sender.kill()
    sender.wait()
    fabric.run("fault", "heal")
    asker = reconnect(fabric, library)
    for name in map(str, range(count)):
        wait_for(lambda name=name: fabric.received(3, name).exists() or asker.find_file_failure(name) != OK, name)


@pytest.mark.parametrize("fault", ["pause host0", "kill host0", "kill host3"])
def test_a_failure_that_its_application_has_seen_is_not_listed(fabric: Fabric, library: Library, fault: str) -> None:
    client = library.connect(fabric.socket(0))
    fabric.run("fault", *fault.split())
    failure_of(client.send_file("seen", 3, Path(__file__), "seen", 1.0).wait)
    client.close()
    fabric.run("fault", "heal")
    assert reconnect(fabric, library).find_file_failure("seen") == OK


def test_nor_is_a_send_that_was_made_between_two_daemons_and_saved(fabric: Fabric, library: Library) -> None:
    client = library.connect(fabric.socket(0))
    fabric.run("fault", "kill", "host0")
    request = client.send_file("saved", 3, Path(__file__), "saved")
    log = fabric.directory / "host0/aborts/0"
    wait_for(lambda: b"saved" in log.read_bytes(), "the library to log it")
    fabric.run("fault", "heal")
    request.wait()
    assert client.find_file_failure("saved") == OK


def test_a_flushed_send_is_listed_though_its_daemon_dies_as_it_fails(fabric: Fabric, library: Library) -> None:
    fabric.run("fault", "kill", "host3")
    client, daemon = library.connect(fabric.socket(0)), fabric.pid("host0")
    request = client.send_file("step9", 3, Path(__file__), "step9", 4.0)
    wait_for(lambda: any(fabric.directory.glob("host0/state/transfers/**/*.0")), "a record on disk")
    library.raw.weft_discard(request.handle)
    os.kill(daemon, signal.SIGKILL)
    wait_for(lambda: fabric.pid("host0") != daemon, "the daemon to end")
    assert reconnect(fabric, library).find_file_failure("step9") != OK


def test_a_failure_outlasts_other_sends_in_its_slot_and_under_its_identity(fabric: Fabric, library: Library, tmp_path: Path) -> None:
    (fabric.received(3, "taken") / "inside").mkdir(parents=True)
    with (large := tmp_path / "large").open("wb") as file:
        file.truncate(1 << 28)
    client = library.connect(fabric.socket(0))
    library.raw.weft_discard(client.send_file("first", 3, Path(__file__), "taken").handle)
    cancelled = client.send_file("second", 3, large, "second")
    client.cancel_file("second", 3)
    failure_of(cancelled.wait)
    client.send_file("first", 2, Path(__file__), "taken").wait()
    assert client.find_file_failure("first") != OK
    fabric.run("send", "--ask", "--id", "first", "--from", "host0", "--to", "host2")
    client.cancel_file("first", 3)
    assert client.find_file_failure("first") == OK


def fail_unseen(library: Library, client: Client, name: str, receiver: int = 0) -> None:
    """By default the send is to the client's own host, which its daemon refuses."""
    library.raw.weft_reap(client.send_file(name, receiver, Path(__file__), name).handle, ctypes.c_double(-1))


def test_failures_push_out_older_ones_only_once_their_client_has_gone(fabric: Fabric, library: Library) -> None:
    (fabric.received(3, "taken") / "inside").mkdir(parents=True)
    for names in ["first"], map(str, range(4096)):
        gone = library.connect(fabric.socket(0))
        for name in names:
            fail_unseen(library, gone, name)
        gone.close()
    client = library.connect(fabric.socket(0))
    wait_for(lambda: client.find_file_failure("first") == OK, "the list to be full")
    for name, receiver in ("refused", 0), ("taken", 3):
        failure_of(client.send_file(name, receiver, Path(__file__), name).wait)
        assert client.find_file_failure("0") != OK, name


def test_a_failure_is_stored_once_the_disk_takes_it_again(fabric: Fabric, library: Library) -> None:
    client = reconnect(fabric, library)
    tables = [fabric.directory / f"host0/state/transfers/failed.{number}" for number in (0, 1)]
    for table in tables:
        table.unlink(missing_ok=True)
        table.mkdir()
    fail_unseen(library, client, "refused")
    client.send_file("later", 3, Path(__file__), "later").wait()  # Its syncs come after the attempts to store the failure.
    for table in tables:
        table.rmdir()
    wait_for(lambda: all(table.exists() and b"refused" in table.read_bytes() for table in tables), "the failure to be stored")


def test_the_notice_of_a_damaged_list_is_cleared_as_it_says(fabric: Fabric, library: Library) -> None:
    tables = [fabric.directory / f"host0/state/transfers/failed.{number}" for number in (0, 1)]
    fail_unseen(library, client := library.connect(fabric.socket(0)), "refused")
    client.close()
    wait_for(lambda: all(table.exists() and b"refused" in table.read_bytes() for table in tables), "the failure to be stored")
    fabric.run("fault", "kill", "host0")
    wait_for(lambda: fabric.pid("host0") is None, "the daemon to end")
    for table in tables:
        table.write_bytes(b"x" * table.stat().st_size)
    fabric.run("fault", "heal")
    advice = wait_for(lambda: re.search("`weft (send --cancel .*)`", fabric.run("status", status=None).stdout), "the notice")
    fabric.run(*shlex.split(advice[1]))
    wait_for(lambda: fabric.run("status", status=None).returncode == 0, "a clean status")


def test_sends_wait_for_a_daemon_that_may_have_few_descriptors(fabric: Fabric, library: Library) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    launcher = int(Path(f"/proc/{fabric.pid('host0')}/stat").read_text().rpartition(")")[2].split()[1])
    resource.prlimit(launcher, resource.RLIMIT_NOFILE, (1024, 1024))
    for host in "host0", "host3":
        fabric.run("fault", "kill", host)
    fabric.run("fault", "heal", "host0")
    client = reconnect(fabric, library)
    assert resource.prlimit(fabric.pid("host0"), resource.RLIMIT_NOFILE) == (1024, 1024)
    sends = [client.send_file(name, 3, Path(__file__), name) for name in map(str, range(1024))]
    fabric.run("fault", "heal")
    for send in sends:
        send.wait()


def test_a_flush_ends_though_the_log_hangs(fabric: Fabric, program: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    shim = "#include <unistd.h>\nint posix_fallocate(int file, off_t at, off_t length) { for (;;) pause(); }"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "hang.so"], input=shim, text=True, check=True)
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", f"{os.environ.get('LD_PRELOAD', '')} {tmp_path / 'hang.so'}")
        sender = start_sender(fabric, program, "step9", ENDINGS["flushes"])
    fabric.run("fault", "pause", "host0")
    assert "step9" in sender.communicate("\n\n", PATIENCE)[0]
    fabric.run("fault", "heal")
