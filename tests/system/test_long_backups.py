"""A backup lists the state directory, and reads its entries while files arrive. It may keep no times, or take days."""
import os
import shutil
import time
from pathlib import Path
from typing import Callable

import pytest

from fabrics import Fabric, wait_for
from test_live_backups import copy, send, stop_receiver, take_inventory


class Backup:
    """Reads in the worst order: received/ at once, and the other entries of its listing at the end."""

    def __init__(self, fabric: Fabric, tool: str, folder: Path) -> None:
        self.fabric, self.tool, self.folder, self.state = fabric, tool, folder, fabric.directory / "host1/state"
        self.listing = list(self.state.iterdir())
        copy(tool, [self.state / "received"], folder)

    def finish_and_restore(self, tool: str) -> None:
        self.fabric.run("fault", "kill", "host1")
        copy(self.tool, [entry for entry in self.listing if entry.name != "received" and entry.exists()], self.folder)
        shutil.rmtree(self.state)
        copy(tool, list(self.folder.iterdir()), self.state)
        self.fabric.run("fault", "heal")


def deliver_and_consume(fabric: Fabric, step: str) -> None:
    send(fabric, step, f"queue/{step}")
    fabric.received(1, f"queue/{step}").unlink()


def expect(fabric: Fabric, in_doubt: dict[str, str], saved: dict[str, str]) -> None:
    for step, name in in_doubt.items():
        assert "new identity" in send(fabric, step, name, status=1)
    for step, name in saved.items():
        send(fabric, step, name)


def sweep(fabric: Fabric, hours_later: int, is_done: Callable[[], bool]) -> None:
    fabric.run("fault", "kill", "host1")
    for record in fabric.directory.glob("host1/state/transfers/records/*"):
        os.utime(record, (0, time.time() - hours_later * 3600))
    fabric.run("fault", "heal")
    wait_for(is_done, "the first sweep")


def archive(fabric: Fabric, deliveries: int, keeps_records: bool = False) -> None:
    transfers = fabric.directory / "host1/state/transfers"
    sweep(fabric, 25, lambda: sum(bucket.stat().st_size for bucket in transfers.glob("archive/*")) >= 64 * deliveries)
    if not keeps_records:
        sweep(fabric, 49, lambda: not any(transfers.glob("records/*")))


@pytest.mark.parametrize("tool, restoring_tool", [("cp -r", "cp -r"), ("cp", "cp -r"), ("tar", "cp -r")])
def test_a_copy_without_times_doubts_only_what_it_missed(fabric: Fabric, tmp_path: Path, tool: str, restoring_tool: str) -> None:
    send(fabric, "step1", "weights")
    deliver_and_consume(fabric, "step2")
    take_inventory(fabric)
    backup = Backup(fabric, tool, tmp_path / "backup")
    missed = {"step3": "weights", "step4": "new/deep"}
    for step, name in missed.items():
        send(fabric, step, name)
    send(fabric, "step5", "caught")
    copy(tool, [fabric.received(1, "caught")], backup.folder / "received")
    backup.finish_and_restore(restoring_tool)
    for is_copied_on in False, True:
        if is_copied_on:
            fabric.received(1, "caught").unlink()
            take_inventory(fabric)
            fabric.run("fault", "kill", "host1")
            copy("cp -r", [backup.state.rename(tmp_path / "state")], backup.state.parent)
            fabric.run("fault", "heal")
        expect(fabric, in_doubt=missed, saved={"step1": "weights", "step2": "queue/step2", "step5": "caught"})
        assert not fabric.received(1, "queue/step2").exists()


def test_the_times_that_a_copy_gave_its_folders_confirm_nothing_after_a_restore_that_keeps_them(fabric: Fabric, tmp_path: Path) -> None:
    send(fabric, "step1", "kept")
    backup = Backup(fabric, "cp -r", tmp_path / "backup")
    send(fabric, "step2", "missed")
    time.sleep(1.1)
    os.utime(backup.folder / "received")  # It has only now copied the last file that it listed.
    send(fabric, "step3", "later")
    backup.finish_and_restore("tar")
    assert "new identity" in send(fabric, "step2", "missed", status=1)
    send(fabric, "step1", "kept")


@pytest.mark.parametrize("tool, keeps_records, is_in_pieces", [("cp -r", False, False), ("tar", True, False), ("tar", False, True)])
def test_a_backup_of_days_confirms_no_file_that_it_missed(fabric: Fabric, tmp_path: Path, tool: str, keeps_records: bool, is_in_pieces: bool) -> None:
    deliver_and_consume(fabric, "step1")
    take_inventory(fabric)
    send(fabric, "step2", "weights")
    backup = Backup(fabric, tool, tmp_path / "backup")
    missed = {"step3": "weights", "step4": "queue/missed"}
    for step, name in missed.items():
        send(fabric, step, name)
    send(fabric, "step5", "queue/caught")
    copy(tool, [fabric.received(1, "queue/caught")], backup.folder / "received/queue")
    archive(fabric, 5, keeps_records)
    if is_in_pieces:
        backup.listing = list(backup.state.iterdir())
    backup.finish_and_restore(tool)
    expect(fabric, in_doubt=missed, saved={"step1": "queue/step1", "step2": "weights", "step5": "queue/caught"})
    assert not fabric.received(1, "queue/step1").exists()


def test_a_killed_receivers_copy_doubts_nothing_in_its_archive(fabric: Fabric, tmp_path: Path) -> None:
    state = fabric.directory / "host1/state"
    for step in "step1", "step2":
        deliver_and_consume(fabric, step)
    archive(fabric, 2)
    wait_for((state / "transfers/inventory").exists, "the inventory")
    for tool in "tar", "cp -r":
        fabric.run("fault", "kill", "host1")
        (tmp_path / tool).mkdir()
        copy(tool, [state.rename(tmp_path / tool / "state")], state.parent)
        fabric.run("fault", "heal")
        for step in "step1", "step2":
            send(fabric, step, f"queue/{step}")
        assert not any(fabric.received(1, "queue").iterdir())


def test_a_copy_that_took_half_of_a_record_before_its_receipt_confirms_no_missed_file(fabric: Fabric, tmp_path: Path) -> None:
    send(fabric, "step1", "kept")
    backup = Backup(fabric, "cp", tmp_path / "backup")
    send(fabric, "step2", "missed")
    fabric.run("fault", "kill", "host1")
    copy("cp", [entry for entry in backup.listing if entry.name != "received"], backup.folder)
    for record in backup.state.glob("transfers/records/*"):  # So one file of each was born before the receipt.
        record.replace(backup.folder / "transfers/records" / record.name)
    shutil.rmtree(backup.state)
    backup.folder.rename(backup.state)
    fabric.run("fault", "heal")
    assert "new identity" in send(fabric, "step2", "missed", status=1)
    send(fabric, "step1", "kept")


@pytest.mark.parametrize("old_one, stop", [("removed", "its service"), ("emptied", "weft down"), ("moved", "its service")])
def test_a_daemon_that_stops_after_a_restore_does_not_vouch_for_it(fabric: Fabric, tmp_path: Path, old_one: str, stop: str) -> None:
    send(fabric, "step1", "kept")
    backup = Backup(fabric, "cp", tmp_path / "backup")
    send(fabric, "step2", "missed")
    copy("cp", [entry for entry in backup.state.iterdir() if entry.name != "received"], backup.folder)
    if old_one == "removed":
        shutil.rmtree(backup.state)
    elif old_one == "moved":
        backup.state.rename(tmp_path / "old")
    else:
        (tmp_path / "old").mkdir()
        for entry in list(backup.state.iterdir()):
            entry.rename(tmp_path / "old" / entry.name)
    copy("cp", list(backup.folder.iterdir()), backup.state)
    if old_one == "moved":
        send(fabric, "step3", "into the old one")
    if stop == "its service":
        stop_receiver(fabric)
    fabric.run("down")
    fabric.up()
    assert "new identity" in send(fabric, "step2", "missed", status=1)
    send(fabric, "step1", "kept")


def test_a_stop_is_marked_though_the_records_were_removed_under_the_daemon(fabric: Fabric, tmp_path: Path) -> None:
    state = fabric.directory / "host1/state"
    send(fabric, "step1", "first")
    (state / "transfers").rename(tmp_path / "removed")
    deliver_and_consume(fabric, "step2")
    fabric.run("down")
    copy("cp", [state.rename(tmp_path / "state")], state.parent)
    fabric.up()
    send(fabric, "step2", "queue/step2")
    assert not fabric.received(1, "queue/step2").exists()
