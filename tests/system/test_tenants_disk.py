"""Tenants share a receiver's disk, which here is small."""
import contextlib
import itertools
import os
import shutil
import subprocess
from pathlib import Path
from typing import Iterator

import pytest

from c_api import FILE_CANCELLED, OK, Failure, Library
from fabrics import Fabric, wait_for
from test_live_backups import take_inventory
from test_tenants import ALICE, MALLORY, acting_as, file_of, folder, pytestmark  # A fixture, and marks.

DISK = 16 << 20


class SmallDisk(Fabric):
    """host1 has the disk, which is mounted only for the fabric's own processes."""

    def __init__(self, program, library, folder):
        super().__init__(program, folder / "fabric")
        self.library, self.folder, self.clients = library, folder, {}

    def begin(self, *wrapper, device=f"-t tmpfs -o size={DISK} small"):
        mounted = self.directory / "host1/state"
        mounted.mkdir(parents=True)
        self.launcher = self.spawn(
            "unshare", "--mount", "sh", "-c", f'mount {device} {mounted} && exec "$@"', "sh",
            *wrapper, self.program, "up", "--foreground", "--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1)
        assert " is up" in self.launcher.stdout.readline()
        self.state = Path(f"/proc/{self.launcher.pid}/root{mounted}")

    def client(self, user):
        if user not in self.clients:
            with acting_as(user):
                self.clients[user] = self.library.connect(self.socket(0))
        return self.clients[user]

    def send(self, user, name, size):
        return self.client(user).send_file(os.urandom(8).hex(), 1, file_of(user, self.folder, bytes(size)), name)

    def takes(self, user, name, size):
        try:
            return self.send(user, name, size).wait() == OK
        except Failure as failure:
            assert "more of the disk than it leaves free" in str(failure)
            return False

    def used(self):
        return shutil.disk_usage(self.state).used

    def restart_receiver(self):
        killed = self.pid("host1")
        self.run("fault", "kill", "host1", "--for", "20ms")
        wait_for(lambda: self.pid("host1") not in (None, killed), "a new daemon")


@pytest.fixture
def disk(program, library, folder):
    with contextlib.closing(SmallDisk(program, library, folder)) as made:
        made.begin()
        yield made


@contextlib.contextmanager
def removed_but_held(files: list[Path]) -> Iterator[list[int]]:
    with contextlib.ExitStack() as held:
        places = [os.open(file, os.O_PATH) for file in files]
        for file, place in zip(files, places):
            held.callback(os.close, place)
            file.unlink()
        wait_for(lambda: not any(os.fstat(place).st_nlink for place in places), "the daemon to let go")
        yield places


@pytest.mark.parametrize("hiding", ["moved", "open"])
def test_a_file_counts_for_as_long_as_it_takes_up_the_disk(disk, hiding):
    with contextlib.ExitStack() as hidden:
        for number in range(8):
            if not disk.takes(MALLORY, "file", DISK // 10):
                break
            file = disk.state / f"users/{MALLORY}/file"
            if hiding == "open":
                hidden.enter_context(file.open("rb"))
                file.unlink()
            else:
                hidden.callback(file.rename(disk.state / f"hidden{number}").unlink)
        assert number == 4
        disk.restart_receiver()
        assert not disk.takes(MALLORY, "file", DISK // 10)
        assert disk.takes(ALICE, "hers", DISK // 10)
    wait_for(lambda: disk.used() < DISK // 5, "the space of the removed files")
    wait_for(lambda: disk.takes(MALLORY, "file", DISK // 5), "room for Mallory")


@pytest.mark.parametrize("descriptors, size, count", [(1024, DISK // 10, 4), (128, DISK // 64, 24)],
                         ids=["few files", "more files than the daemon can pin"])
def test_a_removed_file_counts_while_it_is_held_without_being_open(program, library, folder, descriptors, size, count):
    """As by a mount."""
    with contextlib.closing(SmallDisk(program, library, folder)) as disk:
        disk.begin("prlimit", f"--nofile={descriptors}")
        files = [disk.state / f"users/{MALLORY}/file{number}" for number in range(count)]
        for file in files:
            wait_for(lambda: disk.takes(MALLORY, file.name, size), "room for a file within the share")
        with removed_but_held(files) as places:
            assert not disk.takes(MALLORY, "more", DISK // 5)
            assert all(Path(f"/proc/self/fd/{place}").read_bytes() == bytes(size) for place in places)
        wait_for(lambda: disk.takes(MALLORY, "more", DISK * 2 // 5), "room for Mallory")


@pytest.mark.parametrize("descriptors, size, count", [(1024, DISK // 10, 4), (128, DISK // 64, 24)],
                         ids=["few files", "more files than the daemon can pin"])
@pytest.mark.parametrize("restarts", ["before", "after", "before and after"])
def test_so_it_does_if_the_daemon_restarts_around_its_removal(program: Path, library: Library, folder: Path, descriptors: int, size: int, count: int, restarts: str) -> None:
    with contextlib.closing(SmallDisk(program, library, folder)) as disk:
        disk.begin("prlimit", f"--nofile={descriptors}")
        files = [disk.state / f"users/{MALLORY}/file{number}" for number in range(count)]
        for file in files:
            wait_for(lambda: disk.takes(MALLORY, file.name, size), "room for a file within the share")
        if "before" in restarts:
            disk.restart_receiver()
            assert disk.takes(ALICE, "hers", 1)
        with removed_but_held(files):
            assert not disk.takes(MALLORY, "more", DISK // 5)
            if "after" in restarts:
                disk.restart_receiver()
                assert not disk.takes(MALLORY, "more", DISK // 5)
        wait_for(lambda: disk.takes(MALLORY, "more", DISK * 2 // 5), "room for Mallory")


def test_a_received_file_does_not_change_when_more_arrive_than_the_daemon_can_pin(program, library, folder):
    """Whoever sends it on takes any change of its ctime for a change of its bytes."""
    with contextlib.closing(SmallDisk(program, library, folder)) as disk:
        disk.begin("prlimit", "--nofile=128")
        assert disk.takes(ALICE, "smallest", 1000)
        file = disk.state / f"users/{ALICE}/smallest"
        before = file.stat().st_ctime_ns
        assert all(disk.takes(ALICE, f"file{number}", 2000) for number in range(16))
        assert file.stat().st_ctime_ns == before


def test_a_large_file_that_was_moved_counts_after_a_restart_however_many_came_before(program, library, folder):
    with contextlib.closing(SmallDisk(program, library, folder)) as disk:
        disk.begin("prlimit", "--nofile=128")
        assert all(disk.takes(MALLORY, f"file{number}", 1) for number in range(16))
        assert disk.takes(MALLORY, "large", DISK * 2 // 5)
        (disk.state / f"users/{MALLORY}/large").rename(disk.state / "hidden")
        disk.restart_receiver()
        assert not disk.takes(MALLORY, "more", DISK // 5)


def test_a_folder_that_takes_long_to_walk_counts_once_it_is_walked(disk):
    assert disk.takes(MALLORY, "file", 1)
    for number in range(60_000):
        os.mknod(f"{disk.state}/users/{MALLORY}/{number}")
    disk.restart_receiver()
    tries = itertools.count()
    wait_for(lambda: not disk.takes(MALLORY, f"file{next(tries)}", 1), "a refusal")
    assert next(tries) < 250  # A whole share holds over 300.


def test_a_file_waits_for_the_first_walk_of_its_tenants_folder(disk):
    assert disk.takes(MALLORY, "file", 1)
    hers = disk.state / f"users/{MALLORY}"
    for number in range(60_000):  # These make the walk long, and take none of the share.
        os.link(f"{hers}/file", f"{hers}/{number}")
    (hers / "large").write_bytes(bytes(DISK // 3))
    disk.restart_receiver()
    large, small = disk.send(MALLORY, "more", DISK // 4), disk.send(MALLORY, "little", 1000)
    with pytest.raises(Failure, match="more of the disk than it leaves free"):
        large.wait()
    assert small.wait() == OK


@pytest.mark.skipif(not Path("/etc/subuid").exists(), reason="there is no file to mount over")
def test_the_ids_of_one_users_containers_have_one_share_of_the_disk(program, library, folder):
    (folder / "subuid").write_text("mallory:300000:65536\nalice:200000:65536\nmallory:400000:10\n")
    with contextlib.closing(SmallDisk(program, library, folder)) as disk:
        disk.begin("sh", "-c", f'mount --bind {folder}/subuid /etc/subuid && exec "$@"', "sh")
        assert disk.takes(300001, "file", DISK // 5) and disk.takes(300002, "file", DISK // 5)
        assert not disk.takes(400003, "file", DISK // 5)
        disk.restart_receiver()
        assert not disk.takes(300004, "file", DISK // 5)
        assert disk.takes(200000, "file", DISK // 5)


def test_a_removed_file_is_whole_for_whoever_still_reads_it(disk):
    assert disk.takes(ALICE, "read", 1000) and disk.takes(ALICE, "unread", DISK // 4)
    with (disk.state / f"users/{ALICE}/read").open("rb") as file:
        shutil.rmtree(disk.state / f"users/{ALICE}")
        assert not disk.takes(ALICE, "huge", DISK)  # Before it refuses, the daemon frees all that it can.
        wait_for(lambda: disk.used() < DISK // 8, "the space of the other file")
        assert file.read() == bytes(1000)


def test_a_replaced_file_is_whole_for_whoever_holds_it_without_having_opened_it(disk):
    """As a container does into which the file is mounted, and an open() that has only looked the name up."""
    assert disk.takes(ALICE, "weights", 1000)
    place = os.open(disk.state / f"users/{ALICE}/weights", os.O_PATH)
    try:
        assert disk.takes(ALICE, "weights", 2000)
        wait_for(lambda: os.fstat(place).st_nlink == 0, "the daemon to let go")
        assert Path(f"/proc/self/fd/{place}").read_bytes() == bytes(1000)
    finally:
        os.close(place)


def test_a_file_that_was_given_away_is_freed(program, library, folder):
    """The daemon lacks root's power over others' files, as it does as a service."""
    with contextlib.closing(SmallDisk(program, library, folder)) as disk:
        disk.begin("setpriv", "--bounding-set=-dac_override,-dac_read_search,-lease")
        assert disk.takes(ALICE, "file", DISK // 4)
        file = disk.state / f"users/{ALICE}/file"
        os.chown(file, ALICE, ALICE)
        file.unlink()
        wait_for(lambda: disk.used() < DISK // 8, "the space of the file")


def test_a_file_that_was_resumed_in_a_copy_of_the_state_directory_is_freed(disk):
    """Such a file also has a link that is named for its inode on the old disk."""
    assert disk.takes(ALICE, "file", DISK // 4)
    file = disk.state / f"users/{ALICE}/file"
    os.link(file, disk.state / f"transfers/held/{ALICE}/{DISK // 4}-{file.stat().st_ino + 1000}")
    file.unlink()
    wait_for(lambda: disk.used() < DISK // 8, "the space of the file")


def test_many_users_leave_a_reserve(disk):
    for user in range(3000, 3012):
        size = (DISK - disk.used()) * 2 // 5
        while size > 1000 and not disk.takes(user, "file", size):
            size //= 2
        disk.restart_receiver()  # It then knows of no file that is on its way.
    assert DISK - disk.used() > DISK // 40
    assert disk.send(0, "operators", DISK // 100).wait() == OK


def test_files_that_are_gone_count_against_nobody(disk):
    for user, size in (3000, DISK // 3), (3001, DISK // 4), (3002, DISK // 4):
        assert disk.takes(user, "file", size)
        (disk.state / f"users/{user}/file").unlink()
    assert disk.takes(ALICE, "first", DISK // 4)


def test_a_file_that_was_admitted_is_resumed(disk):
    """The disk fills up meanwhile, so that the test need not stop the transfer at a certain point."""
    disk.run("fault", "degrade", "host0-leaf0", "--share", 0.1)
    request = disk.send(ALICE, "weights", DISK // 4)
    wait_for(lambda: disk.used() > DISK // 32, "the first bytes")
    (disk.state / "other").write_bytes(bytes(DISK * 6 // 10))
    disk.restart_receiver()
    assert request.wait() == OK


def test_a_file_has_one_name_until_it_is_whole(disk: SmallDisk) -> None:
    """A backup tool reads an inode with several names only once, and would keep half of the file under its final one."""
    def is_half_there() -> bool:
        with contextlib.suppress(FileNotFoundError):
            for facts in map(Path.stat, disk.state.glob("transfers/partial/*")):
                assert facts.st_nlink == 1 or facts.st_size == DISK // 4
                return facts.st_size > 0
        return (disk.state / f"users/{ALICE}/weights").exists()

    disk.run("fault", "degrade", "host0-leaf0", "--share", 0.1)
    request = disk.send(ALICE, "weights", DISK // 4)
    wait_for(is_half_there, "the first bytes")
    disk.run("fault", "heal")
    assert request.wait() == OK
    assert (disk.state / f"users/{ALICE}/weights").stat().st_nlink == 2


def test_no_file_gets_the_inode_of_one_that_a_running_backup_may_have_read(program: Path, library: Library, folder: Path) -> None:
    """Backup tools would store it as a link to the earlier file. Unlike tmpfs, ext4 uses inodes again at once."""
    if subprocess.run(["unshare", "--mount", "sh", "-c", f"mkfs.ext4 -q {folder}/image 64M && mount -o loop {folder}/image /mnt"]).returncode:
        pytest.skip("this machine cannot mount an ext4 image")
    with contextlib.closing(SmallDisk(program, library, folder)) as disk:
        disk.begin(device=f"-o loop {folder}/image")
        inodes = []
        for step in range(3):
            for name in map(str, range(8)):
                assert disk.takes(ALICE, name, 1000)
            for file in (disk.state / f"users/{ALICE}").iterdir():
                inodes.append(file.stat().st_ino)
                file.unlink()
            wait_for(lambda: not any((disk.state / f"transfers/held/{ALICE}").iterdir()), "the files to be freed")
            if step == 1:
                disk.restart_receiver()
        assert len(set(inodes)) == len(inodes)


@pytest.mark.parametrize("age", ["new", "old", "gone from the inventory"])
def test_no_file_gets_the_inode_of_one_that_the_operator_has_removed(program: Path, library: Library, folder: Path, age: str) -> None:
    """A tar of several paths would store it as a link to that one. Only the inventory tells of files that are over a day old."""
    if subprocess.run(["unshare", "--mount", "sh", "-c", f"mkfs.ext4 -q {folder}/image 64M && mount -o loop {folder}/image /mnt"]).returncode:
        pytest.skip("this machine cannot mount an ext4 image")
    with contextlib.closing(SmallDisk(program, library, folder)) as disk:
        disk.begin(device=f"-o loop {folder}/image")
        inodes = []
        for _ in range(3):
            for name in map(str, range(8)):
                assert disk.takes(0, name, 1000)
            if age != "new":
                take_inventory(disk)
            files = list((disk.state / "received").iterdir())
            for file in files:
                inodes.append(file.stat().st_ino)
                if age != "new":
                    (disk.state / f"transfers/retired/{inodes[-1]}").unlink(missing_ok=True)
                file.unlink()
            if age == "gone from the inventory":
                take_inventory(disk)
        assert len(set(inodes)) == len(inodes) == 24


def test_a_file_that_was_cancelled_on_its_way_counts_no_more(disk: SmallDisk) -> None:
    disk.run("fault", "degrade", "host0-leaf0", "--share", 0.1)
    disk.client(ALICE).send_file("first", 1, file_of(ALICE, disk.folder, bytes(DISK // 3)), "weights")
    wait_for(lambda: disk.used() > DISK // 32, "the first bytes")
    disk.client(ALICE).cancel_file("first", 1)
    disk.run("fault", "heal")
    (disk.state / f"users/{ALICE}/weights").unlink(missing_ok=True)
    assert disk.takes(ALICE, "second", DISK // 3)


def test_the_records_of_a_tenants_transfers_count_after_its_files_have_gone(disk: SmallDisk) -> None:
    def is_refused_for_records() -> bool:
        sends = [disk.send(MALLORY, f"again{number}", 1) for number in range(50)]
        refusals = []
        for send in sends:
            try:
                send.wait()
            except Failure as failure:
                refusals.append(str(failure))
        assert disk.used() < DISK * 2 // 3
        return any("the records of its transfers" in each for each in refusals)

    wait_for(is_refused_for_records, "a refusal")
    disk.restart_receiver()
    assert not disk.takes(MALLORY, "later", DISK // 16)
    assert disk.takes(ALICE, "hers", DISK // 16)


def cancel_anew(disk: SmallDisk, user: int) -> None:
    assert disk.client(user).cancel_file(os.urandom(8).hex(), 1).state == FILE_CANCELLED


def test_so_do_the_records_of_transfers_that_it_cancels_before_they_begin(disk: SmallDisk) -> None:
    assert disk.client(MALLORY).cancel_file("first", 1).state == FILE_CANCELLED
    with pytest.raises(Failure, match="cannot record the cancellation: with the records of its transfers"):
        while disk.used() < DISK * 2 // 3:
            cancel_anew(disk, MALLORY)
    assert disk.client(MALLORY).cancel_file("first", 1).state == FILE_CANCELLED
    disk.restart_receiver()
    assert not disk.takes(MALLORY, "later", DISK // 16)
    assert disk.takes(ALICE, "hers", DISK // 16)
    cancel_anew(disk, ALICE)


def test_a_refused_file_leaves_nothing_and_can_be_cancelled_on_a_disk_without_room_for_tenants(disk: SmallDisk) -> None:
    (disk.state / "filler").write_bytes(bytes(DISK * 63 // 64 - disk.used()))
    send = disk.client(ALICE).send_file("refused", 1, file_of(ALICE, disk.folder, b"."), "hers")
    with pytest.raises(Failure, match="more of the disk than it leaves free"):
        send.wait()
    assert not any((disk.state / "transfers/partial").iterdir())
    assert disk.client(ALICE).cancel_file("refused", 1).state == FILE_CANCELLED


def test_a_larger_reserve_takes_more_such_cancellations_but_is_not_used_up(program: Path, library: Library, folder: Path) -> None:
    with contextlib.closing(SmallDisk(program, library, folder)) as disk:
        disk.begin(device="-t tmpfs -o size=256M larger")
        with (disk.state / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk.state).free - (7 << 20))
        for _ in range(150):
            cancel_anew(disk, ALICE)
        with pytest.raises(Failure, match="cannot record the cancellation"):
            while shutil.disk_usage(disk.state).free > 4 << 20:
                cancel_anew(disk, ALICE)


@pytest.mark.parametrize("cancels", [False, True])
def test_a_tenant_has_only_its_share_of_the_inodes(program: Path, library: Library, folder: Path, cancels: bool) -> None:
    with contextlib.closing(SmallDisk(program, library, folder)) as disk:
        disk.begin(device=f"-t tmpfs -o size={DISK},nr_inodes=512 small")
        with pytest.raises(Failure, match="more of the disk than it leaves free"):
            for number in itertools.count():
                cancel_anew(disk, MALLORY) if cancels else disk.send(MALLORY, str(number), 1).wait()
        assert number > 32
        assert disk.takes(ALICE, "hers", 1) and disk.takes(0, "operators", 1)
