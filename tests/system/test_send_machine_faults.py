"""A machine that loses power, is suspended or fails a sync leaves no send unheard of, and none wrongly called saved."""
import contextlib
import os
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import local_protocol as protocol
from c_api import OK, STORAGE, UNAVAILABLE, Client, Failure, Library, failure_of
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
    is_listed = reconnect(fabric, library).find_file_failure("step9") != OK
    if "stopped" in daemon and not is_listed:  # It had time to journal the send, which then resumes.
        wait_for(fabric.received(3, "step9").exists, "the file")
        assert fabric.received(3, "step9").read_bytes() == Path(os.__file__).read_bytes()
        return
    assert is_listed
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


@pytest.mark.parametrize("fault", ["written-before", "replaced-before", "moved-aside-before", "written-after"])
def test_a_change_at_the_rename_stays_only_if_it_came_after(faulty: Fabric, library: Library, tmp_path: Path, fault: str) -> None:
    client = library.connect(faulty.socket(0))
    for content in "step 1", "step 2":  # Under a new name, and in place of a file.
        (tmp_path / content).write_text(content)
        (tmp_path / fault).touch()
        client.send_file(content, 3, tmp_path / content, "latest").wait()
        assert not (tmp_path / fault).exists()
        assert faulty.received(3, "latest").read_text() == ("spoilt" if fault == "written-after" else content)
    assert not any(faulty.directory.glob("host3/state/transfers/partial/*"))


def test_a_change_before_the_rename_is_undone_without_inotify_too(faulty: Fabric, library: Library, tmp_path: Path) -> None:
    (tmp_path / "no-watches").touch()
    (tmp_path / "written-before").touch()
    library.connect(faulty.socket(0)).send_file("step1", 3, Path(__file__), "latest").wait()
    assert faulty.received(3, "latest").read_bytes() == Path(__file__).read_bytes()


@pytest.mark.parametrize("watches", ["watches", "no-watches"])
def test_no_file_is_taken_back_from_a_quick_consumer(faulty: Fabric, library: Library, tmp_path: Path, watches: str) -> None:
    """It marks each file the moment that it appears. Another watch on the folder delays the kernel's report of the move."""
    program = """
        #include <fcntl.h>
        #include <stdio.h>
        #include <sys/inotify.h>
        #include <unistd.h>
        int main(void) {
          for (int count = 0; count < 8; ++count) inotify_add_watch(inotify_init(), ".", IN_MOVED_TO);
          for (int number = 0, file; number < 60; ++number) {
            char name[16];
            sprintf(name, "%d", number);
            while ((file = open(name, O_WRONLY | O_APPEND)) < 0) continue;
            write(file, "!", 1);
          }
        }"""
    subprocess.run(["cc", "-w", "-xc", "-", "-o", tmp_path / "consumer"], input=program, text=True, check=True)
    (tmp_path / watches).touch()
    client = library.connect(faulty.socket(0))
    client.send_file("first", 3, Path(__file__), "first").wait()
    consumer = faulty.spawn(tmp_path / "consumer", cwd=faulty.received(3, "first").parent)
    for name in map(str, range(60)):
        with contextlib.suppress(*[Failure] * (watches == "no-watches")):  # It then cannot tell what it has renamed.
            client.send_file(name, 3, Path(__file__), name).wait()
    assert consumer.wait(PATIENCE) == 0
    assert all(faulty.received(3, str(number)).read_bytes().endswith(b"!") for number in range(60))


def stop_at_a_rename(fabric: Fabric, library: Library, folder: Path, *faults: str) -> None:
    """The sender is gone for good by then, so that nothing but the receiver's restart changes the name."""
    for fault in *faults, "stops-at-rename":
        (folder / fault).touch()
    library.connect(fabric.socket(0)).send_file("step2", 3, Path(__file__), "latest", 4 * PATIENCE)
    wait_for(lambda: "State:\tT" in Path(f"/proc/{fabric.pid('host3')}/status").read_text(), "the rename")
    fabric.run("fault", "pause", "host0")


def restart_receiver(fabric: Fabric, library: Library) -> None:
    fabric.run("fault", "kill", "host3")
    fabric.run("fault", "heal", "host3")
    library.connect(fabric.socket(2)).send_file("other", 3, Path(__file__), "other", PATIENCE).wait()


@pytest.mark.parametrize("fault, is_taken", [("written-before", True), ("replaced-before", True), ("written-before", False)])
def test_a_restart_takes_the_name_from_a_file_that_was_changed_before_its_rename(faulty: Fabric, library: Library, tmp_path: Path,
                                                                                 fault: str, is_taken: bool) -> None:
    latest = faulty.received(3, "latest")
    if is_taken:
        library.connect(faulty.socket(0)).send_file("step1", 3, Path(os.__file__), "latest").wait()
    stop_at_a_rename(faulty, library, tmp_path, fault)
    restart_receiver(faulty, library)
    assert latest.read_bytes() == Path(os.__file__).read_bytes() if is_taken else not latest.exists()
    faulty.run("fault", "heal")
    wait_for(lambda: latest.exists() and latest.read_bytes() == Path(__file__).read_bytes(), "the file to be sent again")


def test_but_leaves_what_a_consumer_has_written_since(faulty: Fabric, library: Library, tmp_path: Path) -> None:
    library.connect(faulty.socket(0)).send_file("step1", 3, Path(os.__file__), "latest").wait()
    stop_at_a_rename(faulty, library, tmp_path)
    time.sleep(0.1)  # Stamps order nothing that is closer.
    faulty.received(3, "latest").write_text("edited")
    restart_receiver(faulty, library)
    assert faulty.received(3, "latest").read_text() == "edited"
    assert not (faulty.directory / "host3/state/transfers/replaced").exists()


@pytest.mark.parametrize("is_taken", [True, False])
def test_and_what_one_wrote_in_the_renames_own_tick(faulty: Fabric, library: Library, tmp_path: Path, is_taken: bool) -> None:
    if is_taken:
        library.connect(faulty.socket(0)).send_file("step1", 3, Path(os.__file__), "latest").wait()
    stop_at_a_rename(faulty, library, tmp_path, "written-in-its-tick")
    restart_receiver(faulty, library)
    assert faulty.received(3, "latest").read_bytes().startswith(b"spoilt")


def test_and_a_consumers_own_file_that_has_the_received_ones_time(faulty: Fabric, library: Library, tmp_path: Path) -> None:
    library.connect(faulty.socket(0)).send_file("step1", 3, Path(os.__file__), "latest").wait()
    stop_at_a_rename(faulty, library, tmp_path, "replaced-soon")
    restart_receiver(faulty, library)
    assert faulty.received(3, "latest").read_bytes() == b"spoilt"


def forbid_intents(fabric: Fabric, library: Library) -> Client:
    client = reconnect(fabric, library)
    shutil.rmtree(fabric.directory / "host0/state/intents")
    return client


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_send_without_an_intent_is_not_accepted_while_no_daemon_records_it(fabric: Fabric, library: Library, fault: str) -> None:
    client = forbid_intents(fabric, library)
    fabric.run("fault", fault, "host0")
    assert failure_of(lambda: client.send_file("step9", 3, Path(__file__), "step9", 1.0)).status == UNAVAILABLE


def test_one_that_is_accepted_outlasts_a_power_cut(fabric: Fabric, library: Library, program: Path) -> None:
    fabric.run("fault", "kill", "host3")
    forbid_intents(fabric, library)
    sender = start_sender(fabric, program, "step9", f"os.kill({fabric.pid('host0')}, 9); os.kill(os.getpid(), 9)", PATIENCE)
    sender.communicate("\n", PATIENCE)
    assert sender.returncode == -signal.SIGKILL
    fabric.run("fault", "kill", "host0")
    shutil.rmtree(fabric.directory / "host0/aborts")  # It is never synced.
    fabric.run("fault", "heal")
    assert reconnect(fabric, library).find_file_failure("step9") != OK


def test_a_failure_that_was_seen_just_before_its_daemon_was_stopped_is_not_listed(faulty: Fabric, library: Library, tmp_path: Path) -> None:
    client, daemon = reconnect(faulty, library), faulty.pid("host0")
    earlier, request = (client.send_file(name, 0, Path(__file__), name) for name in ("earlier", "seen"))
    tables = [faulty.directory / f"host0/state/transfers/failed.{number}" for number in (0, 1)]
    wait_for(lambda: all(table.exists() and b"seen" in table.read_bytes() for table in tables), "the failure to be stored")
    (tmp_path / "failures-lag").touch()
    failure_of(earlier.wait)
    assert client.find_file_failure("earlier") == OK  # The disk is now busy with that list.
    os.kill(daemon, signal.SIGSTOP)
    failure_of(request.wait)
    os.kill(daemon, signal.SIGTERM)
    os.kill(daemon, signal.SIGCONT)
    wait_for(lambda: not Path(f"/proc/{daemon}/fd/0").exists(), "the daemon to end")
    (tmp_path / "failures-lag").unlink()
    faulty.run("fault", "kill", "host0")
    faulty.run("fault", "heal")
    assert reconnect(faulty, library).find_file_failure("seen") == OK


@pytest.mark.parametrize("receiver, name", [(2, "step9"), (3, "other")])
def test_a_lost_send_is_listed_though_another_resumes_under_its_identity(fabric: Fabric, library: Library, program: Path,
                                                                         receiver: int, name: str) -> None:
    fabric.run("fault", "kill", f"host{receiver}")
    client = library.connect(fabric.socket(0))
    client.send_file("step9", receiver, Path(__file__), name, PATIENCE)
    client.close()
    client = library.connect(fabric.socket(0))
    client.send_file("later", 1, Path(__file__), "later").wait()  # Its syncs come after the first's.
    sender = start_sender(fabric, program, "step9", "os.kill(os.getpid(), signal.SIGKILL)", PATIENCE)
    fabric.run("fault", "pause", "host0")
    sender.communicate("\n", PATIENCE)
    fabric.run("fault", "kill", "host0")
    fabric.run("fault", "heal")
    wait_for(fabric.received(receiver, name).exists, "the other file")
    assert reconnect(fabric, library).find_file_failure("step9") != OK


def test_so_is_one_that_is_called_before_its_library_has_noticed_a_restart(fabric: Fabric, library: Library, program: Path,
                                                                           tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    shim = """#define _GNU_SOURCE
        #include <unistd.h>
        int ppoll() { while (gettid() != getpid()) pause(); return usleep(1000); }"""  # The watchdog never wakes.
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "idle.so"], input=shim, text=True, check=True)
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", f"{os.environ.get('LD_PRELOAD', '')} {tmp_path / 'idle.so'}")
        sender = start_sender(fabric, program, "step9", "os._exit(0)", PATIENCE)
    fabric.run("fault", "kill", "host0")
    fabric.run("fault", "heal")
    asker = reconnect(fabric, library)
    os.kill(daemon := fabric.pid("host0"), signal.SIGSTOP)  # If it greeted the sender within the call, the file would be saved.
    sender.communicate("\n", PATIENCE)
    os.kill(daemon, signal.SIGCONT)
    wait_for(lambda: asker.find_file_failure("step9") != OK, "the failure")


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
            with ThreadPoolExecutor() as threads:
                call = threads.submit(client.send_file, "step9", 3, Path(__file__), "step9", 1.0)
                while b"step9" not in (message := connection.recv(1024)):
                    assert message
                assert not intents(fabric)
                failure_of(call.result)
