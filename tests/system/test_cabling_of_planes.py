"""Cabling plans with several planes."""
import re

import pytest

from halls import SMALL_ROOM, Hall, without
from namespaces import Namespace, needs_root
from operating import Job, status_of
from test_cabling import hall  # noqa: F401
from test_external_switches import machine  # noqa: F401

RACKS = {"a": ["gpu1", "gpu2"], "b": ["gpu3", "gpu4"]}
ADDRESSES = {f"gpu{number}": f'mgmt_ip="127.0.0.{number}"' for number in range(1, 5)}


def plane(colour: str) -> list[str]:
    return [cable for rack, hosts in RACKS.items() for cable in [
        *(f"{colour}-leaf-{rack}:{host} {host}:{colour}" for host in hosts),
        f"{colour}-leaf-{rack}:up {colour}-spine:{rack}"]]


CABLES = plane("red") + plane("blue")[::-1]


def describe(hall: Hall, cables: list[str], *options: object, status: int = 0) -> str:
    return hall.run("init", "--switches", "external", "--link-rate", "100Gbps", *SMALL_ROOM, *options,
                    "--cabling", hall.write_plan(cables, ADDRESSES), "127.0.0.9", status=status).stderr


def numbers(hall: Hall) -> dict[str, int]:
    return {name: int(number) for name, number in re.findall(r'"(\S+)" .*number=(\d+)', hall.run("cabling", "show").stdout)}


def test_planes_and_racks_keep_their_numbers(hall: Hall) -> None:
    describe(hall, CABLES, "--planes", 3)
    before = numbers(hall)
    assert [before[name] for name in ["red-leaf-a", "red-leaf-b", "blue-leaf-a", "blue-leaf-b", "blue-spine"]] == [0, 1, 4, 5, 3]
    hall.update(plane("green")[::-1] + plane("blue"), ADDRESSES)
    assert numbers(hall) == {name: number for name, number in before.items() if "red" not in name} | {
        "green-leaf-a": 8, "green-leaf-b": 9, "green-spine": 6}
    assert re.findall("==> (.*) <==", hall.run("export", "linux", "plane2").stdout) == [
        "green-leaf-a", "green-leaf-b", "green-spine"]
    shown = hall.directory / "shown.dot"
    shown.write_text(hall.run("cabling", "show").stdout)
    assert "version 2 already" in hall.run("cabling", "update", shown).stdout


@pytest.mark.parametrize("cables, complaint", [
    (CABLES + ["red-leaf-a:x blue-spine:x"], "only one into each plane"),
    (plane("red") + without(plane("blue"), "gpu2") + ["blue-leaf-b:x gpu2:blue"], "must share them all"),
    (without(plane("red"), "gpu1") + without(plane("blue") + plane("green"), "gpu3"), "have no plane in common"),
    (CABLES + plane("green"), "has 3 planes, and the fabric has room for 2")])
def test_a_plan_that_cannot_work_is_refused(hall: Hall, cables: list[str], complaint: str) -> None:
    assert complaint in describe(hall, cables, "--planes", 2, status=2)


@needs_root
def test_set_up_takes_the_plans_interfaces_and_goes_past_a_missing_one(hall: Hall, machine: Namespace) -> None:
    describe(hall, plane("red") + plane("eth1"))
    setup = hall.spawn(*machine.enter, hall.program, "setup", "gpu1")
    output, errors = setup.communicate()
    assert setup.returncode != 0 and "there is no interface red" in errors and "eth1 is ready" in output
    assert "to red-leaf-a, to eth1-leaf-a" in hall.run("setup", "gpu1", "--interface", "eth1", status=2).stderr


def test_one_plane_replaces_another_under_a_job(hall: Hall) -> None:
    hall.up("--cabling", hall.write_plan(plane("red")), "--planes", 2, "--leaves", 2, "--spines", 1,
            "--hosts-per-leaf", 2, "--link-rate", "40Mbps")
    with Job(hall, hall.numbers("gpu1", "gpu3", "gpu2", "gpu4")) as job:
        for cables in plane("red") + without(plane("blue"), "gpu1"), CABLES, plane("blue"):
            hall.update(cables)
            hall.apply()
            job.advance()
        hall.run("fault", "kill", "plane0")
        job.advance()
        (hall.directory / "weights").write_text("1")
        hall.run("send", hall.directory / "weights", "--from", "gpu1", "--to", "gpu4")


def test_a_spine_that_moves_to_another_plane_renumbers_no_other_switch(hall: Hall) -> None:
    def spare_in(colour: str) -> list[str]:
        return [f"spare-spine:{rack} {colour}-leaf-{rack}:spare" for rack in RACKS]

    describe(hall, CABLES + spare_in("blue"))
    before = numbers(hall)
    hall.update(spare_in("red") + CABLES, ADDRESSES)
    assert numbers(hall) == before | {"spare-spine": 1}


def test_a_larger_plane_that_gets_its_hosts_later_takes_no_number_or_drain(hall: Hall) -> None:
    hall.up("--cabling", hall.write_plan(CABLES), "--planes", 3, "--leaves", 4, "--spines", 3, "--hosts-per-leaf", 2,
            "--link-rate", "40Mbps")
    before = numbers(hall)
    green = plane("green") + [f"green-spine2:{rack} green-leaf-{rack}:spare" for rack in RACKS]
    hall.update(CABLES + [cable for cable in green if "gpu" not in cable])
    hall.apply()
    hall.run("drain", "plane0", "--force", "--timeout", "100s")
    hall.update(green + CABLES)
    hall.apply()
    assert before.items() <= numbers(hall).items()
    assert status_of(hall)["drains"] == ["plane0"]


def test_trace_and_drain_go_by_a_hosts_own_cables(hall: Hall) -> None:
    hall.up("--cabling", hall.write_plan(plane("red") + without(plane("blue"), "gpu4")), "--leaves", 2, "--spines", 1,
            "--hosts-per-leaf", 2, "--link-rate", "40Mbps")

    def paths(sender: str, receiver: str) -> dict[str, dict]:
        return {path["segments"][1]: path for path in hall.json("trace", sender, receiver)["paths"]}

    assert list(paths("gpu1", "gpu4")) == ["red-spine"]
    assert "has no cable" in hall.run("drain", "gpu4-blue-leaf-b", status=2).stderr
    hall.run("drain", "gpu1-blue-leaf-a", "--timeout", "100s")
    onto_the_port = paths("gpu3", "gpu1")["blue-spine"]
    assert onto_the_port["state"] in ("drained", "failed") and onto_the_port["share"] == 0
    assert "NOT safe" in hall.run("drain", "red-spine", "--force", "--timeout", "100s").stdout
