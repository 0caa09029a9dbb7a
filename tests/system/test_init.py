"""`weft init` gives each node the machine that was named for it."""
import re
import subprocess
from pathlib import Path

import pytest

from fabrics import Fabric

ETCD = ["--etcd", "http://10.0.1.1:2379,http://10.0.1.2:2379"]


@pytest.mark.parametrize("etcd_is_last", [False, True])
def test_hosts_take_the_first_machines_and_standbys_the_last(program, tmp_path, etcd_is_last):
    fabric = Fabric(program, tmp_path / "fabric")
    options = ["--controllers", 3, "--switches", "external", "--leaves", 2, "--spines", 2,
               "--hosts-per-leaf", 2, "--link-rate", "100Gbps"]
    fabric.run("init", *(options + ETCD if etcd_is_last else ETCD + options),
               *(f"10.0.0.{number}" for number in range(1, 8)))
    assert re.findall(r'nodes = "(.*)"', (fabric.directory / "cluster.toml").read_text()) == [
        "host0", "host1", "host2", "host3", "controller2", "controller1", "controller"]


@pytest.mark.parametrize("size", ["0B", "4GiB"])
def test_a_payload_that_no_packet_can_have_is_refused(program, tmp_path, size):
    refusal = Fabric(program, tmp_path / "fabric").run("init", "--payload", size, "--unshaped", "127.0.0.1", status=2)
    assert "write a size from" in refusal.stderr


EXTERNAL = ["--switches", "external", "--link-rate", "100Gbps"]


@pytest.mark.parametrize("options, payload", [
    ([], "8896B"), (["--mtu", "9000"], "8832B"), (["--mtu", "1500"], "1360B"), (["--payload", "2KiB"], "2KiB"),
    (["--scenario", str(Path(__file__).parents[2] / "scenarios/run-healthy.toml")], "4KiB"),
    (EXTERNAL, "4KiB"), ([*EXTERNAL, "--mtu", "9000"], "8896B"), ([*EXTERNAL, "--mtu", "9216"], "8896B")])
def test_packets_are_jumbo_where_the_mtu_is_known_to_allow_it(
        program: Path, tmp_path: Path, options: list[str], payload: str) -> None:
    fabric = Fabric(program, tmp_path / "fabric")
    fabric.run("init", *options, "127.0.0.1")
    assert f'payload = "{payload}"' in (fabric.directory / "cluster.toml").read_text()


@pytest.mark.parametrize(("cores", "is_crowded"), [(8, True), (32, False)])
def test_crowded_machines_of_switch_processes_wake_seldom_and_may_stall(
        program: Path, tmp_path: Path, cores: int, is_crowded: bool) -> None:
    subprocess.run([program, "init", "--fabric", tmp_path, "--leaves", "2", "--spines", "2", "--hosts-per-leaf", "32",
                    "--link-rate", "250Mbps", "--cores", str(cores), "127.0.0.2", "127.0.0.3"], check=True, capture_output=True)
    written = (tmp_path / "cluster.toml").read_text()
    assert ('tick = "8ms"' in written, 'stall_allowance = "3s"' in written) == (is_crowded, is_crowded)
    assert ('far_tick = "32ms"' in written, 'bulk_tick = "24ms"' in written) == (is_crowded, is_crowded)


def test_an_mtu_without_room_for_data_is_refused(program: Path, tmp_path: Path) -> None:
    assert "--mtu" in Fabric(program, tmp_path / "fabric").run("init", "--mtu", 100, "127.0.0.1", status=2).stderr


def test_the_cluster_file_names_every_secret_that_a_machine_needs(program, tmp_path):
    fabric = Fabric(program, tmp_path / "fabric")
    fabric.run("init", "127.0.0.1")
    named = re.findall(r"`(\w+)`", (fabric.directory / "cluster.toml").read_text().splitlines()[0])
    assert {*named, "cluster.toml", "new-fabric"} == {path.name for path in fabric.directory.iterdir()}


def test_a_loopback_address_among_real_ones_is_refused(program, tmp_path):
    assert "cannot reach" in Fabric(program, tmp_path / "fabric").run("init", "127.0.1.1", "10.0.0.2", status=2).stderr
