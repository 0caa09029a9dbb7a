"""A shared host's state is restored by plain `tar`, which keeps no access control lists."""
import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from c_api import OK, Library, failure_of
from fabrics import Fabric, wait_for
from test_tenants import ALICE, acting_as, file_of, folder, pytestmark, succeeds_as  # A fixture, and marks.


@pytest.fixture
def fabric(program: Path, folder: Path) -> Iterator[Fabric]:
    with contextlib.closing(Fabric(program, folder / "fabric")) as made:
        made.up("--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1)
        yield made


def send(fabric: Fabric, library: Library, name: str) -> Path:
    with acting_as(ALICE):
        client = library.connect(fabric.socket(0))
    assert client.send_file(name, 1, file_of(ALICE, fabric.directory.parent, b"weights"), name).wait() == OK
    return fabric.directory / f"host1/state/users/{ALICE}" / name


def restore_by_tar(fabric: Fabric) -> None:
    fabric.run("down")
    subprocess.run("tar -cf backup state && rm -r state && tar -xf backup", shell=True, check=True, cwd=fabric.directory / "host1")
    fabric.up()


def test_a_tenant_reaches_its_old_and_new_files(fabric: Fabric, library: Library) -> None:
    old = send(fabric, library, "run/7/step1")
    restore_by_tar(fabric)
    wait_for(lambda: succeeds_as(ALICE, "cat", old), "the lists")
    new = send(fabric, library, "run/7/step2")
    assert succeeds_as(ALICE, "cat", new)
    assert succeeds_as(ALICE, "rm", "-f", old, new)


def test_so_it_does_after_a_new_file_got_the_inode_that_an_old_one_had_before_a_restore(fabric: Fabric, library: Library) -> None:
    old = send(fabric, library, "run/step1")
    state = fabric.directory / "host1/state"
    (link,) = state.glob(f"transfers/held/{ALICE}/*")
    with acting_as(ALICE):
        client = library.connect(fabric.socket(0))
    os.truncate(source := file_of(ALICE, fabric.directory.parent, b""), 1 << 28)
    client.send_file("step2", 1, source, "run/step2")
    wait_for(lambda: client.ask_file("step2", 1).bytes_saved > 0, "its first bytes")
    fabric.run("fault", "kill", "host1")
    reached = sum(file.stat().st_size for file in state.glob("transfers/partial/*"))
    # Whatever this file system does with inodes, the daemon now finds what a copy can leave.
    (taken,) = set(link.parent.iterdir()) - {link}
    link.rename(taken)
    fabric.run("fault", "heal")
    wait_for(lambda: client.ask_file("step2", 1).bytes_saved > reached, "it to resume")
    client.cancel_file("step2", 1)
    assert old.stat().st_nlink == 2
    restore_by_tar(fabric)
    wait_for(lambda: succeeds_as(ALICE, "cat", old), "the lists")


def test_a_folder_with_anothers_file_stays_closed_and_sends_say_so(fabric: Fabric, library: Library) -> None:
    private = send(fabric, library, "run/step1").with_name("private")
    private.mkdir(0o700)
    (private / "secret").touch()
    restore_by_tar(fabric)
    assert "lost its access control list" in str(failure_of(lambda: send(fabric, library, "run/step2")))
    assert not succeeds_as(ALICE, "ls", private)
