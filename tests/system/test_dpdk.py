"""Daemons that bypass the kernel. `pytest --dpdk` runs the other tests of faults on them too."""
import json
import os
import re
import shutil
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest

import test_api_faults
from c_api import Library, check_sum
from fabrics import PATIENCE, Fabric, wait_for
from namespaces import namespace_of, needs_root, new_namespace
from operating import Job, wait_for_status
from scenarios import FILES, TRAIN, run_scenario, write_scenario
from test_api_faults import restart

MakeFabric = Callable[..., Fabric]
STRIPED = [0, 2, 1, 3]
WITHOUT_DEVICES = 'dpdk_eal = "--no-pci --no-huge -m 256"'


@pytest.fixture(autouse=True)
def needs_dpdk(program: Path) -> None:
    if not program.with_name("libweft-dpdk.so").exists():
        pytest.skip("this build has no DPDK")


@pytest.fixture
def fabric(make_fabric: MakeFabric) -> Fabric:
    return make_fabric("--nic", "dpdk", "--planes", 2, "--lanes", 2)


@pytest.fixture
def unstarted(program: Path, tmp_path: Path) -> Iterator[Fabric]:
    fabric = Fabric(program, tmp_path / "fabric")
    yield fabric
    fabric.close()


def rewrite(fabric: Fabric, *lines: str) -> None:
    path = fabric.directory / "cluster.toml"
    for line in lines:
        path.write_text(re.sub(rf"(?m)^{line.split()[0]} = .*", line, path.read_text()))


def send_signal(fabric: Fabric, node: str, number: int) -> None:
    os.kill(wait_for(lambda: fabric.pid(node), node), number)


def test_daemons_killed_at_random_under_load(fabric: Fabric, library: Library) -> None:
    test_api_faults.test_daemons_killed_at_random_under_load(fabric, library)


def test_frozen_and_killed_daemons_hold_nobody_up_and_keep_no_buffer(make_fabric: MakeFabric, library: Library) -> None:
    fabric = make_fabric("--nic", "dpdk", "--lanes", 2, "--unshaped")
    with Job(fabric, STRIPED, count=1 << 21) as job:
        for ending in signal.SIGCONT, signal.SIGKILL:
            send_signal(fabric, "host2", signal.SIGSTOP)
            check_sum(library.form(fabric, [0, 3]), count=1 << 21)
            send_signal(fabric, "host2", ending)
            job.advance()

    # The others keep sending to the frozen one until they die themselves.
    fabric.run("fault", "pause", "host3")
    tensor = np.ones(1 << 21, np.float32)
    clients = [library.connect(fabric.socket(host)) for host in range(3)]
    name = clients[0].draw_id()
    for host, client in enumerate(clients):
        client.join(name, host, [0, 1, 2, 3]).allreduce(tensor, client.share(tensor))
    for host in range(4):
        fabric.run("fault", "kill", f"host{host}")
    log = fabric.directory / "plane0/log"
    assert wait_for(lambda: re.findall(r"lanes_attached=0 buffers_in_use=(\d+)", log.read_text())) == ["0"]


def test_a_daemon_stops_cleanly_under_load(fabric: Fabric) -> None:
    with Job(fabric, STRIPED) as job:
        before = fabric.pid("host1")
        send_signal(fabric, "host1", signal.SIGTERM)
        wait_for(lambda: fabric.pid("host1") not in (None, before), "a new daemon")
        job.advance()
    assert "host1 ended with status 0" in next(line for line in fabric.launcher.stdout if "ended" in line)


def test_hosts_outlive_the_process_of_their_only_plane(make_fabric: MakeFabric) -> None:
    fabric = make_fabric("--nic", "dpdk", "--lanes", 2)
    daemons = [fabric.pid(f"host{host}") for host in STRIPED]
    with Job(fabric, STRIPED) as job:
        send_signal(fabric, "plane0", signal.SIGKILL)
        job.advance(3)
    assert [fabric.pid(f"host{host}") for host in STRIPED] == daemons


def test_a_dead_plane_is_named_and_used_again(fabric: Fabric) -> None:
    with Job(fabric, STRIPED) as job:
        fabric.run("fault", "kill", "plane0")
        wait_for_status(fabric, lambda status: "plane0" in [each["subject"] for each in status["problems"]], "plane0")
        job.advance()
        fabric.run("fault", "heal")
        fabric.run("fault", "kill", "plane1")
        job.advance()


def test_every_kind_of_fault_strikes_and_costs_only_time(program: Path, tmp_path: Path) -> None:
    on_links = [
        {"kind": "blackhole", "link": "leaf0>spine0", "over": "1500B"},
        {"kind": "loss", "link": "leaf1>spine1", "share": 0.1},
        {"kind": "corrupt", "link": "spine0>leaf0", "share": 0.3},
        {"kind": "duplicate", "link": "host0>leaf0", "share": 0.2},
        {"kind": "reorder", "link": "leaf1>host3", "share": 0.2, "delay": "10ms"},
        {"kind": "background", "link": "leaf0>spine2", "share": 0.3},
        {"kind": "degrade", "link": "host1>leaf0", "share": 0.5}]
    on_nodes = [{"kind": kind, "node": node, "at": "150ms", "until": "800ms"}
                for kind, node in [("pause", "leaf0"), ("kill", "spine2"), ("kill", "host2"), ("pause", "host3")]]
    result = run_scenario(program, write_scenario(tmp_path, [TRAIN, FILES | {"count": 2, "size": "1MB"}],
                                                  [*on_links, *on_nodes], switches="memory", spines=4))
    assert all(fault["packets_hit"] > 0 for fault in result["faults"][:len(on_links)]), json.dumps(result["faults"])
    assert result["jobs"][0]["steps"][0]["seconds"] > 0.8, "the leaf was not paused"
    assert result["resent_acked_bytes"] == 0


def test_an_idle_fabric_sleeps(fabric: Fabric, library: Library) -> None:
    check_sum(library.form(fabric, STRIPED), count=1 << 19)
    for node in "host0", "plane0":
        for thread in Path(f"/proc/{fabric.pid(node)}/task").iterdir():
            wait_for(lambda: (thread / "stat").read_text().rsplit(") ")[1][0] == "S", f"{node} to sleep")  # noqa: B023


def test_what_a_host_sends_can_be_captured(fabric: Fabric, tmp_path: Path) -> None:
    with Job(fabric, STRIPED):
        fabric.run("capture", "host0>leaf0", "-c", 50, "-w", tmp_path / "packets")
    assert (tmp_path / "packets").read_bytes().count(bytes.fromhex("fcbbbb008000" + 20 * "0" + "fcbbbb001000")) == 50
    assert "cannot be captured" in fabric.run("capture", "leaf0>host0", "-w", tmp_path / "none", status=2).stderr


def describe_real_fabric(fabric: Fabric) -> None:
    fabric.run("init", "--switches", "external", "--nic", "dpdk", "--leaves", 2, "--hosts-per-leaf", 1,
               "--link-rate", "100Gbps", "127.0.0.1", "127.0.0.2")
    rewrite(fabric, WITHOUT_DEVICES)


def test_the_daemon_needs_no_dpdk_until_it_is_chosen_and_then_says_so(unstarted: Fabric, tmp_path: Path) -> None:
    describe_real_fabric(unstarted)
    alone = shutil.copy(unstarted.program.with_name("weftd"), tmp_path)
    assert "librte" not in unstarted.spawn("ldd", alone).communicate(timeout=PATIENCE)[0]
    daemon = unstarted.spawn(alone, "host0")
    assert re.search("libweft-dpdk.so cannot be loaded.*Install weft-dpdk", daemon.communicate(timeout=PATIENCE)[1])
    assert daemon.returncode == 1


def test_dpdk_is_refused_with_switch_processes(unstarted: Fabric) -> None:
    assert "needs switches" in unstarted.run("up", "--nic", "dpdk", "--switches", "process", status=2).stderr
    assert "needs nic" in unstarted.run("up", "--nic", "sockets", "--switches", "memory", status=2).stderr


@needs_root
@pytest.mark.parametrize("line, complaint", [
    ('dpdk_device = "{pci}"', "eth1 is no PCI adapter"),
    ('dpdk_device = "net_null0"', "cannot leave the kernel its share of net_null0.*ConnectX"),
    ('dpdk_device = "nothing"', "cannot open nothing.*mlx5"),
    ('dpdk_eal = "--no-pci --no-huge --nonsense"', "DPDK cannot start.*dpdk_eal")])
def test_the_daemon_says_why_it_cannot_drive_an_interface(unstarted: Fabric, line: str, complaint: str) -> None:
    describe_real_fabric(unstarted)
    rewrite(unstarted, line)
    with new_namespace() as machine:
        machine.run("ip link set lo up; ip link add eth1 type veth peer name far; ip link set far up\n"
                    f"{unstarted.program} setup host0 --interface eth1 --fabric {unstarted.directory}")
        daemon = unstarted.spawn(*machine.enter, unstarted.program.with_name("weftd"), "host0")
        assert re.search(complaint, daemon.communicate(timeout=PATIENCE)[1])
    assert daemon.returncode == 1


@pytest.fixture
def on_adapters(unstarted: Fabric, monkeypatch: pytest.MonkeyPatch) -> Fabric:
    """The code for real adapters, on a mock of one, with its frames forwarded and received by Linux."""
    fabric = unstarted
    fabric.run("init", "--switches", "kernel", "--nic", "dpdk", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1,
               "--planes", 2, "--lanes", 2, "--no-offload", f"127.{os.urandom(1)[0]}.{os.urandom(1)[0]}.7")
    rewrite(fabric, WITHOUT_DEVICES, 'dpdk_device = "net_null_{interface},no-rx=1"')
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(fabric.program.parent / "tests/libmock_connectx.so"))
        fabric.up()
    assert (fabric.directory / "host0/log").read_text().count("event=dpdk_port") == 2
    return fabric


@needs_root
def test_a_port_that_is_not_ready_at_the_start_is_used_once_it_is(on_adapters: Fabric) -> None:
    fabric, host0, log = on_adapters, namespace_of(on_adapters, "host0"), on_adapters.directory / "host0/log"
    mtu = re.search(r"mtu \d+", host0.run("ip link show leaf0"))[0]
    with Job(fabric, [0, 1]) as job:
        host0.run("ip link set leaf0 mtu 1280")
        restart(fabric, 0)
        wait_for(lambda: "event=port_not_ready port=0" in log.read_text(), "the complaint")
        job.advance()
        host0.run(f"ip link set leaf0 {mtu}")
        wait_for(lambda: log.read_text().count("event=dpdk_port port=0") == 2, "the port to be opened")
        fabric.run("fault", "kill", "plane1")
        job.advance()


@needs_root
def test_hosts_move_from_adapters_to_sockets_one_by_one(on_adapters: Fabric) -> None:
    fabric = on_adapters
    with Job(fabric, [0, 1]) as job:
        # The leaf is replaced, and the other plane cannot hide a host that has not noticed.
        fabric.run("fault", "kill", "plane1")
        namespace_of(fabric, "leaf0").run("ip link set host0 address 02:00:00:00:00:07")
        namespace_of(fabric, "host0").run("ip -6 neighbour flush dev leaf0 nud all")
        job.advance()

        rewrite(fabric, 'nic = "sockets"')
        restart(fabric, 1)
        job.advance()
    assert (fabric.directory / "host0/log").read_text().count("event=started") == 1
    assert (fabric.directory / "host1/log").read_text().count("event=dpdk_port") == 2
