"""A backup of a running receiver is taken one folder after another, and its restore confirms no file that it lacks."""
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Callable

import pytest

from fabrics import PATIENCE, Fabric, wait_for


def send(fabric: Fabric, step: str, name: str, status: int = 0) -> str:
    source = fabric.directory.with_name(step)
    source.write_text(step)
    done = fabric.run("send", source, "--as", name, "--id", step, "--from", "host0", "--to", "host1", "--timeout", "100s", status=status)
    return done.stdout + done.stderr


def stop_receiver(fabric: Fabric) -> None:
    daemon = fabric.pid("host1")
    os.kill(daemon, signal.SIGTERM)  # As its service does.
    wait_for(lambda: fabric.pid("host1") != daemon, "its end")


def take_inventory(fabric: Fabric) -> None:
    """A daemon does so every ten minutes, and as it stops."""
    stop_receiver(fabric)
    wait_for(lambda: fabric.pid("host1"), "the launcher to start it again")


def copy(tool: str, entries: list[Path], to: Path) -> None:
    to.mkdir(0o700, exist_ok=True)
    if tool.startswith("cp"):
        subprocess.run(["cp", "-r" if tool == "cp -r" else "-a", *entries, to], check=True)
    else:
        packed = subprocess.run(["tar", "c", "-C", entries[0].parent, *(entry.name for entry in entries)], check=True, capture_output=True)
        subprocess.run(["tar", "x", "-C", to], input=packed.stdout, check=True)


@pytest.mark.parametrize("tool, is_touched_first", [("cp", False), ("tar", False), ("cp", True)])
def test_a_restored_receiver_confirms_no_file_that_its_backup_missed(fabric: Fabric, tmp_path: Path, tool: str, is_touched_first: bool) -> None:
    state, backup = fabric.directory / "host1/state", tmp_path / "backup"
    kept, missed = {"step1": "weights", "step2": "own/last", "step3": "queue/next"}, {"step4": "weights", "step5": "new/deep", "step6": "plain"}
    for step, name in kept.items():
        send(fabric, step, name)
    fabric.received(1, "queue/next").unlink()
    take_inventory(fabric)
    copy(tool, [state / "received"], backup)
    for step, name in missed.items():
        send(fabric, step, name)
    fabric.run("fault", "kill", "host1")
    copy(tool, [entry for entry in state.iterdir() if entry.name != "received"], backup)

    shutil.rmtree(state)
    copy(tool, list(backup.iterdir()), state)
    if is_touched_first:
        time.sleep(0.05)
        fabric.received(1, "other").touch()
    for _ in range(2):
        fabric.run("fault", "heal")
        for step, name in missed.items():
            assert "new identity" in send(fabric, step, name, status=1)
        for step, name in kept.items():
            send(fabric, step, name)
        assert fabric.received(1, "weights").read_text() == "step1" and not fabric.received(1, "queue/next").exists()
        fabric.run("fault", "kill", "host1")
    fabric.run("fault", "heal")
    send(fabric, "step7", "weights")
    assert fabric.received(1, "weights").read_text() == "step7"


def test_a_copy_of_a_stopped_receiver_doubts_no_file_that_was_consumed_at_once(fabric: Fabric, tmp_path: Path) -> None:
    state = fabric.directory / "host1/state"
    send(fabric, "step1", "queue/next")
    fabric.received(1, "queue/next").unlink()
    before_its_record = min(record.stat().st_mtime_ns for record in state.glob("transfers/records/*")) - 1
    os.utime(state / "received/queue", ns=(before_its_record, before_its_record))
    time.sleep(0.05)
    stop_receiver(fabric)
    fabric.run("down")
    shutil.move(state, tmp_path / "old")
    copy("cp", list((tmp_path / "old").iterdir()), state)
    fabric.up()
    send(fabric, "step1", "queue/next")
    assert not fabric.received(1, "queue/next").exists()


@pytest.mark.parametrize("older", ["copied", "rewritten"])
def test_a_file_on_its_way_replaces_the_copy_of_an_older_one_and_no_other(fabric: Fabric, tmp_path: Path, older: str) -> None:
    state = fabric.directory / "host1/state"
    send(fabric, "step1", "weights")
    os.utime(fabric.received(1, "weights"), ns=(1_000_000_001,) * 2)  # Whatever the clock's grain.
    (tmp_path / "step2").write_bytes(newer := os.urandom(30 << 20))
    fabric.run("fault", "degrade", "host0-leaf0", "--share", 0.1)
    sending = fabric.start("send", tmp_path / "step2", "--as", "weights", "--from", "host0", "--to", "host1", "--timeout", "100s")
    wait_for(lambda: len({record.stem for record in state.glob("transfers/records/*.1")}) == 2, "its journal")
    fabric.run("fault", "kill", "host1")
    assert fabric.received(1, "weights").stat().st_size != len(newer)
    shutil.move(state, tmp_path / "old")
    copy("cp", list((tmp_path / "old").iterdir()), state)
    if older == "rewritten":
        fabric.received(1, "weights").write_text("step3")
    fabric.run("fault", "heal")
    assert sending.wait(PATIENCE) == (0 if older == "copied" else 1)
    assert fabric.received(1, "weights").read_bytes() == (newer if older == "copied" else b"step3")


@pytest.mark.parametrize("twist", ["times come before bytes", "touched and copied on", "touched and given away", "stopped midway",
                                   "touched after a stop midway", "no times"])
def test_no_times_of_files_make_a_restored_receiver_confirm_a_missed_file(fabric: Fabric, tmp_path: Path, twist: str) -> None:
    state, backup = fabric.directory / "host1/state", tmp_path / "backup"
    send(fabric, "step1", "kept")
    if twist == "no times":  # It has run in this directory with records, and marked it.
        fabric.run("fault", "kill", "host1")
        fabric.run("fault", "heal")
    send(fabric, "step2", "taken")
    copy("cp", [state / "received"], backup)
    send(fabric, "step3", "missed")
    if twist.endswith("midway"):
        stop_receiver(fabric)
    else:
        fabric.run("fault", "kill", "host1")
    fabric.run("down")
    copy("cp", [entry for entry in state.iterdir() if entry.name != "received"], backup)
    if twist == "times come before bytes":  # As by rsync, which listed the record while its file was on its way.
        for record in backup.glob("transfers/records/*"):
            os.utime(record, ns=(0, (backup / "received").stat().st_mtime_ns - 1))

    shutil.rmtree(state)
    copy("cp -r" if twist == "no times" else "cp", list(backup.iterdir()), state)
    if twist.startswith("touched"):
        fabric.received(1, "taken").unlink()
        time.sleep(0.05)
    if twist == "touched and copied on":
        copy("cp", list(state.rename(tmp_path / "first").iterdir()), state)
    elif twist == "touched and given away":
        subprocess.run(["chown", "-R", str(os.getuid()), state], check=True)
    fabric.up()
    assert "new identity" in send(fabric, "step3", "missed", status=1)
    send(fabric, "step1", "kept")


@pytest.mark.parametrize("tool, is_touched, is_down", [("cp", True, False), ("tar", True, False), ("cp -r", False, False), ("tar", False, True),
                                                       ("cp", True, True)])
def test_a_stopped_receivers_copy_doubts_only_what_has_gone_since(fabric: Fabric, tmp_path: Path, tool: str, is_touched: bool, is_down: bool) -> None:
    state = fabric.directory / "host1/state"
    for step in "early", "late":
        send(fabric, step, step)
    fabric.received(1, "early").unlink()
    if not is_down:
        stop_receiver(fabric)
    fabric.run("down")
    copy(tool, [state.rename(tmp_path / "state")], state.parent)
    if is_touched:
        time.sleep(0.05)
        fabric.received(1, "late").unlink()
    fabric.up()
    send(fabric, "early", "early")
    send(fabric, "late", "late", status=int(is_touched))  # A copy that had missed it would look the same.
    assert not fabric.received(1, "early").exists()


def leave_time_as_rsync_does(folder: Path, written_at: int) -> None:
    """It compares whole seconds, so a folder may keep the time of its last write there."""
    if folder.stat().st_mtime_ns // 10**9 == written_at // 10**9:
        os.utime(folder, ns=(written_at, written_at))


def test_the_time_that_rsync_leaves_on_a_folder_confirms_no_missed_file(fabric: Fabric, tmp_path: Path) -> None:
    state, backup = fabric.directory / "host1/state", tmp_path / "backup"
    time.sleep(1 - time.time() % 1)
    send(fabric, "step1", "kept")
    copy("cp", [state / "received"], backup)
    send(fabric, "step2", "missed")
    leave_time_as_rsync_does(backup / "received", time.time_ns())
    send(fabric, "step3", "later")
    fabric.run("fault", "kill", "host1")
    copy("cp", [entry for entry in state.iterdir() if entry.name != "received"], backup)
    shutil.rmtree(state)
    backup.rename(state)
    fabric.run("fault", "heal")
    assert "new identity" in send(fabric, "step2", "missed", status=1)
    send(fabric, "step1", "kept")


def test_a_running_receiver_notes_what_has_been_consumed(fabric: Fabric, tmp_path: Path) -> None:
    state = fabric.directory / "host1/state"
    send(fabric, "step1", "taken")
    fabric.run("fault", "kill", "host1")
    fabric.received(1, "taken").unlink()
    (state / "transfers/inventory").unlink(missing_ok=True)
    fabric.run("fault", "heal")
    wait_for((state / "transfers/inventory").exists, "the inventory")
    fabric.run("fault", "kill", "host1")
    copy("cp -r", [state.rename(tmp_path / "state")], state.parent)
    fabric.run("fault", "heal")
    send(fabric, "step1", "taken")
    assert not fabric.received(1, "taken").exists()


@pytest.mark.parametrize("name", ["latest", "other"])
@pytest.mark.parametrize("is_power_cut", [False, True])
def test_a_clock_that_is_set_back_confirms_no_missed_file(make_fabric: Callable[..., Fabric], tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
                                                          name: str, is_power_cut: bool) -> None:
    """The second delivery would seem to have been replaced by the first, or to be older than the inventory that lacks it."""
    shim, is_set_back = tmp_path / "early_clock.so", tmp_path / "is-set-back"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("early_clock.c"), "-o", shim], check=True)
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(shim))
        environment.setenv("EARLY_CLOCK", str(is_set_back))
        fabric = make_fabric()
    state = fabric.directory / "host1/state"
    send(fabric, "step0", "first")
    first_time = (state / "transfers/receipt-time").read_bytes()
    send(fabric, "step1", "latest")
    is_set_back.touch()
    take_inventory(fabric)
    if is_power_cut:  # No delivery waits for its time to be synced.
        fabric.run("fault", "kill", "host1")
        (state / "transfers/receipt-time").write_bytes(first_time)
        fabric.run("fault", "heal")
    copy("cp", [state / "received", state / "transfers/inventory"], tmp_path / "early")
    send(fabric, "step2", name)
    fabric.run("fault", "kill", "host1")
    copy("cp", [state.rename(tmp_path / "state")], state.parent)
    shutil.rmtree(state / "received")
    (tmp_path / "early/received").rename(state / "received")
    (tmp_path / "early/inventory").replace(state / "transfers/inventory")
    fabric.run("fault", "heal")
    assert "new identity" in send(fabric, "step2", name, status=1)
    send(fabric, "step1", "latest")


def test_a_damaged_inventory_vouches_for_nothing(fabric: Fabric, tmp_path: Path) -> None:
    state = fabric.directory / "host1/state"
    send(fabric, "step1", "missed")
    fabric.run("down")
    copy("cp", [state.rename(tmp_path / "state")], state.parent)
    fabric.received(1, "missed").unlink()
    os.truncate(state / "transfers/inventory", 16)  # It would list no name.
    fabric.up()
    assert "new identity" in send(fabric, "step1", "missed", status=1)


@pytest.mark.parametrize("is_skipped", [False, True])
def test_a_second_pass_that_skips_a_replaced_file_does_not_confirm_it(fabric: Fabric, tmp_path: Path, is_skipped: bool) -> None:
    state = fabric.directory / "host1/state"
    for step in "step1", "step2", "step3":
        send(fabric, step, "latest")
    stop_receiver(fabric)
    fabric.run("down")
    copy("cp", [state.rename(tmp_path / "state")], state.parent)
    if is_skipped:  # As by rsync, if all three have the same size and second.
        fabric.received(1, "latest").write_text("step1")
    fabric.up()
    send(fabric, "step1", "latest")
    for step in "step2", "step3":
        assert ("new identity" in send(fabric, step, "latest", status=int(is_skipped))) == is_skipped
