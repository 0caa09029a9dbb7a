"""A machine that loses power, is suspended or fails a sync leaves no send unheard of, and none wrongly called saved."""
import contextlib
import os
import shutil
import signal
import socket
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

import local_protocol as protocol
from c_api import OK, STORAGE, Failure, Library, failure_of
from fabrics import PATIENCE, Fabric, wait_for
from test_send_fates import reconnect, start_sender


@pytest.fixture
def faulty(make_fabric: Callable[..., Fabric], tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Fabric:
    """A fabric that files in tmp_path steer: see machine_faults.c."""
    shim = tmp_path / "machine_faults.so"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("machine_faults.c"), "-o", shim], check=True)
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(shim))
        environment.setenv("MACHINE_FAULTS", str(tmp_path))
        return make_fabric()


def intents(fabric: Fabric) -> list[Path]:
    return list(fabric.directory.glob("host0/state/intents/*/*"))


@pytest.mark.parametrize("daemon", ["running", "frozen", "frozen and then stopped", "down"])
def test_a_send_is_listed_though_its_host_goes_down_as_the_call_returns(fabric: Fabric, program: Path, library: Library,
                                                                        daemon: str) -> None:
    fabric.run("fault", "kill", "host3")
    process = fabric.pid("host0")
    ending = f"os.kill({process}, signal.SIGSTOP); " * (daemon == "running") + "os.kill(os.getpid(), signal.SIGKILL)"
    sender = start_sender(fabric, program, "step9", ending, PATIENCE)
    if daemon != "running":
        fabric.run("fault", "kill" if daemon == "down" else "pause", "host0")
    print(file=sender.stdin, flush=True)
    assert sender.wait(PATIENCE) == -signal.SIGKILL
    if "stopped" in daemon:  # As systemd does it.
        os.kill(process, signal.SIGTERM)
        os.kill(process, signal.SIGCONT)
        wait_for(lambda: not Path(f"/proc/{process}/fd/0").exists(), "the daemon to end")
    fabric.run("fault", "kill", "host0")
    shutil.rmtree(fabric.directory / "host0/aborts")  # It is never synced.
    fabric.run("fault", "heal")
    assert reconnect(fabric, library).find_file_failure("step9") != OK
    wait_for(lambda: "step9" in fabric.run("status", status=None).stdout, "its name to be shown")


def test_no_intent_outlasts_its_send(fabric: Fabric, library: Library) -> None:
    client = library.connect(fabric.socket(0))
    for _ in range(2):
        client.send_file("saved", 3, Path(__file__), "saved").wait()
    failure_of(client.send_file("refused", 0, Path(__file__), "refused").wait)
    for fault in "pause", "kill":
        fabric.run("fault", fault, "host0")
        failure_of(client.send_file(fault, 3, Path(__file__), fault, 1.0).wait)
        fabric.run("fault", "heal")
        client = reconnect(fabric, library)
        wait_for(lambda: not intents(fabric), "the intents to go")
    assert "saved" not in (fabric.directory / "host0/log").read_text()


def test_a_send_of_a_host_that_was_suspended_replaces_no_newer_file(faulty: Fabric, library: Library, tmp_path: Path) -> None:
    faulty.run("fault", "down", "host0-leaf0")
    older = library.connect(faulty.socket(0)).send_file("step1", 3, Path(os.__file__), "latest", 4 * PATIENCE)
    library.connect(faulty.socket(2)).send_file("step2", 3, Path(__file__), "latest").wait()
    (tmp_path / "suspended").touch()
    faulty.run("fault", "heal")
    assert "may be newer" in str(failure_of(older.wait))
    assert faulty.received(3, "latest").read_bytes() == Path(__file__).read_bytes()


def test_a_name_whose_sync_has_failed_is_not_called_saved_after_a_restart(faulty: Fabric, library: Library, tmp_path: Path) -> None:
    def restart_and_send() -> None:
        faulty.run("fault", "kill", "host3")
        faulty.run("fault", "heal")
        library.connect(faulty.socket(0)).send_file("step9", 3, Path(__file__), "step9", PATIENCE).wait()

    (tmp_path / "folders-fail").touch()
    assert failure_of(restart_and_send).status == STORAGE
    (tmp_path / "folders-fail").unlink()
    failure = failure_of(restart_and_send)
    (mark,) = faulty.directory.glob("host3/state/sync-failed-*")
    assert failure.status == STORAGE and mark.name in str(failure)
    mark.rename(mark.with_name("sync-failed-in-an-earlier-boot"))
    restart_and_send()


@pytest.mark.parametrize("fault", ["written-before", "replaced-before", "written-after"])
def test_a_change_at_the_rename_stays_only_if_it_came_after(faulty: Fabric, library: Library, tmp_path: Path, fault: str) -> None:
    client = library.connect(faulty.socket(0))
    for content in "step 1", "step 2":  # Under a new name, and in place of a file.
        (tmp_path / content).write_text(content)
        (tmp_path / fault).touch()
        with contextlib.suppress(*[Failure] * (fault == "written-after")):
            client.send_file(content, 3, tmp_path / content, "latest").wait()
        assert not (tmp_path / fault).exists()
        assert faulty.received(3, "latest").read_text() == ("spoilt" if fault == "written-after" else content)
    assert not any(faulty.directory.glob("host3/state/transfers/partial/*"))


def test_a_call_that_fails_leaves_the_intent_of_another_under_its_identity(fabric: Fabric, program: Path, library: Library) -> None:
    client = library.connect(fabric.socket(0))
    other = start_sender(fabric, program, "step9", "os.kill(os.getpid(), signal.SIGKILL)", PATIENCE)
    fabric.run("fault", "kill", "host0")
    request = client.send_file("step9", 3, Path(os.__file__), "step9", 1.0)
    other.communicate("\n", PATIENCE)
    failure_of(request.wait)
    client.close()
    shutil.rmtree(fabric.directory / "host0/aborts")
    fabric.run("fault", "heal")
    assert reconnect(fabric, library).find_file_failure("step9") != OK


def test_the_folder_of_intents_is_made_once_it_can_be(fabric: Fabric, library: Library) -> None:
    folder = fabric.directory / "host0/state/intents"
    reconnect(fabric, library)
    fabric.run("fault", "kill", "host0")
    shutil.rmtree(folder)
    folder.touch()
    fabric.run("fault", "heal")
    reconnect(fabric, library)
    folder.unlink()
    wait_for(lambda: any(folder.glob("*")), "the folder")


def test_a_first_send_waits_for_the_folder_of_its_intent(faulty: Fabric, library: Library, tmp_path: Path) -> None:
    def has_sent() -> bool:
        with contextlib.suppress(Failure):
            return bool(library.connect(faulty.socket(0)).send_file("step9", 3, Path(__file__), "step9"))
        return False

    reconnect(faulty, library)
    faulty.run("fault", "kill", "host0")
    shutil.rmtree(faulty.directory / "host0/state/intents")
    (tmp_path / "intents-lag").touch()
    faulty.start("fault", "heal")
    wait_for(has_sent, "the daemon")
    assert any(faulty.directory.glob("host0/state/intents/*"))


def test_no_intent_is_written_for_a_later_daemon_that_keeps_none(fabric: Fabric, library: Library) -> None:
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as raw, protocol.make_memory() as memory:
        raw.connect(str(fabric.socket(0)))
        socket.send_fds(raw, [struct.pack("II", protocol.HELLO, protocol.VERSION)], [memory.fileno()])
        welcome = raw.recv(1024)
    client = library.connect(fabric.socket(0))
    fabric.run("fault", "kill", "host0")
    fabric.socket(0).unlink()
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
        listener.bind(str(fabric.socket(0)))
        listener.listen()
        with listener.accept()[0] as connection:
            connection.recv(1024)
            connection.send(welcome)
            connection.recv(1024)
            request = client.send_file("step9", 3, Path(__file__), "step9", 1.0)
            assert not intents(fabric)
            failure_of(request.wait)
