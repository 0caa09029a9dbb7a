"""Other users of a machine can neither prepare a node's state for it, nor read it."""
import contextlib
import os
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest

from fabrics import Fabric, wait_for
from test_tenants import MALLORY, folder, succeeds_as  # `folder` is a fixture.

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


@pytest.fixture
def fabric(program, folder):
    folder.chmod(0o1777)  # As /tmp is.
    with contextlib.closing(Fabric(program, folder / "fabric")) as made:
        yield made


@pytest.mark.parametrize("preparation", [
    "mkdir -p job/state", "mkdir job", "ln -s $PWD/theirs job", "mkdir hers && ln -s hers job"])
def test_a_state_root_that_another_user_has_prepared_is_refused(fabric, folder, preparation):
    (folder / "theirs").mkdir()
    assert succeeds_as(MALLORY, "sh", "-c", f"cd {folder} && {preparation}")
    before = set(folder.rglob("*"))
    fabric.run("init", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1,
               "--state-root", folder / "job/state", "127.0.0.1")
    for command in [fabric.program.with_name("weftd"), "host0"], [fabric.program, "start"]:
        node = fabric.spawn(*command)
        assert node.wait(20) == 2 and "belongs to another user" in node.stderr.read()
    assert {path for path in folder.rglob("*") if not path.is_relative_to(fabric.directory)} == before


def test_a_state_root_that_anybody_can_write_to_is_refused(fabric, folder):
    fabric.run("init", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1, "--state-root", folder, "127.0.0.1")
    assert fabric.spawn(fabric.program.with_name("weftd"), "host0").wait(20) == 2


def test_root_runs_a_fabric_that_it_has_given_to_another_user_with_its_key(fabric):
    fabric.up("--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1)
    fabric.run("down")
    for path in fabric.directory, fabric.directory / "host0":
        os.chown(path, MALLORY, MALLORY)
    fabric.socket(0).unlink(missing_ok=True)
    assert fabric.spawn(fabric.program.with_name("weftd"), "host0").wait(20) == 2

    os.chown(fabric.directory / "key", MALLORY, MALLORY)
    daemon = fabric.spawn(fabric.program.with_name("weftd"), "host0")
    wait_for(lambda: fabric.socket(0).exists() or daemon.poll() is not None, "the daemon")
    assert daemon.poll() is None


def test_a_fabric_does_not_close_a_place_that_is_everybodys(fabric):
    fabric.run("init", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1, "127.0.0.1")
    fabric.directory.chmod(0o1777)
    assert fabric.spawn(fabric.program.with_name("weftd"), "host0").wait(20) == 2
    (fabric.directory / "cluster.toml").unlink()
    refusal = fabric.run("init", "--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1, "127.0.0.1", status=2)
    assert "is for all users" in refusal.stderr
    assert fabric.directory.stat().st_mode & 0o7777 == 0o1777


def test_received_files_are_private_even_in_the_folders_of_an_older_release(fabric, folder):
    root = folder / "state"
    subprocess.run(f"umask 022; mkdir -p {root}/host1/state/received; echo old >{root}/host1/state/received/old",
                   shell=True, check=True)
    assert succeeds_as(MALLORY, "cat", root / "host1/state/received/old")
    fabric.up("--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1, "--state-root", root)
    (folder / "new").write_text("private")
    fabric.send_file(folder / "new", 1, 0)
    for path in root / "host1/state/received/old", root / "host0/state/received/new":
        assert path.exists() and not succeeds_as(MALLORY, "cat", path)


@pytest.mark.skipif(not shutil.which("patchelf"), reason="the bundle needs patchelf")
def test_the_bundle_is_roots_whoever_builds_it(folder):
    """A small program stands in for each of ours."""
    shutil.copy(Path(__file__).resolve().parents[2] / "tools/bundle", folder)
    os.chown(folder, MALLORY, MALLORY)
    (folder / "main.c").write_text("int main() {}")
    assert succeeds_as(MALLORY, "sh", "-ec", f"""cd {folder}; umask 002; mkdir build deploy include scenarios
        for program in weft weftd weft-controller; do cc -o build/$program main.c; done
        for library in weft nccl-net-weft; do cc -shared -o build/lib$library.so main.c -Wl,--no-as-needed -lfmt; done
        ./bundle build""")
    with tarfile.open(folder / "build/weft.tar.gz") as bundle:
        assert {(entry.uid, entry.gid, entry.mode & 0o022) for entry in bundle} == {(0, 0, 0)}
