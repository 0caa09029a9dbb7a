"""A new fabric takes nothing from the disks of an earlier one, and destroys nothing there."""
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from fabrics import Fabric, make_like_an_old_release
from halls import loopback
from operating import status_of

SHAPE = ["--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1]


def send(fabric: Fabric, content: str) -> None:
    source = fabric.directory.with_name("source")
    source.write_text(content)
    fabric.run("send", source, "--as", "weights", "--id", "step9", "--from", "host0", "--to", "host1")


def bring_back_files(fabric: Fabric) -> None:
    [kept] = fabric.directory.glob(".fabric-*")
    shutil.copytree(kept, fabric.directory, dirs_exist_ok=True)


def check_remembers(fabric: Fabric) -> None:
    fabric.up()
    assert status_of(fabric)["drains"] == ["spine1"]
    assert fabric.received(1, "weights").read_text() == "earlier"
    fabric.received(1, "weights").unlink()
    send(fabric, "earlier")
    assert not fabric.received(1, "weights").exists(), "it was delivered twice"


@pytest.fixture(params=["marked", "unmarked"])
def used(request: pytest.FixtureRequest, make_fabric: Callable[..., Fabric]) -> Fabric:
    """A stopped fabric, with a drain and a delivery."""
    fabric = make_fabric(hosts_per_leaf=1)
    if request.param == "unmarked":
        fabric.run("down")
        make_like_an_old_release(fabric.directory)
        fabric.up()
    fabric.run("drain", "spine1")
    send(fabric, "earlier")
    fabric.run("down")
    if request.param == "unmarked":
        make_like_an_old_release(fabric.directory)
    return fabric


def test_a_new_fabric_starts_afresh_and_the_earlier_one_can_return(used: Fabric) -> None:
    used.up(*SHAPE)
    assert status_of(used)["drains"] == []
    assert not used.received(1, "weights").exists()
    assert any(used.directory.glob("host0/other-fabrics/*/successes"))
    send(used, "later")
    assert used.received(1, "weights").read_text() == "later"
    used.run("down")

    bring_back_files(used)
    check_remembers(used)
    [later] = used.directory.glob("host1/state/other-fabrics/*/received/weights")
    assert later.read_text() == "later"


def test_a_crash_while_entries_are_set_aside_loses_none(used: Fabric) -> None:
    state = used.directory / "host1/state"
    name = next((mark.name.removeprefix("fabric-") for mark in state.glob("fabric-*")), "unmarked")
    (state / "other-fabrics" / name).mkdir(parents=True)
    shutil.move(state / "received", state / "other-fabrics" / name)
    check_remembers(used)


def test_a_new_fabric_starts_afresh_without_its_salt(used: Fabric) -> None:
    used.run("init", "--force", *SHAPE, loopback())
    (used.directory / "salt").unlink()
    used.up()
    assert status_of(used)["drains"] == []


def test_a_new_salt_makes_a_new_fabric_of_a_cluster_file_that_is_kept(used: Fabric) -> None:
    (used.directory / "salt").write_text("ab" * 32)
    used.up()
    assert status_of(used)["drains"] == []
    send(used, "later")
    assert used.received(1, "weights").read_text() == "later"


def test_a_node_that_cannot_tell_whose_its_disk_is_does_not_start(used: Fabric) -> None:
    make_like_an_old_release(used.directory)
    used.up()
    used.run("down")
    (used.directory / "salt").unlink()
    for program, node in ("weftd", "host1"), ("weft-controller", "controller"):
        refused = used.spawn(used.program.with_name(program), node)
        assert "`salt` cannot be read" in refused.communicate(timeout=60)[1]


def test_a_fabric_that_never_had_a_salt_needs_none(used: Fabric) -> None:
    make_like_an_old_release(used.directory)
    (used.directory / "salt").unlink()
    check_remembers(used)


def test_a_cabling_that_the_earlier_fabric_left_is_refused(used: Fabric, tmp_path: Path) -> None:
    (tmp_path / "plan.dot").write_text(used.run("cabling", "show").stdout)
    used.run("cabling", "update", tmp_path / "plan.dot")
    new = Fabric(used.program, tmp_path / "new")
    new.run("init", *SHAPE, "127.0.0.1")
    shutil.copytree(new.directory, used.directory, dirs_exist_ok=True)
    assert "cabling.toml is another fabric's" in used.run("cabling", "show", status=2).stderr
