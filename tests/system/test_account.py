"""The table of where a call's time went, from `weft sim` and `weft run`."""
from pathlib import Path
from typing import Any

import pytest

from scenarios import run_scenario, write_scenario

JOB = {"name": "train", "kind": "allreduce", "size": "2MiB", "steps": 2, "timeout": "60s"}
NOT_OF_THE_PORTS = ("computing", "core", "paused", "stolen", "disk")


def causes_of(call: dict[str, Any]) -> list[tuple[str, str]]:
    return [(cause["kind"], cause["culprit"]) for cause in call["causes"]]


@pytest.mark.parametrize("lanes, planes", [(1, 1), (3, 2)])
def test_the_table_agrees_with_what_the_simulator_measured(program: Path, tmp_path: Path, lanes: int,
                                                           planes: int) -> None:
    scenario = write_scenario(tmp_path, [JOB | {"size": "16MiB", "steps": 1}], leaves=4, spines=4,
                              hosts_per_leaf=4, link_rate="25Gbps", lanes=lanes, planes=planes)
    result = run_scenario(program, scenario, command="sim")
    step, call = result["jobs"][0]["steps"][0], result["jobs"][0]["account"]["slowest"]
    assert call["seconds"] == pytest.approx(step["seconds"], rel=0.01)
    assert call["limit_s"] == pytest.approx(step["ideal_s"], rel=0.01)
    assert call["packets"]["data"]["packets"] == result["data_packets"]
    assert [phase["name"] for phase in call["phases"]] == [
        "entered", "a row's operands", "a column's operands", "a column's results",
        "a row's results", "finished"]
    ports = {name: share for name, share in call["shares"].items() if name not in NOT_OF_THE_PORTS}
    assert sum(ports.values()) == pytest.approx(1, abs=0.01)
    with_headers = call["packets"]["data"]["bytes"] * 8 / (16 * planes * 25e9)
    assert ports["sending"] == pytest.approx(with_headers / call["seconds"], abs=0.02)


def test_a_real_run_names_a_late_rank(program: Path, tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, [JOB | {"late": "2", "skew": "3s", "steps": 1}])
    account = run_scenario(program, scenario)["jobs"][0]["account"]
    assert account["calls"] == 1
    call = account["slowest"]
    assert call["hosts_heard"] == call["hosts"]
    assert ("late_rank", "host2") in causes_of(call)
    assert call["shares"]["computing"] > 0


def test_a_real_run_names_a_host_that_was_paused(program: Path, tmp_path: Path) -> None:
    pause = {"kind": "pause", "node": "host1", "at": "1s", "until": "5s"}
    scenario = write_scenario(tmp_path, [JOB | {"size": "8MiB", "steps": 1}], [pause],
                              link_rate="40Mbps")
    call = run_scenario(program, scenario)["jobs"][0]["account"]["slowest"]
    assert ("starved_host", "host1") in causes_of(call)
