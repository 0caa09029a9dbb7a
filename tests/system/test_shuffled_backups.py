"""A state directory is copied one entry at a time, in any order, while files are delivered, replaced and consumed, and the daemon restarts.

The restored receiver must call no file saved that it lacks, and must deliver none twice that was confirmed before the copy began."""
import contextlib
import os
import random
import shutil
import stat
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

import pytest

from c_api import FILE_SAVED, OK, STORAGE, Failure, Library
from fabrics import Fabric
from test_live_backups import take_inventory
from test_long_backups import archive

SEEDS = range(int(os.environ.get("WEFT_BACKUP_SEEDS", "12")))
NAMES = [f"{folder}{file}" for folder in ("", "queue/", "deep/er/") for file in "abc"]


class Copy:
    """Like a tool that has listed some folders, and reads their entries when it pleases."""

    def __init__(self, draw: random.Random, state: Path, to: Path) -> None:
        self.draw, self.state, self.to = draw, state, to
        self.keeps_times, self.links_by_inode = draw.random() < 0.5, draw.random() < 0.5
        self.haste = {part: draw.random() * 3 for part in ("received", "records", "archive", "partial")}
        # In pieces, the state directory is listed only when all of received/ has been read.
        self.later = [Path()] if draw.random() < 0.5 else []
        self.waiting = [Path("received") if self.later else Path()]
        self.taken: dict[Path, os.stat_result] = {}
        self.first_names: dict[int, Path] = {}

    def step(self) -> bool:
        """Says whether there is more."""
        if not self.waiting:
            self.waiting, self.later = self.later, []
        entry = max(self.waiting, key=lambda path: self.draw.random() + sum(self.haste.get(part, 0) - 1.5 for part in path.parts if part in self.haste))
        self.waiting.remove(entry)
        if entry not in self.taken:
            with contextlib.suppress(FileNotFoundError):
                self.take(entry)
        return bool(self.waiting or self.later)

    def take(self, entry: Path) -> None:
        source, target = self.state / entry, self.to / entry
        facts = source.lstat()
        if stat.S_ISDIR(facts.st_mode):
            target.mkdir(0o700, parents=True, exist_ok=True)
            self.waiting += sorted(entry / name for name in os.listdir(source))
        elif self.links_by_inode and facts.st_ino in self.first_names:  # As by a tar that has several paths.
            os.link(self.first_names[facts.st_ino], target)
            return
        else:
            target.write_bytes(source.read_bytes())
            if entry.parts[0] == "received" or "partial" in entry.parts:
                self.first_names[facts.st_ino] = target
        self.taken[entry] = facts

    def restore(self) -> None:
        for entry, facts in self.taken.items() if self.keeps_times else ():
            os.utime(self.to / entry, ns=(facts.st_atime_ns, facts.st_mtime_ns))
        shutil.rmtree(self.state)
        self.to.rename(self.state)


@dataclass
class Delivery:
    identity: str
    name: str
    is_before_copy: bool
    is_consumed: bool = False  # It, or a later file of its name.
    was_gone_at_stops: bool = False  # At one before the copy, and its name has not been used since.

    @property
    def content(self) -> bytes:
        return self.identity.encode().ljust(64)  # All have one size.


class History:
    def __init__(self, fabric: Fabric, library: Library, draw: random.Random) -> None:
        self.fabric, self.draw, self.client = fabric, draw, library.connect(fabric.socket(0))
        self.deliveries: list[Delivery] = []
        self.is_copying = False

    def of_name(self, name: str) -> list[Delivery]:
        return [each for each in self.deliveries if each.name == name]

    def held(self, name: str) -> bytes | None:
        file = self.fabric.received(1, name)
        return file.read_bytes() if file.exists() else None

    def send(self, delivery: Delivery) -> None:
        source = self.fabric.directory.with_name(delivery.identity)
        source.write_bytes(delivery.content)
        assert self.client.send_file(delivery.identity, 1, source, delivery.name).wait() == OK

    def deliver(self) -> None:
        name = self.draw.choice(NAMES)
        for earlier in self.of_name(name):
            earlier.was_gone_at_stops = False
        self.deliveries.append(Delivery(f"file{len(self.deliveries)}", name, not self.is_copying))
        self.send(self.deliveries[-1])

    def consume(self) -> None:
        name = self.draw.choice(NAMES)
        self.fabric.received(1, name).unlink(missing_ok=True)
        for each in self.of_name(name):
            each.is_consumed = True

    def kill(self) -> None:
        self.fabric.run("fault", "kill", "host1")
        self.fabric.run("fault", "heal")

    def stop(self) -> None:
        self.answer("none")  # So it has started.
        take_inventory(self.fabric)
        for each in self.deliveries:
            each.was_gone_at_stops |= not self.is_copying and self.held(each.name) is None

    def act(self) -> None:
        self.draw.choices([self.deliver, self.consume, self.kill, self.stop], [20, 10, 1, 1])[0]()

    def answer(self, identity: str) -> str:
        try:
            return "saved" if self.client.ask_file(identity, 1).state == FILE_SAVED else "unknown"
        except Failure as failure:
            assert failure.status == STORAGE and "new identity" in str(failure)
            return "in doubt"

    def answers(self) -> list[str]:
        return [self.answer(each.identity) for each in self.deliveries]


def hold_to_promises(history: History) -> None:
    answers = history.answers()
    for delivery, answer in zip(history.deliveries, answers):
        versions, held = history.of_name(delivery.name), history.held(delivery.name)
        if answer == "saved":
            assert delivery.is_consumed or held in [each.content for each in versions[versions.index(delivery):]], delivery
        if not delivery.is_before_copy:
            continue
        assert answer != "unknown", delivery
        assert answer == "saved" or not (held == delivery.content or delivery.was_gone_at_stops), delivery
        with contextlib.nullcontext() if answer == "saved" else pytest.raises(Failure, match="new identity"):
            history.send(delivery)
        assert history.held(delivery.name) == held, delivery

    shutil.rmtree(history.fabric.received(1, ""), ignore_errors=True)
    history.kill()
    assert history.answers() == answers, "a restart has changed an answer"


@pytest.mark.parametrize("seed", SEEDS)
def test_a_copy_in_any_order_keeps_the_promises(make_fabric: Callable[..., Fabric], library: Library, tmp_path: Path, seed: int) -> None:
    fabric, draw = make_fabric(hosts_per_leaf=1), random.Random(seed)
    history = History(fabric, library, draw)
    history.deliver()
    for _ in range(20):
        history.act()
    if draw.random() < 0.5:
        history.stop()
    copy = Copy(draw, fabric.directory / "host1/state", tmp_path / "backup")
    history.is_copying = True
    takes_days = seed % 6 == 0
    while copy.step():
        if draw.random() < 0.3:
            history.act()
        if takes_days and not copy.later and Path("transfers/records") in copy.taken:
            takes_days = False
            archive(fabric, len(history.deliveries))
    fabric.run("fault", "kill", "host1")
    copy.restore()
    fabric.run("fault", "heal")
    hold_to_promises(history)
