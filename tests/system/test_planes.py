"""Hosts with several ports, under real clients and the settings that ship."""
import json
import os
import re
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from c_api import Library, check_sum, wait_all
from fabrics import PATIENCE, Fabric, wait_for
from namespaces import namespace_of, needs_root
from operating import Job, page_of, request, status_of, wait_for_status
from scenarios import TRAIN, outcomes, run_scenario, write_scenario
from test_api_faults import restart
from test_api_joint_outcomes import transfer
from test_seeing import browser  # noqa: F401
from weft._calls import Kind

MakeFabric = Callable[..., Fabric]
STRIPED = [0, 2, 1, 3]
KERNEL = ["--switches", "kernel", "--lanes", 2]
RATE = ["--link-rate", "40Mbps"]


@pytest.fixture(params=[pytest.param(["--lanes", 2], id="process"), pytest.param(KERNEL, id="kernel", marks=needs_root)])
def fabric(make_fabric: MakeFabric, request: pytest.FixtureRequest) -> Fabric:
    """Plane p has leaf 2p for hosts 0 and 1, and leaf 2p + 1 for hosts 2 and 3."""
    return make_fabric("--planes", 3, *RATE, *request.param)


def wait_for_failures(fabric: Fabric, *subjects: str) -> None:
    """On a busy machine a host may rightly be called slow besides."""
    wait_for_status(fabric, lambda status: {problem["subject"] for problem in status["problems"]
                                            if problem["kind"] != "slow_host"} == set(subjects), f"just {subjects}")


def metric(fabric: Fabric, name: str) -> float:
    status_of(fabric)  # Has every node report.
    return float(request(page_of(fabric) + "metrics")[1].split(f"\nweft_{name} ")[1].split()[0])


def carries_data(fabric: Fabric, job: Job, link: str) -> bool:
    """Whether it brings a host a tenth of what the job does. Probes are far less."""
    counter = f'link_sent_bytes_total{{link="{link}"}}'
    first_step, before = job.steps, metric(fabric, counter)
    job.advance(4)
    return metric(fabric, counter) - before > (job.steps - first_step) * 1.5 * 4 * job.count / 10


def start_file(fabric: Fabric, sender: int, receiver: int) -> Callable[[], None]:
    """Returns a function that waits for the file, and checks it."""
    source = fabric.directory.with_name(os.urandom(4).hex())
    source.write_bytes(os.urandom(4 << 20))
    send = fabric.start("send", source, "--from", f"host{sender}", "--to", f"host{receiver}")

    def finish() -> None:
        errors = send.communicate(timeout=PATIENCE)[1]
        assert send.returncode == 0, errors
        assert fabric.received(receiver, source.name).read_bytes() == source.read_bytes()

    return finish


@pytest.mark.parametrize("fault, subjects", [
    ("down host0-leaf0", ["host0>leaf0", "leaf0>host0"]), ("kill leaf0", ["leaf0"]), ("kill plane0", ["plane0"])])
def test_what_dies_is_one_fault_and_no_error_and_is_used_again(fabric: Fabric, library: Library, fault: str,
                                                               subjects: list[str]) -> None:
    with Job(fabric, STRIPED) as job:
        finish_file = start_file(fabric, 0, 3)
        fabric.run("fault", *fault.split())
        check_sum(library.form(fabric, STRIPED))
        finish_file()
        wait_for_failures(fabric, *subjects)
        assert metric(fabric, 'plane_failed{node="plane0"}') == ("plane0" in subjects)
        fabric.run("trace", "host3", "host0")

        finish_file = start_file(fabric, 2, 0)
        restart(fabric, 0)
        job.advance()
        finish_file()

        fabric.run("fault", "heal")
        wait_for_failures(fabric)
        wait_for(lambda: carries_data(fabric, job, "leaf0>host0"), "data to return")


def test_ports_that_flap_in_different_planes_need_no_controller(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, STRIPED)
    with Job(fabric, STRIPED) as job:
        fabric.run("fault", "kill", "controller")
        fabric.run("fault", "flap", "host0-leaf2", "--period", "70ms")
        fabric.run("fault", "flap", "host2-leaf5", "--period", "400ms")
        finish_file = start_file(fabric, 0, 2)
        for _ in range(5):
            check_sum(ranks, 200_000)
            job.advance()
        finish_file()


@pytest.mark.parametrize("target", ["host0-leaf2", "leaf2", "plane1"])
def test_what_is_drained_carries_no_data(fabric: Fabric, target: str) -> None:
    with Job(fabric, STRIPED) as job:
        fabric.run("drain", target, "--timeout", "100s")
        assert not carries_data(fabric, job, "leaf2>host0")
        for peer in "host1", "host3":
            paths = fabric.json("trace", "host0", peer)["paths"]
            assert {(path["segments"][0], path["state"] == "drained") for path in paths} == {
                ("leaf0", False), ("leaf2", True), ("leaf4", False)}
        fabric.run("drain", "plane0", "--timeout", "100s")
        assert "host0 with only drained cables" in fabric.run("drain", "leaf4", "--force", status=1).stderr
        fabric.run("undrain", target, "--timeout", "100s")
        assert carries_data(fabric, job, "leaf2>host0")


def test_drains_in_a_plane_that_was_removed_can_be_lifted(make_fabric: MakeFabric) -> None:
    fabric = make_fabric("--planes", 2, *RATE)
    targets = ["plane1", "leaf2", "host2-leaf3"]
    for target in targets:
        fabric.run("drain", target, "--timeout", "100s")
    fabric.run("down")
    settings = fabric.directory / "cluster.toml"
    settings.write_text(settings.read_text().replace("planes = 2", "planes = 1")
                        .replace("leaf0-3 spine0-3", "leaf0-1 spine0-1"))
    fabric.up()
    left = [fabric.json("undrain", target, "--timeout", "100s")["drains"] for target in targets]
    assert [len(drains) for drains in left] == [3, 2, 0]
    fabric.run("undrain", "plane1", status=2)


def test_a_change_of_plan_is_not_counted_as_resending(program: Path, tmp_path: Path) -> None:
    job = TRAIN | {"algorithm": "auto", "size": "8MiB", "steps": 1}
    fault = {"kind": "down", "link": "host0-leaf0", "at": "100ms"}
    result = run_scenario(program, write_scenario(tmp_path, [job], [fault], planes=2, hosts_per_leaf=3))
    assert (outcomes(result), result["resent_acked_bytes"]) == (["ok"], 0)


@needs_root
def test_a_daemon_resumes_with_another_number_of_planes(make_fabric: MakeFabric) -> None:
    fabric = make_fabric("--planes", 3, *RATE, *KERNEL)
    settings = fabric.directory / "cluster.toml"
    with Job(fabric, STRIPED) as job:
        for planes in 2, 4, 3:
            settings.write_text(re.sub(r"(?m)^planes = \d", f"planes = {planes}", settings.read_text()))
            finish_file = start_file(fabric, 0, 3)
            restart(fabric, 3)
            job.advance()
            finish_file()
            assert (f"planes is {planes} there and 3 here" in fabric.run("status", status=None).stdout) == (planes != 3)


def set_up_host0(fabric: Fabric, interfaces: str) -> None:
    """`weft setup` is for external switches, so it gets a copy of the fabric that says so."""
    copy = fabric.directory.with_name("external")
    copy.mkdir(exist_ok=True)
    shutil.copy2(fabric.directory / "key", copy)
    (copy / "cluster.toml").write_text((fabric.directory / "cluster.toml").read_text().replace('"kernel"', '"external"'))
    namespace_of(fabric, "host0").run(f"{fabric.program} setup host0 --interface {interfaces} --fabric {copy}")


@needs_root
def test_a_daemon_starts_without_an_interface_and_takes_it_up_later(make_fabric: MakeFabric) -> None:
    fabric = make_fabric("--planes", 2, *RATE, *KERNEL)
    with Job(fabric, STRIPED) as job:
        namespace_of(fabric, "host0").run("ip link set leaf0 down")  # It loses its addresses with that.
        job.advance()
        restart(fabric, 0)
        job.advance()
        assert "event=port_not_ready port=0" in (fabric.directory / "host0/log").read_text()
        wait_for_failures(fabric, "host0>leaf0", "leaf0>host0")
        set_up_host0(fabric, "leaf0,leaf2")
        wait_for_failures(fabric)
        fabric.run("fault", "kill", "plane1")
        job.advance()


@needs_root
def test_a_pulled_cable_is_named_while_the_kernel_still_holds_its_packets(make_fabric: MakeFabric) -> None:
    fabric = make_fabric("--planes", 2, *RATE, "--switches", "kernel")
    namespace_of(fabric, "host0").run("ip -6 ntable change name ndisc_cache dev leaf0 mcast_probes 1000")
    with Job(fabric, STRIPED) as job:
        leaf = namespace_of(fabric, "leaf0")
        leaf.run("ip link set host0 down")
        wait_for_failures(fabric, "host0>leaf0", "leaf0>host0")
        job.advance()


@needs_root
def test_the_check_proves_every_plane_and_finds_swapped_ports(make_fabric: MakeFabric) -> None:
    fabric = make_fabric("--planes", 2, *RATE, "--switches", "kernel")
    assert fabric.json("check", "--priority", "none")["cables_proven"] == 16
    set_up_host0(fabric, "leaf2,leaf0")
    findings = json.loads(fabric.run("check", "--priority", "none", "--json", status=1).stdout)["findings"]
    assert [(each["kind"], each["subjects"]) for each in findings] == [
        ("swapped", ["host0's port to leaf0", "host0's port to leaf2"])]
    set_up_host0(fabric, "leaf0,leaf2")
    fabric.run("check", "--priority", "none")


def test_the_page_shows_each_plane(make_fabric: MakeFabric, browser: Page) -> None:  # noqa: F811
    fabric = make_fabric("--planes", 2, *RATE)
    with Job(fabric, STRIPED):
        fabric.run("fault", "kill", "plane1")
        browser.goto(page_of(fabric))
        expect(browser.locator("#up rect")).to_have_count(4)
        browser.get_by_role("button", name="plane1: 1 problem").click()
        expect(browser.locator("#up rect.failed")).to_have_count(4)
        browser.locator('[data-host="host3"]').dispatch_event("pointerdown")
        expect(browser.locator("#cable-name")).to_contain_text("host3>leaf3")


@pytest.mark.parametrize("cable", ["host1-leaf2", "host2-leaf3"])
def test_a_small_call_that_begins_before_two_hosts_know_that_they_have_parted(make_fabric: MakeFabric, library: Library,
                                                                              cable: str) -> None:
    """One of the two pairs meets only in the last round, when the plan can no longer change."""
    fabric = make_fabric("--planes", 2, *RATE)
    ranks = library.form(fabric, STRIPED)
    check_sum(ranks, 10)
    for each in "host0-leaf0", cable:
        fabric.run("fault", "blackhole", each)
    for _ in range(3):
        check_sum(ranks, 10)


def test_a_rooted_call_needs_no_path_that_its_data_does_not(make_fabric: MakeFabric, library: Library) -> None:
    fabric = make_fabric("--planes", 2, *RATE)
    ranks = library.form(fabric, [0, 1, 2, 3], 20)
    check_sum(ranks, 10)
    for cable in "host1-leaf0", "host2-leaf3":
        fabric.run("fault", "down", cable)
    wait_for_status(fabric, lambda status: {"host1>leaf0", "host2>leaf3"} <= {each["link"] for each in status["failed_links"]},
                    "both verdicts")
    for kind in Kind.BROADCAST, Kind.GATHER, Kind.SCATTER:
        wait_all([transfer(rank, kind) for rank in ranks])


def test_hosts_with_no_common_plane_stay_apart_when_all_daemons_restart(make_fabric: MakeFabric, library: Library) -> None:
    fabric = make_fabric("--planes", 2, *RATE)
    ranks = library.form(fabric, STRIPED)
    check_sum(ranks, 10)  # Opens the group.
    for cable in "host0-leaf0", "host2-leaf3":
        fabric.run("fault", "down", cable)
    wait_for_status(fabric, lambda status: {"host0>leaf0", "host2>leaf3"} <= {each["link"] for each in status["failed_links"]},
                    "both verdicts")
    check_sum(ranks, 500_000)  # Ends only once the news has spread.
    before = {host: fabric.pid(f"host{host}") for host in STRIPED}
    for pid in before.values():
        os.kill(pid, signal.SIGKILL)
    wait_for(lambda: all(fabric.pid(f"host{host}") not in (None, pid) for host, pid in before.items()), "new daemons")
    check_sum(ranks, 10)
