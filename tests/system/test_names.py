"""A name means one node or is an error, and a renamed host stays the same host."""
import os
import shutil
import signal
import subprocess
from collections.abc import Callable

import pytest

from c_api import Library, failure_of
from halls import SMALL_ROOM, Hall, start
from test_renumbering import site, weights  # Fixtures.


@pytest.fixture
def hall(program, tmp_path):
    made = Hall(program, tmp_path / "fabric")
    yield made
    made.close()


def test_a_name_that_the_plan_lacks_is_not_read_as_a_number(hall, library, weights):
    cables = [f"leaf0{leaf}:swp3{spine} spine0{spine}:swp{leaf}" for leaf in (1, 2) for spine in (1, 2, 3)]
    cables += ["leaf01:swp1 host01:eth1", "leaf01:swp2 host02:eth1", "leaf02:swp4 host04:eth1"]
    hall.up("--cabling", hall.write_plan(cables), *SMALL_ROOM)
    assert hall.numbers("host04") == [3]
    client = library.connect(hall.socket("host01"))
    assert client.find_host("host04") == 3
    for name in "host03", "host3":
        assert "no such host" in str(failure_of(lambda: client.find_host(name)))
        hall.run("send", weights, "--from", "host01", "--to", name, status=1)
        hall.run("send", weights, "--from", name, "--to", "host01", status=2)
        hall.run("fault", "pause", name, status=2)
    assert not any(hall.directory.glob("*/state/received/*"))
    for name in "spine1", "leaf0-spine01", "leaf01>spine0":
        hall.run("drain", name, status=2)


def test_without_a_plan_a_name_is_spelt_in_one_way(fabric, library):
    client = library.connect(fabric.socket(0))
    assert client.find_host("host3") == 3
    assert "no such host" in str(failure_of(lambda: client.find_host("host03")))
    fabric.run("drain", "spine01", status=2)


def test_a_link_that_could_be_either_of_two_is_refused(hall):
    cables = ["a:p1 b-c:p1", "a:p2 c:p1", "a-b:p1 b-c:p2", "a-b:p2 c:p2", "a:p3 one:eth1", "a-b:p3 two:eth1"]
    roles = {"a": "function=leaf", "a-b": "function=leaf", "b-c": "function=spine", "c": "function=spine"}
    hall.up("--cabling", hall.write_plan(cables, roles), *SMALL_ROOM)
    hall.run("drain", "a-b-c", status=2)
    assert hall.json("drain", "a-b>c")["drains"] == ["a-b>c"]


def rename_store(site):
    site.run("cabling", "update", site.write_hosts({"vault": 0, "spare": 1, "trainer": 3}, {"vault": "store"}))
    site.apply()
    site.stop_host("store")


def test_a_renamed_host_keeps_its_records_with_either_version_of_the_plan(site, weights):
    site.command(weights, sender="trainer")
    assert site.consume() == ["weights"]
    rename_store(site)
    site.start_hosts()
    site.command(weights, sender="trainer", receiver="vault")
    assert site.consume("vault") == []

    site.stop_host("vault")
    shutil.copy(site.directory.with_name("old") / "cabling.toml", site.directory)
    site.start_hosts()
    site.command(weights, sender="trainer", receiver="vault")
    assert site.consume("store") == []


def test_a_renamed_host_with_two_folders_does_not_guess(site):
    rename_store(site)
    site.state("vault").mkdir(parents=True)
    assert start(site, "weftd", "vault").wait(20) == 2


@pytest.fixture
def update(hall: Hall) -> Callable[..., subprocess.CompletedProcess]:
    """Takes an exit status, and each host's former name. The plan begins with the hosts first and spare."""
    def run(status: int, **former_names: str | None) -> subprocess.CompletedProcess:
        cables = ["leaf:swp31 spine:swp1"] + [f"leaf:to-{name} {name}:eth1" for name in former_names]
        attributes = {name: f'formerly="{former}"' for name, former in former_names.items() if former}
        return hall.run("cabling", "update", hall.write_plan(cables, attributes), status=status)

    cables = ["leaf:swp31 spine:swp1", "leaf:swp1 first:eth1", "leaf:swp2 spare:eth1"]
    hall.run("init", "--cabling", hall.write_plan(cables), *SMALL_ROOM, "127.0.0.1")
    return run


def test_a_mistyped_former_name_is_refused_or_can_be_corrected(update: Callable[..., subprocess.CompletedProcess]) -> None:
    assert 'write formerly="first"' in update(2, second="frist", spare=None).stderr
    update(0, spare=None)
    for former in "frist", "fist":  # Either could be a host that has left.
        update(0, second=former, spare=None)
    update(0, spare=None)
    update(0, second="first", spare=None)


def test_two_mistyped_former_names_of_one_rack_can_be_corrected_together(update: Callable[..., subprocess.CompletedProcess]) -> None:
    update(0, other=None)
    update(0, other=None, second="frist", third="sprae")
    update(0, other=None, second="first", third="spare")


def test_a_host_keeps_its_number_by_whichever_earlier_name_it_is_renamed(hall: Hall, update: Callable[..., object]) -> None:
    [number] = hall.numbers("first")
    for name, former in ("second", "first"), ("third", "first"), ("fourth", "second"), ("third", None), ("first", None):
        update(0, **{name: former}, spare=None)
        assert hall.numbers(name) == [number]


def test_no_host_takes_a_name_of_one_that_was_renamed(update: Callable[..., subprocess.CompletedProcess]) -> None:
    update(2, first="spare", spare="first")
    update(0, second="first", spare=None)
    update(0, third="second", spare=None)
    for name in "first", "second", "third":
        assert "a name that no host has had" in update(2, **{name: "spare"}).stderr
    for former in None, "first", "second":
        assert "already" in update(0, third=former, spare=None).stdout
    update(0, first="third", spare=None)


@pytest.mark.parametrize("name", ["host3", "store"])
def test_a_daemon_that_has_just_restarted_gives_a_name_its_own_number(hall: Hall, library: Library, name: str) -> None:
    cables = ["leaf1:swp9 spine1:swp1", "leaf2:swp9 spine1:swp2"]
    cables += ["leaf1:swp1 host1:eth1", "leaf1:swp2 host2:eth1", "leaf2:swp1 host3:eth1", "leaf2:swp2 store:eth1"]
    hall.up("--cabling", hall.write_plan(cables), "--leaves", 2, "--spines", 1, "--hosts-per-leaf", 2)
    assert hall.numbers("host3") != [3]
    client = library.connect(hall.socket("host1"))
    others = [hall.pid("controller"), *(hall.pid(f"host{number}") for number in hall.numbers("host2", "host3", "store"))]
    try:
        for other in others:  # Unanswered, the daemon waits before it uses the paths on its disk.
            os.kill(other, signal.SIGSTOP)
        hall.run("fault", "kill", "host1", "--for", "20ms")
        assert [client.find_host(name)] == hall.numbers(name)
    finally:
        for other in others:
            os.kill(other, signal.SIGCONT)
