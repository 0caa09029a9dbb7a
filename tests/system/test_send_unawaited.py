"""A send that nobody waits for goes on trying, and its failure is never lost."""
import json
import os
import re
import resource
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from c_api import FILE_CANCELLED, PENDING, Client, Failure, Library, failure_of
from fabrics import Fabric, wait_for
from local_protocol import SUCCEEDED, RawClient, file_order
from operating import page_of, request

ROUTE = ("--id", "step9", "--from", "host0", "--to", "host3")


@pytest.fixture
def source(tmp_path: Path) -> Path:
    (tmp_path / "weights").write_text("step 9")
    return tmp_path / "weights"


def leave_a_send(fabric: Fabric, library: Library, source: Path) -> None:
    """To a receiver that is down. Returns once it has outlasted its timeout."""
    fabric.run("fault", "kill", "host3")
    client = library.connect(fabric.socket(0))
    client.send_file("step9", 3, source, "step9", 6.0)
    client.close()
    fabric.run("send", "--ask", *ROUTE, "--timeout", "6.2s", status=1)


def try_to_connect(library: Library, path: Path) -> Client | None:
    try:
        return library.connect(path)
    except Failure:
        return None


def ask(fabric: Fabric) -> subprocess.CompletedProcess:
    return fabric.run("send", "--ask", *ROUTE, status=None)


def test_it_arrives_after_an_outage_that_is_longer_than_its_timeout(fabric: Fabric, library: Library, source: Path) -> None:
    leave_a_send(fabric, library, source)
    fabric.run("fault", "heal")
    wait_for(fabric.received(3, "step9").exists, "the file")


def test_it_arrives_though_its_daemon_restarts_before_the_first_answer(fabric: Fabric, library: Library, source: Path) -> None:
    leave_a_send(fabric, library, source)
    fabric.run("fault", "kill", "host0")
    fabric.run("fault", "heal")
    wait_for(fabric.received(3, "step9").exists, "the file")


def test_so_it_does_if_its_daemon_is_stopped_as_soon_as_its_client_has_gone(fabric: Fabric, library: Library, source: Path) -> None:
    """The daemon has just started, and no peer answers. So it does not yet rely on its cabling."""
    for peer in "host1", "host2", "host3":
        fabric.run("fault", "pause", peer)
    earlier = fabric.pid("host0")
    os.kill(earlier, signal.SIGKILL)
    wait_for(lambda: fabric.pid("host0") not in (None, earlier), "the next daemon")
    client = wait_for(lambda: try_to_connect(library, fabric.socket(0)), "its socket")
    client.send_file("step9", 3, source, "step9")
    daemon = fabric.pid("host0")
    client.close()
    os.kill(daemon, signal.SIGTERM)
    wait_for(lambda: fabric.pid("host0") != daemon, "its end")
    fabric.run("fault", "heal")
    wait_for(lambda: fabric.received(3, "step9").exists() or "failed: " in ask(fabric).stdout, "the send to end")
    assert fabric.received(3, "step9").exists()


def test_the_status_exits_with_1_until_a_failure_is_seen(fabric: Fabric, library: Library, source: Path) -> None:
    wait_for(lambda: fabric.run("status", status=None).returncode == 0, "all to be well")
    request = library.connect(fabric.socket(0)).send_file("step9", 0, source, "step9")
    wait_for(lambda: is_listed(fabric, "step9"), "the status to show it")
    fabric.run("status", status=1)
    failure_of(request.wait)
    wait_for(lambda: fabric.run("status", status=None).returncode == 0, "all to be well again")


def test_one_to_its_own_host_can_be_cancelled(fabric: Fabric, library: Library, source: Path) -> None:
    library.connect(fabric.socket(0)).send_file("step9", 0, source, "step9")
    wait_for(lambda: is_listed(fabric, "step9"), "the status to show it")
    fabric.run("send", "--cancel", *ROUTE[:4], "--to", "host0")
    wait_for(lambda: not is_listed(fabric, "step9"), "the status to drop it")
    fabric.run("send", "--cancel", *ROUTE[:4], "--to", "host0", status=2)


def test_asking_does_not_show_the_refusal_of_a_send_to_another_receiver(fabric: Fabric, library: Library, source: Path) -> None:
    fabric.run("fault", "kill", "host3")
    client = library.connect(fabric.socket(0))
    sound = client.send_file("step9", 3, source, "step9", 100.0)
    wait_for(lambda: any(fabric.directory.glob("host0/state/transfers/sending/*")), "its journal")
    library.raw.weft_discard(client.send_file("step9", 2, source, "step9").handle)
    fabric.run("fault", "heal")
    sound.wait()
    assert ask(fabric).returncode == 0
    assert "\nfailed: " in fabric.run("send", "--ask", *ROUTE[:4], "--to", "host2", status=1).stdout


def test_its_failure_is_shown_until_it_is_sent_again(fabric: Fabric, library: Library, source: Path) -> None:
    fabric.received(3, "step9").mkdir(parents=True)
    leave_a_send(fabric, library, source)
    fabric.run("fault", "heal")
    wait_for(lambda: "\nfailed: " in ask(fabric).stdout, "the failure")
    fabric.run("fault", "kill", "host0")
    fabric.run("fault", "heal")
    wait_for(lambda: "step9 from host0 to host3" in fabric.run("status", status=None).stdout, "the status to show it")
    assert "\nfailed: " in ask(fabric).stdout

    fabric.received(3, "step9").rmdir()
    fabric.run("send", source, "--as", "step9", *ROUTE)
    assert ask(fabric).returncode == 0
    wait_for(lambda: "step9" not in fabric.run("status", status=None).stdout, "the status to drop it")


def test_so_is_one_that_its_client_never_looked_at(fabric: Fabric, source: Path) -> None:
    client = RawClient(fabric.socket(0))
    with open(source, "rb") as file:
        socket.send_fds(client.socket, [file_order(3, b"../step9")], [file.fileno()])
    assert wait_for(lambda: client.memory.outcome(1), "the outcome") != SUCCEEDED
    client.socket.close()
    wait_for(lambda: "../step9 from host0" in fabric.run("status", status=None).stdout, "the status to show it")


def is_listed(fabric: Fabric, name: str) -> bool:
    return f"{name} from host0" in fabric.run("status", status=None).stdout


def test_so_is_one_of_a_client_that_still_runs_until_it_looks(fabric: Fabric, library: Library, source: Path) -> None:
    client = library.connect(fabric.socket(0))
    late = client.send_file("late", 3, source, "../late")
    client.send_file("step9", 3, source, "../never")
    wait_for(lambda: is_listed(fabric, "late") and is_listed(fabric, "never"), "the status to show both")
    failure_of(late.wait)
    wait_for(lambda: not is_listed(fabric, "late"), "the status to drop it")
    assert "\nfailed: " in ask(fabric).stdout


def test_so_are_those_of_discarded_requests_whatever_takes_their_slot(fabric: Fabric, library: Library, source: Path) -> None:
    client = library.connect(fabric.socket(0))
    for name in "first", "second":
        library.raw.weft_discard(client.send_file(name, 3, source, f"../{name}").handle)
    client.send_file("sound", 3, source, "sound").wait()
    failure_of(client.send_file("seen", 3, source, "../seen").wait)
    wait_for(lambda: [is_listed(fabric, name) for name in ("first", "second", "seen")] == [True, True, False], "the status")


def test_sends_to_a_dead_host_do_not_keep_all_places(fabric: Fabric, library: Library, source: Path) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    fabric.run("fault", "kill", "host3")
    for first in range(0, 1024, 32):
        client = library.connect(fabric.socket(0))
        for name in map(str, range(first, first + 32)):
            client.send_file(name, 3, source, name, 2.0)
        client.close()
    library.connect(fabric.socket(0)).send_file("sound", 2, source, "sound").wait()


def check_that_a_send_lost_with_a_frozen_daemon_is_listed(fabric: Fabric, client: Client, sender: str, source: Path) -> None:
    fabric.run("fault", "pause", sender)
    client.send_file("step9", 3, source, "step9", 4.0)
    client.close()
    fabric.run("fault", "kill", sender)
    wait_for(lambda: fabric.pid(sender) is None)
    fabric.run("fault", "heal")
    wait_for(lambda: f"step9 from {sender}" in fabric.run("status", status=None).stdout, "the status to show it")


def test_one_that_is_lost_with_a_frozen_daemon_is_recorded_and_no_other(fabric: Fabric, library: Library, source: Path) -> None:
    lucky, unlucky = [library.connect(fabric.socket(0)) for _ in range(2)]
    fabric.run("fault", "pause", "host0")
    lucky.send_file("step8", 3, source, "step8", 4.0)
    lucky.close()
    fabric.run("fault", "heal")
    wait_for(fabric.received(3, "step8").exists, "the file")
    check_that_a_send_lost_with_a_frozen_daemon_is_listed(fabric, unlucky, "host0", source)
    wait_for(lambda: "failed: " in ask(fabric).stdout, "the failure")
    assert not is_listed(fabric, "step8")


def test_one_that_outlasts_its_timeout_in_a_frozen_daemon_replaces_no_newer_file(fabric: Fabric, library: Library, source: Path) -> None:
    stale, successor = library.connect(fabric.socket(0)), library.connect(fabric.socket(2))
    fabric.run("fault", "pause", "host0")
    stale.send_file("step9", 3, source, "latest", 4.0)
    stale.close()  # After three quarters of its timeout.
    failure_of(lambda: successor.ask_file("any", 0, 1.1))
    (newer := source.with_name("newer")).write_text("step 10")
    successor.send_file("step10", 3, newer, "latest").wait()
    fabric.run("fault", "heal")
    wait_for(lambda: re.search("^(saved|failed): ", ask(fabric).stdout, re.MULTILINE), "the send to end")
    assert fabric.received(3, "latest").read_text() == "step 10"


def test_one_that_its_own_client_has_overtaken_is_no_failure(fabric: Fabric, library: Library, source: Path) -> None:
    with (large := source.with_name("large")).open("wb") as file:
        file.truncate(32 << 20)
    client, asker = [library.connect(fabric.socket(0)) for _ in range(2)]
    fabric.run("fault", "pause", "host3")
    client.send_file("step9", 3, large, "latest")
    client.send_file("step10", 3, source, "latest")
    client.close()
    fabric.run("fault", "heal")
    wait_for(lambda: asker.ask_file("step9", 3).state == FILE_CANCELLED, "the send to be overtaken")
    wait_for(lambda: not any((fabric.directory / "host0/state/transfers/sending").iterdir()), "the send to end")
    assert "failed: " not in ask(fabric).stdout


@pytest.mark.parametrize("loses_power", [False, True])
def test_one_whose_daemon_is_killed_right_after_the_flush_is_recorded(fabric: Fabric, library: Library, source: Path,
                                                                      loses_power: bool) -> None:
    fabric.run("fault", "pause", "host3")
    client, daemon = library.connect(fabric.socket(0)), fabric.pid("host0")
    client.send_file("step9", 3, source, "step9")
    library.call("flush_files", client.handle, -1.0)
    os.kill(daemon, signal.SIGSTOP)  # So that it never sees the client go.
    client.close()
    if loses_power:
        for unsynced in (fabric.directory / "host0/aborts").iterdir():
            unsynced.unlink()
    os.kill(daemon, signal.SIGKILL)
    fabric.run("fault", "heal")
    wait_for(lambda: is_listed(fabric, "step9"), "the status to show it")


def test_but_not_if_its_journal_was_written_just_in_time(fabric: Fabric, library: Library, source: Path) -> None:
    os.truncate(source, 1 << 28)  # Twenty seconds of sending.
    fabric.run("fault", "pause", "host3")
    client, daemon = library.connect(fabric.socket(0)), fabric.pid("host0")
    client.send_file("step9", 3, source, "step9")
    (log,) = (fabric.directory / "host0/aborts").iterdir()
    wait_for(lambda: library.call("flush_files", client.handle, 0.0) != PENDING or b"step9" in log.read_bytes())
    unerased = log.read_bytes()
    client.close()
    fabric.run("fault", "heal")
    wait_for(lambda: ask(fabric).stdout.startswith("partial"), "the first bytes")
    log.write_bytes(unerased)
    os.kill(daemon, signal.SIGKILL)
    wait_for(lambda: ask(fabric).stdout, "the next daemon")
    assert "failed: " not in ask(fabric).stdout


def test_its_name_is_shown_only_with_the_token(fabric: Fabric, library: Library, source: Path) -> None:
    library.connect(fabric.socket(0)).send_file("step9", 3, source, "../secret")
    wait_for(lambda: is_listed(fabric, "secret"), "the status to show it")
    status, text = request(page_of(fabric) + "api/status")
    assert status == 200 and json.loads(text)["failed_sends"]["host0"]["count"] == 1
    assert "secret" not in text
