"""Beside a running receiver, tar can store a file as a link to other bytes that had its inode's number. These make such links by hand."""
import contextlib
import os
import shutil
import subprocess
from pathlib import Path
from typing import Iterator

import pytest

from c_api import OK, Failure, Library
from fabrics import PATIENCE, Fabric, wait_for
from test_live_backups import take_inventory
from test_tenants import ALICE, acting_as, file_of, folder, pytestmark  # A fixture, and marks.

OPERATOR = 0
BYTES = 5000


class Receiver(Fabric):
    def __init__(self, program: Path, library: Library, folder: Path) -> None:
        super().__init__(program, folder / "fabric")
        self.library, self.folder, self.state = library, folder, self.directory / "host1/state"

    def home(self, user: int) -> Path:
        return self.state / (f"users/{user}" if user else "received")

    def send(self, user: int, name: str) -> bool:
        """Says whether it is saved, or else in doubt."""
        source = file_of(user, self.folder, bytes_of(name))
        with acting_as(user):
            client = self.library.connect(self.socket(0))
        try:
            return client.send_file(name, 1, source, name).wait() == OK
        except Failure as failure:
            assert "new identity" in str(failure)
            return False

    def restore(self) -> None:
        old = self.state.rename(self.folder / "old")
        packed = subprocess.run(["tar", "c", "-C", old, "."], check=True, capture_output=True)
        self.state.mkdir()
        subprocess.run(["tar", "x", "-C", self.state], input=packed.stdout, check=True)
        shutil.rmtree(old)

    def records(self) -> list[Path]:
        return [*self.state.glob("transfers/records/*"), *self.state.glob("transfers/archive/*")]

    def set_aside(self) -> set[bytes]:
        return {path.read_bytes() for path in self.state.glob("transfers/set-aside/**/*") if path.is_file()}


def bytes_of(name: str) -> bytes:
    return name.encode().ljust(BYTES, b".")


def link_all_names(file: Path, state: Path, to: Path) -> None:
    for name in [file, *(held for held in state.glob("transfers/held/*/*") if held.samefile(file))]:
        name.unlink()
        os.link(to, name)


@pytest.fixture
def receiver(program: Path, library: Library, folder: Path) -> Iterator[Receiver]:
    with contextlib.closing(Receiver(program, library, folder)) as made:
        made.up("--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1)
        yield made


@pytest.mark.parametrize("user, is_recorded", [(OPERATOR, True), (OPERATOR, False), (ALICE, True)])
def test_a_stump_loses_its_name(receiver: Receiver, user: int, is_recorded: bool) -> None:
    assert receiver.send(user, "weights")
    records = list(receiver.state.glob("transfers/records/*"))
    assert receiver.send(user, "later")
    receiver.run("fault", "kill", "host1")
    partial, weights = receiver.state / "transfers/partial" / records[0].stem, receiver.home(user) / "weights"
    partial.write_bytes(stump := bytes_of("weights")[:100])
    os.utime(partial, ns=(0, weights.stat().st_mtime_ns))
    link_all_names(weights, receiver.state, partial)
    for record in [] if is_recorded else records + list(receiver.state.glob("transfers/archive/*")):
        record.unlink()
    receiver.restore()
    receiver.run("fault", "heal")
    assert receiver.send(user, "later")
    assert not weights.exists() and receiver.set_aside() == {stump}
    assert receiver.send(user, "weights") != is_recorded
    assert is_recorded or weights.read_bytes() == bytes_of("weights")


def test_no_file_with_a_removed_ones_bytes_is_called_saved_or_left_to_another_user(receiver: Receiver) -> None:
    for user, name in (OPERATOR, "secret"), (OPERATOR, "next"), (ALICE, "hers"):
        assert receiver.send(user, name)
    receiver.run("fault", "kill", "host1")
    secret, following, hers = receiver.home(OPERATOR) / "secret", receiver.home(OPERATOR) / "next", receiver.home(ALICE) / "hers"
    for file in following, hers:
        link_all_names(file, receiver.state, secret)
    receiver.restore()
    receiver.run("fault", "heal")
    assert not receiver.send(ALICE, "hers") and not hers.exists()
    assert not receiver.send(OPERATOR, "next") and not following.exists()
    assert receiver.send(OPERATOR, "secret") and secret.read_bytes() == bytes_of("secret")


def test_the_daemon_writes_into_no_file_that_its_own_are_linked_to(receiver: Receiver) -> None:
    assert receiver.send(OPERATOR, "old")
    earlier = receiver.records()
    assert receiver.send(OPERATOR, "new")
    receiver.run("fault", "kill", "host1")
    home = receiver.home(OPERATOR)
    [bucket] = set(receiver.state.glob("transfers/archive/*")) - set(earlier)
    link_all_names(bucket, receiver.state, home / "old")
    (home / "new").unlink()
    receiver.restore()
    receiver.run("fault", "heal")
    assert not receiver.send(OPERATOR, "new")
    assert (home / "old").read_bytes() == bytes_of("old")


def test_a_file_whose_record_was_missed_keeps_no_name_with_the_bytes_of_a_collected_record(receiver: Receiver) -> None:
    assert receiver.send(OPERATOR, "old")
    earlier = receiver.records()
    assert receiver.send(OPERATOR, "new")
    receiver.run("fault", "kill", "host1")
    for record in set(receiver.records()) - set(earlier):
        record.unlink()
    new = receiver.home(OPERATOR) / "new"
    link_all_names(new, receiver.state, earlier[0])
    receiver.restore()
    receiver.run("fault", "heal")
    assert receiver.send(OPERATOR, "old")
    assert not new.exists()


@pytest.mark.parametrize("copy", ["none", "stopped", "killed"])
def test_consumers_links_are_left_alone(receiver: Receiver, copy: str) -> None:
    sent = [(OPERATOR, "old"), (OPERATOR, "latest"), (OPERATOR, "edited"), (ALICE, "hers"), (ALICE, "given")]
    for user, name in sent:
        assert receiver.send(user, name)
    home, her_home = receiver.home(OPERATOR), receiver.home(ALICE)
    os.link(her_home / "hers", home / "borrowed")
    os.link(home / "edited", home / "best")
    (home / "edited").write_text("a consumer's")
    os.utime(home / "edited", (0, (home / "edited").stat().st_mtime + 2))  # tar keeps only seconds.
    for replaced in home / "latest", her_home / "given":
        replaced.unlink()
        os.link(home / "old", replaced)
    before = {path: path.read_bytes() for path in [*home.iterdir(), *her_home.iterdir()]}
    if copy == "killed":
        take_inventory(receiver)
    receiver.run(*(["down"] if copy == "stopped" else ["fault", "kill", "host1"]))
    if copy != "none":
        receiver.restore()
    if copy == "stopped":
        receiver.up()
    else:
        receiver.run("fault", "heal")
    for user, name in sent:
        assert receiver.send(user, name) or (copy != "none" and name not in ("old", "hers"))
    assert {path: path.read_bytes() for path in before} == before and not receiver.set_aside()


def test_a_tenants_old_file_stays_though_another_user_has_just_had_its_bytes(receiver: Receiver) -> None:
    assert receiver.send(ALICE, "base")
    records = receiver.records()
    assert receiver.send(OPERATOR, "base") and receiver.send(ALICE, "latest")
    receiver.run("fault", "kill", "host1")
    for record in records:  # As for a file that 0.4.0 has archived.
        record.unlink()
    base, latest = receiver.home(ALICE) / "base", receiver.home(ALICE) / "latest"
    latest.unlink()
    os.link(base, latest)
    receiver.restore()
    receiver.run("fault", "heal")
    assert receiver.send(OPERATOR, "base")
    assert base.read_bytes() == latest.read_bytes() == bytes_of("base") and not receiver.set_aside()


@pytest.mark.parametrize("user", [OPERATOR, ALICE])
def test_a_file_that_came_during_the_backup_keeps_no_name_with_other_bytes(receiver: Receiver, user: int) -> None:
    assert receiver.send(user, "old")
    listed = set(receiver.state.iterdir())
    assert receiver.send(user, "new") and receiver.send(user, "linked")
    receiver.run("fault", "kill", "host1")
    for entry in set(receiver.state.iterdir()) - listed:
        entry.unlink()
    home = receiver.home(user)
    link_all_names(home / "new", receiver.state, home / "old")
    os.link(home / "linked", home / "by a consumer")
    receiver.restore()
    receiver.run("fault", "heal")
    assert not receiver.send(user, "new") and receiver.send(user, "old") and receiver.send(user, "linked")
    assert {path.name: path.read_bytes() for path in home.iterdir()} == {
        "old": bytes_of("old"), "linked": bytes_of("linked"), "by a consumer": bytes_of("linked")}


@pytest.mark.parametrize("held", ["recorded", "unrecorded", "edited", "a twin's"])
def test_a_linked_file_keeps_its_name_if_the_backup_missed_its_replacement(receiver: Receiver, held: str) -> None:
    assert receiver.send(OPERATOR, "latest")
    latest, kept = receiver.home(OPERATOR) / "latest", receiver.home(OPERATOR) / "kept"
    records, source = receiver.records(), receiver.folder / "next"
    if held == "a twin's":  # The consumer then stores equal files once.
        source.write_bytes(bytes_of("latest"))
        receiver.run("send", source, "--as", "kept", "--from", "host0", "--to", "host1")
        kept.unlink()
    os.link(latest, kept)
    if held == "edited":
        kept.write_text("a consumer's")
    before, listed = latest.read_bytes(), set(receiver.state.iterdir())
    source.write_bytes(bytes_of("next"))
    send_next = ["send", source, "--as", "latest", "--id", "next", "--from", "host0", "--to", "host1"]
    receiver.run(*send_next)
    receiver.run("fault", "kill", "host1")
    for entry in (set(receiver.state.iterdir()) - listed) | set(records if held == "unrecorded" else []):
        entry.unlink()
    link_all_names(latest, receiver.state, kept)
    receiver.restore()
    receiver.run("fault", "heal")
    receiver.run(*send_next, status=1)
    assert latest.read_bytes() == before and not receiver.set_aside()


def test_a_whole_file_keeps_its_name_though_the_copy_met_it_on_its_way(receiver: Receiver) -> None:
    assert receiver.send(OPERATOR, "weights")
    (source := receiver.folder / "newer").write_bytes(newer := os.urandom(30 << 20))
    receiver.run("fault", "degrade", "host0-leaf0", "--share", 0.1)
    sending = receiver.start("send", source, "--as", "weights", "--from", "host0", "--to", "host1", "--timeout", "100s")
    wait_for(lambda: len({record.stem for record in receiver.state.glob("transfers/records/*.1")}) == 2, "its journal")
    receiver.run("fault", "kill", "host1")
    weights = receiver.home(OPERATOR) / "weights"
    for partial in receiver.state.glob("transfers/partial/*"):  # It has none if this machine has been very slow.
        partial.write_bytes(newer)
        link_all_names(weights, receiver.state, partial)
    receiver.restore()
    restored = weights.stat().st_ino
    receiver.run("fault", "heal")
    assert sending.wait(PATIENCE) == 0
    assert weights.read_bytes() == newer and weights.stat().st_ino == restored
