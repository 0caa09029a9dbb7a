"""The simulator, with exactly the settings that `weft init` writes for a network of real switches."""
import subprocess
from pathlib import Path

import pytest

from scenarios import outcomes, run_scenario, write_scenario

FABRIC = {"leaves": 4, "spines": 4, "hosts_per_leaf": 2, "link_rate": "400Gbps"}
RING = {"name": "train", "kind": "allreduce", "algorithm": "ring", "placement": "striped",
        "size": "64MiB", "steps": 4}
JITTERS = ["0us", "50us", "150us"]  # The hosts are told of none.


@pytest.fixture
def simulate(program, tmp_path):
    directory = tmp_path / "fabric"
    subprocess.run([program, "init", "--switches", "external", "--fabric", directory,
                    "--scenario", write_scenario(tmp_path, [RING], **FABRIC), "127.0.0.1"],
                   check=True, capture_output=True)

    def run(faults, jitter="0us", options=("--fabric", directory)):
        scenario = write_scenario(tmp_path, [RING], faults, host_jitter=jitter, **FABRIC)
        result = run_scenario(program, scenario, "--threads", "1", *options, command="sim")
        assert outcomes(result) == ["ok"] * RING["steps"]
        return result
    return run


@pytest.mark.parametrize("jitter", JITTERS)
def test_a_blackhole_is_found_within_5_ms(simulate, jitter):
    result = simulate([{"kind": "blackhole", "link": "leaf1>spine2", "at": "2ms"}], jitter)
    assert result["blamed"] == ["leaf1>spine2"]
    fault = result["faults"][0]
    assert max(fault["detected_s"], fault["last_packet_s"]) - fault["at_s"] < 5e-3


@pytest.mark.parametrize("jitter", JITTERS)
def test_frozen_hosts_get_no_link_blamed(simulate, jitter):
    """Each is frozen in turn, from 0.1 to 220 ms, while it and its neighbours have probes out."""
    pauses, at = [], 500
    for host in range(8):
        length = 100 * 3 ** host
        pauses.append({"kind": "pause", "node": f"host{host}", "at": f"{at}us", "until": f"{at + length}us"})
        at += length + 100
    result = simulate(pauses, jitter)
    assert result["blamed"] + result["named"] == []


def test_simulated_figures_are_those_of_the_settings_that_ship(simulate):
    """The management network's timers differ, so the two runs do not begin at the same instant."""
    shipped, usual = simulate([]), simulate([], options=())
    assert shipped["jobs"][0]["p50_slowdown"] == pytest.approx(usual["jobs"][0]["p50_slowdown"], rel=0.01)


def test_a_fabric_of_another_shape_is_refused(program, simulate, tmp_path):
    scenario = write_scenario(tmp_path, [RING], **FABRIC | {"spines": 3})
    done = subprocess.run([program, "sim", scenario, "--fabric", tmp_path / "fabric"],
                          capture_output=True, text=True)
    assert done.returncode == 2
    assert "4 spines" in done.stderr and "3 spines" in done.stderr


@pytest.mark.parametrize("nic", ["sockets", "dpdk"])
def test_only_hosts_on_dpdk_trade_packets_for_rounds(program: Path, tmp_path: Path, nic: str) -> None:
    scenario = write_scenario(tmp_path, [{"kind": "allreduce", "size": "8B"}], **FABRIC)
    subprocess.run([program, "init", "--switches", "external", "--nic", nic, "--fabric", tmp_path / "fabric",
                    "--scenario", scenario, "127.0.0.1"], check=True, capture_output=True)
    result = run_scenario(program, scenario, "--fabric", tmp_path / "fabric", command="sim")
    assert result["data_packets"] == 8 * (7 if nic == "dpdk" else 3)
