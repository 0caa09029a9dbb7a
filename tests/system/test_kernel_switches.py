"""Fabrics in which this machine's kernel forwards."""
import json
import re
import signal
import subprocess
from typing import Callable

import pytest

from c_api import check_sum
from fabrics import PATIENCE, Fabric, wait_for
from namespaces import WITHOUT_PRIVILEGE, namespace_of, needs_root, new_namespace
from operating import Job, status_of, wait_for_status
from scenarios import TRAIN, outcomes, run_scenario, write_scenario

STRIPED = [0, 2, 1, 3]


def run_on_kernel(program, folder, faults, job=TRAIN, **fabric):
    result = run_scenario(program, write_scenario(folder, [job], faults, switches="kernel", **fabric))
    assert outcomes(result) == ["ok"] * job["steps"]
    assert (result["fabric"]["switches"], result["jobs"][0]["wrong"]) == ("kernel", 0)
    return result


def packets_sent(namespace, port):
    """A batch that crosses whole counts as one."""
    return json.loads(namespace.run(f"ip -json -stats link show {port}"))[0]["stats64"]["tx"]["packets"]


@needs_root
@pytest.mark.parametrize("fault, blamed", [
    ({"kind": "down", "link": "leaf0-spine1"}, ["leaf0>spine1", "spine1>leaf0"]),
    ({"kind": "blackhole", "link": "spine1>leaf0"}, ["spine1>leaf0"]),
    ({"kind": "blackhole", "link": "leaf1>spine0", "over": "1500B"}, ["leaf1>spine0"]),
    ({"kind": "loss", "link": "leaf0>spine2", "share": 0.2}, ["leaf0>spine2"]),
    ({"kind": "kill", "node": "spine2"}, ["spine2"])], ids=str)
def test_a_fault_is_blamed_exactly(program, tmp_path, fault, blamed):
    result = run_on_kernel(program, tmp_path, [fault | {"at": "100ms"}], TRAIN | {"steps": 16}, spines=3)
    assert sorted(result["blamed"]) == blamed
    seen = result["faults"][0]
    assert 0 < seen["data_packets_hit"] < seen["packets_hit"]
    assert seen["detected_s"] > 0.1 and seen["last_packet_s"] is not None


@needs_root
def test_a_cable_that_crawls_both_ways_is_blamed(make_fabric):
    """Its shapers would pass a train that was one message whole, and when idle have tokens for most of one."""
    fabric = make_fabric("--switches", "kernel", "--run-length", 4)
    fabric.run("fault", "degrade", "leaf1-spine1", "--share", 0.04)

    def is_too_slow(link):
        return any(f"link={link} condition=too slow" in log.read_text() for log in fabric.directory.glob("host*/log"))

    with Job(fabric, STRIPED):
        wait_for(lambda: is_too_slow("leaf1>spine1") and is_too_slow("spine1>leaf1"), "both verdicts")


@needs_root
@pytest.mark.parametrize("degraded", [[], ["leaf0>host1"], ["host1>leaf0"]], ids=str)
def test_links_keep_to_their_rate_and_a_degraded_one_to_its_share(program, tmp_path, degraded):
    """A host whose own link is slow finds its socket full, and must hold its packets back."""
    faults = [{"kind": "degrade", "link": link, "share": 0.25} for link in degraded]
    steps = run_on_kernel(program, tmp_path, faults)["jobs"][0]["steps"]
    at_full_rate = 1.5 * (1 << 20) * 8 / 50e6
    assert min(step["seconds"] for step in steps) >= at_full_rate * (4 if degraded else 1)


@needs_root
def test_a_daemon_that_loses_its_route_says_so_and_goes_on_when_it_is_back(make_fabric):
    fabric = make_fabric("--switches", "kernel")
    host0 = namespace_of(fabric, "host0")
    with Job(fabric, STRIPED) as job:
        host0.run("ip -6 route del fcbb:bb00::/32")
        wait_for(lambda: "run `weft setup` again" in (fabric.directory / "host0/log").read_text(), "advice")
        host0.run("ip -6 route add fcbb:bb00::/32 via fe80::1000 dev leaf0")
        job.advance()


@needs_root
def test_a_degraded_link_gets_its_rate_back(make_fabric):
    fabric = make_fabric("--switches", "kernel")

    def ceilings():
        return set(re.findall(r"ceil (\w+)", namespace_of(fabric, "spine1").run("tc class show dev leaf0")))

    fabric.run("fault", "degrade", "spine1>leaf0", "--share", 0.25)
    assert ceilings() == {"25Mbit"}
    fabric.run("fault", "heal")
    assert ceilings() == {"100Mbit"}


@needs_root
def test_a_job_outlasts_a_flapping_cable_to_a_host_and_a_killed_daemon(program, tmp_path):
    """There is no way round that cable, so the job ends only if it is up for some of the time."""
    result = run_on_kernel(program, tmp_path, [
        {"kind": "flap", "link": "host0-leaf0", "period": "200ms", "at": "50ms"},
        {"kind": "kill", "node": "host3", "at": "100ms", "until": "300ms"}], TRAIN | {"steps": 2})
    assert result["faults"][0]["packets_hit"] > 0


@needs_root
@pytest.mark.parametrize("is_other_drained", [False, True])
def test_a_stuck_data_queue_is_avoided_and_named(make_fabric, is_other_drained):
    """Probes pass such a link, since they travel in the priority class."""
    fabric = make_fabric("--switches", "kernel", hosts_per_leaf=1)
    if is_other_drained:
        fabric.run("drain", "spine1")
    namespace_of(fabric, "leaf0").run("tc qdisc replace dev spine0 parent 1:3 bfifo limit 1")
    with Job(fabric, [0, 1], count=1 << 20):
        wait_for_status(fabric, lambda status: ("failed_link", "leaf0>spine0>leaf1") in [
            (problem["kind"], problem["subject"]) for problem in status["problems"]], "the path")


@needs_root
@pytest.mark.parametrize("planes, count, switch, port, path, other", [
    (1, 1 << 11, "leaf0", "spine0", "leaf0>spine0>leaf1", "spine1"),
    (2, 1 << 11, "leaf3", "host1", "host0>leaf2>spine2>leaf3>host1", "plane0"),
    (2, 1 << 20, "leaf3", "host1", "host0>leaf2>spine2>leaf3>host1", "plane0")])
def test_no_drain_leaves_only_a_stuck_data_queue(make_fabric, planes, count, switch, port, path, other):
    fabric = make_fabric("--switches", "kernel", "--planes", planes, hosts_per_leaf=1)
    namespace_of(fabric, switch).run(f"tc qdisc replace dev {port} parent 1:3 bfifo limit 1")
    with Job(fabric, [0, 1], count=count):
        wait_for_status(fabric, lambda status: any(
            problem["subject"].replace("spine3", "spine2") == path for problem in status["problems"]), "the path")
        assert "would take away" in fabric.run("drain", other, status=1).stderr


@needs_root
def test_nor_does_one_beside_rare_short_calls(make_fabric):
    fabric = make_fabric("--switches", "kernel", hosts_per_leaf=1)
    namespace_of(fabric, "leaf0").run("tc qdisc replace dev spine1 parent 1:3 bfifo limit 1")
    job = Job(fabric, [0, 1], count=20_000)
    job.lateness[1] = 1.0
    with job:
        wait_for_status(fabric, lambda status: "leaf0>spine1>leaf1" in [each["subject"] for each in status["problems"]], "the path")
        assert job.steps < 20
        assert "would take away" in fabric.run("drain", "spine0", status=1).stderr


@needs_root
def test_two_stuck_data_queues_are_both_named(make_fabric):
    fabric = make_fabric("--switches", "kernel", spines=3, hosts_per_leaf=1)
    for spine in "spine1", "spine2":
        namespace_of(fabric, "leaf0").run(f"tc qdisc replace dev {spine} parent 1:3 bfifo limit 1")
    with Job(fabric, [0, 1], count=1 << 15):
        wait_for_status(fabric, lambda status: {"leaf0>spine1>leaf1", "leaf0>spine2>leaf1"} <= {
            problem["subject"] for problem in status["problems"]}, "both paths")
        assert "would take away" in fabric.run("drain", "spine0", status=1).stderr


@needs_root
def test_no_drain_takes_the_last_port_beside_stuck_ports_of_two_hosts(make_fabric: Callable[..., Fabric]) -> None:
    """Host1 finds both of its planes silent, each towards another peer, so every path is suspect."""
    fabric = make_fabric("--switches", "kernel", "--planes", 2, leaves=3, hosts_per_leaf=1)
    for host, leaf in ("host0", "leaf0"), ("host2", "leaf5"):
        # A host's port has no priority class of its own.
        namespace_of(fabric, host).run(f"tc filter add dev {leaf} parent 1: protocol ipv6 u32 match ip6 priority 0xc0 0xfc flowid 1:2")
        namespace_of(fabric, host).run(f"tc qdisc replace dev {leaf} parent 1:3 bfifo limit 1")
        namespace_of(fabric, leaf).run(f"tc qdisc replace dev {host} parent 1:3 bfifo limit 1")
    with Job(fabric, [0, 1]), Job(fabric, [1, 2]):
        wait_for_status(fabric, lambda status: len({
            (each["subject"][:5], each["subject"][-5:]) for each in status["problems"]
            if re.fullmatch("host.>.*>host.", each["subject"])}) == 4, "the four ways")
        for plane in "plane0", "plane1":
            assert "would take away" in fabric.run("drain", plane, status=1).stderr


@needs_root
def test_a_drain_waits_for_the_check_of_a_port_that_data_has_just_met(make_fabric: Callable[..., Fabric]) -> None:
    fabric = make_fabric("--switches", "kernel", "--planes", 2, hosts_per_leaf=1)
    namespace_of(fabric, "leaf3").run("tc qdisc replace dev host1 parent 1:3 bfifo limit 1")
    with Job(fabric, [0, 1]):
        assert "path from host0 to host1" in fabric.run("drain", "plane0", status=1).stderr


@needs_root
def test_status_names_a_dead_spine_though_no_switch_answers(make_fabric):
    fabric = make_fabric("--switches", "kernel", spines=3)
    assert "4 of 4 hosts answer; switches are not polled" in fabric.run("status", status=None).stdout
    with Job(fabric, STRIPED):
        fabric.run("fault", "kill", "spine1")
        wait_for_status(fabric, lambda status: ("failed_switch", "spine1") in [
            (problem["kind"], problem["subject"]) for problem in status["problems"]], "the spine")
        fabric.run("fault", "heal")
    wait_for_status(fabric, lambda status: not status["problems"], "the repair")
    assert status_of(fabric)["fabric"]["switches_polled"] is False
    assert "nsenter --net=" in fabric.run("capture", "leaf0", status=2).stderr


@needs_root
def test_batches_cross_whole_unless_a_link_is_faulty_and_have_right_checksums(make_fabric, library):
    # Left to itself, a daemon sends batches only while its processor is the limit.
    fabric = make_fabric("--switches", "kernel", "--unshaped", "--payload", "4096B", "--run-length", "8")
    leaf0, leaf1 = namespace_of(fabric, "leaf0"), namespace_of(fabric, "leaf1")
    host2 = namespace_of(fabric, "host2")
    leaf1.run("ethtool -K host2 tx off")
    host2.run("ethtool -K leaf1 rx off")
    ranks = library.form(fabric, [0, 2])
    count = 1 << 21
    packets = 8 * count // 4096

    def messages_to_host0():
        before = packets_sent(leaf0, "host0")
        check_sum(ranks, count)
        return packets_sent(leaf0, "host0") - before

    assert messages_to_host0() < packets
    fabric.run("fault", "loss", "leaf0>host0", "--share", 0.001)
    assert messages_to_host0() > packets
    assert host2.counter("Udp6InCsumErrors") == 0


@needs_root
@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
def test_nothing_is_left_behind(make_fabric, ending):
    fabric = make_fabric("--switches", "kernel")
    fabric.run("fault", "down", "leaf0-spine0")
    nodes = [link.parent.name for link in fabric.directory.glob("*/netns")]
    assert len(nodes) == 8
    with new_namespace() as witness:
        # A veth vanishes when the namespace at its other end does.
        for node in nodes:
            witness.run(f"ip link add {node} type veth peer name witness netns {fabric.directory}/{node}/netns")
        fabric.launcher.send_signal(ending)
        wait_for(lambda: "veth" not in witness.run("ip -details link"), "the namespaces to go")
    fabric.launcher.wait(PATIENCE)
    fabric.up()


@pytest.mark.parametrize("command", ["run", "up"])
def test_without_root_it_says_so_and_names_the_default(program, tmp_path, command):
    scenario = write_scenario(tmp_path, [TRAIN], switches="kernel")
    arguments = [scenario] if command == "run" else ["--scenario", scenario, "--fabric", tmp_path / "fabric"]
    done = subprocess.run([*WITHOUT_PRIVILEGE, program, command, *arguments], capture_output=True,
                          text=True, timeout=PATIENCE)
    assert done.returncode == 1
    assert "kernel switches need root" in done.stderr
    assert 'the default, switches = "process"' in done.stderr


@pytest.mark.parametrize("fault", [{"kind": "corrupt", "share": 0.1},
                                   {"kind": "loss", "share": 0.1, "burst": "1ms"}], ids=str)
def test_other_faults_are_refused(program, tmp_path, fault):
    scenario = write_scenario(tmp_path, [TRAIN], [fault | {"link": "leaf0>spine0"}], switches="kernel")
    done = subprocess.run([program, "run", scenario], capture_output=True, text=True, timeout=PATIENCE)
    assert done.returncode == 2
    assert f'"{fault["kind"]} leaf0>spine0" cannot be made: kernel switches take only' in done.stderr


def test_the_check_passes_them_and_then_names_a_dead_link(make_fabric):
    fabric = make_fabric("--switches", "kernel")
    assert fabric.json("check")["cables_proven"] == 8
    fabric.run("fault", "blackhole", "spine1>leaf0")
    assert "Nothing passes from spine1's port to leaf0 to leaf0's port to spine1" in fabric.run("check", status=1).stdout
