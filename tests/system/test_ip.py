"""Weft on an ordinary IP network, as a new user meets it: a list of hosts, and no root."""
import contextlib
import json
import os
import re
import socket
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from browsers import browser  # noqa: F401
from c_api import Library, check_sum
from fabrics import PATIENCE, Fabric, wait_for
from namespaces import WITHOUT_PRIVILEGE, Namespace, needs_root, new_namespace
from operating import page_of, wait_for_status
from scenarios import FILES, TRAIN, outcomes, write_scenario
from surviving import Job, job  # noqa: F401

# These run again here, on the `fabric` below. `pytest --ip` runs all the others so too.
from test_api import test_every_collective_in_and_out_of_place  # noqa: F401
from test_api_faults import restart, test_daemons_killed_at_random_under_load  # noqa: F401
from test_explain import test_a_call_that_hangs_can_be_explained_meanwhile  # noqa: F401
from test_send import source, test_the_daemons_finish_by_themselves_after_losing_the_client_and_their_power  # noqa: F401
from test_survivors import test_a_rank_that_is_stuck_is_left_out, test_ranks_that_went_under_earlier_daemons_cost_no_timeout  # noqa: F401

HOSTS = range(4)


@pytest.fixture
def fabric(make_fabric: Callable[..., Fabric]) -> Fabric:
    return make_fabric("--switches", "ip", "--link-rate", "100Mbps", "--lanes", 2)


class Site:
    """Four machines round a router, each in a network namespace. Nothing of Weft runs on the router."""

    def __init__(self, fabric: Fabric, stack: contextlib.ExitStack, version: int, mtu: int) -> None:
        self.fabric = fabric
        self.router = stack.enter_context(new_namespace())
        self.machines = [stack.enter_context(new_namespace()) for _ in HOSTS]
        networks = [f"10.9.{host}." if version == 4 else f"fd09:{host + 1}::" for host in HOSTS]
        self.addresses = [network + "2" for network in networks]
        length = "/24" if version == 4 else "/64 nodad"
        self.router.run("sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0")
        for host, (machine, network) in enumerate(zip(self.machines, networks, strict=True)):
            # Without offloads the router sees single packets, as on a wire.
            self.router.run(f"ip link add port{host} mtu {mtu} type veth peer name eth0 mtu {mtu} gso_max_segs 1 netns {machine.path}\n"
                            f"ip address add {network}1{length} dev port{host}; ip link set port{host} up")
            machine.run(f"ip link set lo up; ip link set eth0 up; ip address add {network}2{length} dev eth0\n"
                        f"ip route add default via {network}1")

    def start(self, host: int, *command: object) -> subprocess.Popen[str]:
        return self.fabric.spawn(*self.machines[host].enter, *WITHOUT_PRIVILEGE, *command)

    def weft(self, *arguments: object, status: int = 0) -> str:
        """Runs a command on the first machine."""
        process = self.start(0, self.fabric.program, *arguments)
        output, errors = process.communicate(timeout=PATIENCE)
        assert process.returncode == status, output + errors
        return output

    def bring_up(self, *options: object, racks: str = "") -> None:
        hosts = [f"{address}@rack-{rack}" for address, rack in zip(self.addresses, racks, strict=False)]
        self.weft("init", "--switches", "ip", *options, *(hosts or self.addresses))
        self.launchers = [self.start(host, self.fabric.program, "start") for host in HOSTS]
        for launcher in self.launchers:
            assert launcher.stderr
            assert any("nodes are up" in line for line in launcher.stderr)

    def findings(self) -> list[tuple[str, list[str]]]:
        return [(found["kind"], found["subjects"]) for found in json.loads(self.weft("check", "--json", status=1))["findings"]]

    def packets_fragmented(self) -> int:
        counters = "".join(node.run("nstat -asz IpFragCreates Ip6FragCreates") for node in (self.router, *self.machines[:3]))
        return sum(map(int, re.findall(r"Creates +(\d+)", counters)))


@pytest.fixture
def make_site(program: Path, tmp_path: Path) -> Iterator[Callable[..., Site]]:
    with contextlib.ExitStack() as stack:
        fabric = Fabric(program, tmp_path / "fabric")
        yield lambda version=4, mtu=1500: Site(fabric, stack, version, mtu)
        fabric.close()


@needs_root
@pytest.mark.parametrize(("version", "mtu", "payload"), [(4, 1500, "1416B"), (6, 1280, "1176B"), (4, 9000, "8896B")])
def test_a_list_of_hosts_is_enough(make_site: Callable[..., Site], tmp_path: Path, version: int, mtu: int, payload: str) -> None:
    site = make_site(version, mtu)
    site.bring_up()
    assert f'payload = "{payload}"' in (site.fabric.directory / "cluster.toml").read_text()
    assert "4 of 4 answer" in site.weft("check")
    scenario = write_scenario(tmp_path, [TRAIN, FILES])
    site.weft("run", scenario, "--fabric", site.fabric.directory, "--json", tmp_path / "result.json")
    result = json.loads((tmp_path / "result.json").read_text())
    assert outcomes(result) == ["ok"] * 4
    assert set(outcomes(result, job=1)) == {"ok"}
    assert "an IP network; 4 of 4 hosts answer" in site.weft("status")
    assert site.packets_fragmented() == 0


@needs_root
def test_racks_may_differ_in_size(make_site: Callable[..., Site], library: Library) -> None:
    site = make_site()
    site.bring_up(racks="abbb")
    check_sum(library.form(site.fabric, [0, 3, 4, 5]), 300_000)
    assert json.loads(site.weft("status", "--json"))["fabric"]["leaf_names"] == ["rack-a", "rack-b"]


@needs_root
def test_a_blocked_port_a_small_mtu_and_a_silent_host_are_named(make_site: Callable[..., Site]) -> None:
    site = make_site(mtu=9000)
    site.bring_up("--lanes", 2)
    rule = f"to {site.addresses[1]} ipproto udp dport 17003 blackhole"
    site.router.run(f"ip rule add {rule}")
    assert site.findings() == [("blocked_port", ["host1"])]
    assert "UDP port 17003 on the way to host1 (10.9.1.2)" in site.weft("status", status=1)

    site.router.run(f"ip rule del {rule}; ip link set port2 mtu 1500")
    assert site.findings() == [("wrong_mtu", ["host2"])] * 2  # To it and from it.
    assert re.search(r'host2 .* 1500 bytes arrive.* "1416B"', site.weft("status", status=1))

    site.router.run("ip link set port2 mtu 9000; ip link set port1 down")
    assert site.findings() == [("silent_host", ["host1"])]
    assert "host1" in site.weft("status", status=1)


@needs_root
def test_hosts_go_round_source_ports_that_are_lost(make_site: Callable[..., Site], library: Library) -> None:
    """Of each host's 128, only the last twenty are left: none of those that it begins with."""
    site = make_site()
    site.bring_up("--lanes", 2)
    ranks = library.form(site.fabric, HOSTS)
    check_sum(ranks)
    site.router.run("ip rule add ipproto udp sport 17018-17126 blackhole")
    for count in 10, 2_000_000:
        check_sum(ranks, count)


@needs_root
def test_the_others_go_on_without_a_host_that_is_cut_off(make_site: Callable[..., Site], job: Job) -> None:
    site = make_site()
    site.bring_up()
    *players, _ = job.form(site.fabric, [0, 1, 3, 2], timeout=2)
    site.router.run("ip link set port2 down")
    assert job.step(players, 1) == (0, 1, 2)


def page_seen_from(machine: Namespace, address: str, *options: str) -> str:
    return machine.run(f"curl -s --noproxy '*' -o /dev/null -w '%{{http_code}}' {' '.join(options)} http://{address}:17001/api/status")


@needs_root
def test_the_page_is_closed_to_other_machines_without_the_token(make_site: Callable[..., Site]) -> None:
    site = make_site()
    site.bring_up()
    token = (site.fabric.directory / "token").read_text().strip()
    controller = site.addresses[-1]
    assert page_seen_from(site.router, controller) == "403"
    assert page_seen_from(site.router, controller, f"-H 'Authorization: Bearer {token}'") == "200"
    assert page_seen_from(site.machines[-1], controller) == "200"


def test_a_stranger_is_counted_and_gets_no_answer(fabric: Fabric, library: Library) -> None:
    found = re.search(r'address = "(.*)"', (fabric.directory / "cluster.toml").read_text())
    assert found
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as stranger:
        as_host1 = b"\x80\x01\x50" + os.urandom(11) + bytes(100)
        for datagram in b"", b"\x80", as_host1, b"\xff\xff" + as_host1[2:], b"\x3f\xfe" + as_host1[2:]:
            stranger.sendto(datagram, (found[1], 17003))
        wait_for(lambda: len(json.loads(fabric.run("status", "--json", status=None).stdout)["discards"]) >= 2, "their count")
        check_sum(library.form(fabric, HOSTS), 10_000)
        with pytest.raises(BlockingIOError):
            stranger.recv(100, socket.MSG_DONTWAIT)


def test_without_a_rate_no_step_is_held_against_an_ideal(
        make_fabric: Callable[..., Fabric], library: Library, browser: Page) -> None:
    fabric = make_fabric("--switches", "ip")
    check_sum(library.form(fabric, HOSTS), 8_000_000)
    steps = wait_for_status(fabric, lambda status: status["steps"], "the step")["steps"]
    assert {step["ideal_s"] for step in steps} == {0}
    browser.goto(page_of(fabric))
    expect(browser.locator("#summary")).to_contain_text("an IP network")
    expect(browser.locator("#hosts [data-host]")).to_have_count(4)
    expect(browser.locator("#switches")).to_be_hidden()


@pytest.mark.parametrize(("mtu", "cores", "lanes"), [(9000, 2, 2), (1500, 2, 2), (1500, 1, 1), (1500, 64, 4)])
def test_lanes_follow_the_cores(program: Path, tmp_path: Path, mtu: int, cores: int, lanes: int) -> None:
    fabric = Fabric(program, tmp_path / "fabric")
    fabric.run("init", "--switches", "ip", "--mtu", mtu, "--cores", cores, "127.0.0.2", "127.0.0.3")
    assert f"lanes = {lanes} " in (fabric.directory / "cluster.toml").read_text()


def test_commands_about_switches_say_that_there_are_none(fabric: Fabric) -> None:
    for command in "drain leaf0", "trace host0 host3", "export linux", "fault blackhole host0>leaf0":
        assert "switches" in fabric.run(*command.split(), status=2).stderr


@pytest.mark.parametrize(("arguments", "complaint"), [
    ("127.0.0.2@a 127.0.0.3", "give each its @RACK"),
    ("127.0.0.2@host1 127.0.0.3@b", "cannot be a rack's name"),
    ("127.0.0.2 ::1", "give all the same kind"),
    ("--spines 4 127.0.0.2", "leave out --spines"),
    ("--leaves 2 127.0.0.2@a", "takes the place of"),
    ("--nic dpdk 127.0.0.2", "dpdk"),
    ("--paths 500 127.0.0.2", "needs a source port")])
def test_a_bad_list_is_refused(program: Path, tmp_path: Path, arguments: str, complaint: str) -> None:
    fabric = Fabric(program, tmp_path / "fabric")
    assert complaint in fabric.run("init", "--switches", "ip", *arguments.split(), status=2).stderr
    assert not fabric.directory.exists()


@pytest.mark.parametrize("racks", [("", "", "", ""), ("@a", "@a", "@b", "@b"), ("@a", "@a", "@b", "@c")])
def test_hosts_come_and_go_and_the_rest_keep_what_they_have(
        program: Path, tmp_path: Path, library: Library, racks: tuple[str, ...]) -> None:
    fabric = Fabric(program, tmp_path / "fabric")
    network = "127.{}.{}".format(1 + os.urandom(1)[0] % 254, os.urandom(1)[0])
    *first, late = (f"{network}.{1 + host}{rack}" for host, rack in enumerate(racks))
    (tmp_path / "file").write_text("kept")

    def run_and_stop(hosts: list[int], advice: str = "") -> None:
        with contextlib.closing(fabric), contextlib.closing(library):
            launchers = [fabric.start("start", "--machine", machine) for machine in range(len(hosts))]
            wait_for(lambda: "serves epoch" in fabric.run("status", status=None).stdout, "the controller")
            for command in re.findall("`weft (.*)`", advice):
                fabric.run(*command.split())
            for launcher in launchers:
                assert launcher.stderr
                assert any("nodes are up" in line for line in launcher.stderr)
            wait_for(lambda: f"{len(hosts)} of {len(hosts)} hosts answer" in fabric.run("status", status=None).stdout, "the hosts")
            check_sum(library.form(fabric, hosts), 100_000)
            fabric.run("send", tmp_path / "file", "--from", f"host{hosts[-1]}", "--to", "host1", "--as", f"from-{hosts[-1]}")

    fabric.run("init", "--switches", "ip", "--lanes", 1, *first)
    key = (fabric.directory / "key").read_text()
    run_and_stop([0, 1, 2])
    advice = fabric.run("hosts", "add", late).stdout
    new = 4 if racks[-1] == "@c" else 3
    assert f"{network}.4 is host{new}." in advice
    run_and_stop([0, 1, 2, new], advice)
    run_and_stop([1, 2, new], fabric.run("hosts", "remove", "host0").stdout)
    assert fabric.received(1, "from-2").read_text() == "kept"
    assert (fabric.directory / "key").read_text() == key


@pytest.mark.parametrize(("arguments", "complaint"), [
    ("add 127.0.0.5", "give each its @RACK"),
    ("add 127.0.0.5@b 127.0.0.6@b", "b is full"),
    ("add 127.0.0.3@b", "in the fabric already"),
    ("add ::1@b", "give all the same kind"),
    ("remove host0 host3", "no host called host3"),
    ("remove host0 host1 host2", "leave no host")])
def test_a_bad_change_of_hosts_changes_nothing(program: Path, tmp_path: Path, arguments: str, complaint: str) -> None:
    fabric = Fabric(program, tmp_path / "fabric")
    fabric.run("init", "--switches", "ip", "127.0.0.2@a", "127.0.0.3@a", "127.0.0.4@b")
    before = {path: path.read_bytes() for path in fabric.directory.iterdir()}
    assert complaint in fabric.run("hosts", *arguments.split(), status=2).stderr
    assert {path: path.read_bytes() for path in fabric.directory.iterdir()} == before
