"""A new fabric takes nothing from the disks of an earlier one, and destroys nothing there."""
import re
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from fabrics import PATIENCE, Fabric, make_like_an_old_release, wait_for
from halls import loopback, stop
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


def check_asks_whose(fabric: Fabric) -> None:
    for program, node in ("weftd", "host1"), ("weft-controller", "controller"):
        assert "`weft adopt" in fabric.spawn(fabric.program.with_name(program), node).communicate(timeout=PATIENCE)[1]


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


marked_only = pytest.mark.parametrize("used", ["marked"], indirect=True)


@marked_only
def test_a_send_that_no_daemon_took_stays_with_its_own_fabric(used: Fabric) -> None:
    [intents] = used.directory.glob("host0/state/intents/*")
    (intents / f"{7:016x}-1-{9:016x}").write_text("unsent")
    used.up(*SHAPE)
    send(used, "later")
    assert any(used.directory.glob(f"host0/state/other-fabrics/*/intents/*/{7:016x}-1-{9:016x}"))
    assert not status_of(used)["failed_sends"]
    used.run("down")
    bring_back_files(used)
    used.up()
    wait_for(lambda: status_of(used)["failed_sends"], "the loss to be listed")


def test_a_new_fabric_starts_afresh_and_the_earlier_one_can_return(used: Fabric) -> None:
    used.up(*SHAPE)
    assert status_of(used)["drains"] == []
    assert not used.received(1, "weights").exists()
    assert any(used.directory.glob("host0/other-fabrics/*/memberships"))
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


def test_a_fabric_that_init_has_replaced_can_return(used: Fabric) -> None:
    used.run("init", "--force", *SHAPE, loopback())
    used.up()
    used.run("down")
    bring_back_files(used)
    check_remembers(used)


@marked_only
def test_init_replaces_a_damaged_fabric_and_keeps_its_secrets(used: Fabric) -> None:
    salt = (used.directory / "salt").read_text()
    (used.directory / "cluster.toml").write_bytes(b"\0\xff")
    used.run("init", "--force", *SHAPE, loopback())
    assert [kept.read_text() for kept in used.directory.glob(".fabric-*/salt")] == [salt]


def test_an_operators_file_is_not_taken_for_a_mark(used: Fabric) -> None:
    backup = used.directory / "host1/state/fabric-backup.tar"
    backup.write_text("the operator's")
    check_remembers(used)
    assert backup.read_text() == "the operator's"


@marked_only
def test_a_fabric_without_a_salt_is_told_how_to_return(used: Fabric) -> None:
    make_like_an_old_release(used.directory)
    salt = used.directory / "salt"
    salt.unlink()
    for state in used.directory.glob("*/state"):
        shutil.rmtree(state)
    used.up()
    used.run("drain", "spine1")
    send(used, "earlier")
    used.run("down")
    used.up(*SHAPE)
    used.run("down")
    salt.unlink()
    bring_back_files(used)
    assert "openssl rand" in used.spawn(used.program.with_name("weftd"), "host1").communicate(timeout=PATIENCE)[1]
    salt.touch(0o600)
    salt.write_text("ab" * 32)
    check_remembers(used)


@pytest.fixture
def nameless(make_fabric: Callable[..., Fabric]) -> Fabric:
    """The same, but it has never had an id or a salt, so its records name no fabric."""
    fabric = make_fabric(hosts_per_leaf=1)
    fabric.run("down")
    make_like_an_old_release(fabric.directory)
    (fabric.directory / "salt").unlink()
    for node in "controller", "host0", "host1":
        shutil.rmtree(fabric.directory / node)
    fabric.up()
    fabric.run("drain", "spine1")
    send(fabric, "earlier")
    fabric.run("down")
    return fabric


def test_an_upgrade_in_the_fabrics_own_directory_needs_no_adoption(nameless: Fabric) -> None:
    make_like_an_old_release(nameless.directory)
    check_remembers(nameless)


def test_a_fabric_without_id_or_salt_keeps_its_records_through_a_rotation(nameless: Fabric) -> None:
    nameless.up()
    nameless.run("key", "rotate", "--timeout", "100s")
    nameless.run("down")
    check_remembers(nameless)


def test_another_key_gets_them_only_by_adoption_which_then_shuts_out_the_first(nameless: Fabric) -> None:
    key = nameless.directory / "key"
    first = key.read_text()
    key.write_text("cd" * 32)
    check_asks_whose(nameless)
    assert "host1/state" in nameless.run("adopt").stdout
    check_remembers(nameless)
    nameless.run("down")
    key.write_text(first)
    check_asks_whose(nameless)


def test_records_that_were_set_aside_do_not_come_back_for_a_third_fabric(nameless: Fabric) -> None:
    nameless.up(*SHAPE)
    nameless.run("down")
    nameless.run("init", "--force", *SHAPE, loopback())
    cluster = nameless.directory / "cluster.toml"
    cluster.write_text(re.sub(r'(?m)^id = ".*\n', "", cluster.read_text()))
    check_asks_whose(nameless)
    nameless.run("adopt")
    check_remembers(nameless)


def test_a_key_that_is_older_than_the_records_proves_nothing_of_another_state_root(make_fabric: Callable[..., Fabric],
                                                                                   program: Path, tmp_path: Path) -> None:
    other = Fabric(program, tmp_path / "other")
    other.run("init", *SHAPE, "--unshaped", "--state-root", tmp_path / "disks", loopback())
    make_like_an_old_release(other.directory)
    (other.directory / "salt").unlink()
    earlier = make_fabric("--state-root", tmp_path / "disks", hosts_per_leaf=1)
    earlier.run("down")
    make_like_an_old_release(tmp_path / "disks")
    check_asks_whose(other)


@pytest.mark.parametrize("command, node, made, has_salt", [
    ("weftd", "host0", "transfers", True),  # Only a shared daemon makes that in advance, and it needs a salt.
    ("weft-controller", "controller", "controller.sqlite", True),
    ("weft-controller", "controller", "controller.sqlite", False)])
def test_a_node_that_never_joined_needs_no_adoption(make_fabric: Callable[..., Fabric], tmp_path: Path, has_salt: bool,
                                                    command: str, node: str, made: str) -> None:
    disks = tmp_path / "disks"
    fabric = make_fabric("--unshaped", "--state-root", disks, *["--shared"] * has_salt, hosts_per_leaf=1)
    fabric.run("down")
    shutil.rmtree(disks)
    alone = fabric.spawn(fabric.program.with_name(command), node)
    wait_for((disks / node / "state" / made).exists, made)
    stop(alone)
    for folder in fabric.directory, disks:
        make_like_an_old_release(folder)
    if not has_salt:
        (fabric.directory / "salt").unlink()
    fabric.up()
    send(fabric, "first")


@marked_only
def test_a_fabric_with_an_id_adopts_nothing(used: Fabric) -> None:
    assert "has an `id`" in used.run("adopt", status=2).stderr


def test_the_controllers_record_outlives_one_start_with_the_wrong_salt(used: Fabric) -> None:
    salt = used.directory / "salt"
    right = salt.read_text()
    salt.write_text("ab" * 32)
    used.up()
    used.run("down")
    salt.write_text(right)
    for state in used.directory.glob("host*/state"):
        shutil.rmtree(state)
    used.up()
    assert status_of(used)["drains"] == ["spine1"]


@marked_only
def test_the_controllers_record_is_read_from_a_backup_without_the_mark(used: Fabric) -> None:
    for mark in used.directory.glob("controller/state/fabric-*"):
        mark.unlink()
    for state in used.directory.glob("host*/state"):
        shutil.rmtree(state)
    used.up()
    assert status_of(used)["drains"] == ["spine1"]


@marked_only
def test_a_running_nodes_folder_is_refused_to_another_fabric(used: Fabric, tmp_path: Path) -> None:
    used.up()
    other = Fabric(used.program, tmp_path / "other")
    other.run("init", *SHAPE, "--unshaped", "--state-root", used.directory, loopback())
    for program, node in ("weftd", "host1"), ("weft-controller", "controller"):
        second = used.spawn(used.program.with_name(program), node, env=other.environment())
        refusal = second.communicate(timeout=PATIENCE)[1]
        assert not any(used.directory.rglob("other-fabrics"))
        assert "already" in refusal
    assert used.received(1, "weights").read_text() == "earlier"
