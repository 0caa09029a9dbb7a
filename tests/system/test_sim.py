"""`weft sim` as a user runs it, held against the judge's own arithmetic."""
import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from scenarios import TRAIN, outcomes, run_scenario, write_scenario

JUDGE = Path(__file__).parents[2] / "tools" / "judge.py"
FABRIC = {"leaves": 4, "spines": 3, "hosts_per_leaf": 4, "link_rate": "100Gbps"}
FAULTS = [{"kind": "down", "link": "leaf1-spine0", "at": "300us"},
          {"kind": "degrade", "link": "spine1>leaf2", "share": 0.5, "until": "1ms"},
          {"kind": "blackhole", "link": "leaf3>spine2", "at": "700us"},
          {"kind": "background", "link": "leaf0>spine1", "share": 0.6, "at": "200us"},
          {"kind": "degrade", "link": "host9-leaf2", "share": 0.4, "at": "1ms"}]


@pytest.mark.parametrize("job", [
    {"kind": "allreduce", "algorithm": "ring", "placement": "striped"},
    {"kind": "allreduce", "algorithm": "halving-doubling", "placement": "random"},
    {"kind": "allreduce", "algorithm": "auto"},
    {"kind": "alltoall"},
    {"kind": "allreduce", "placement": "striped", "groups": 8},
    {"kind": "allreduce", "placement": "random", "groups": 4, "regroup_at": 1},
    {"kind": "allreduce", "algorithm": "ring", "placement": "random", "groups": 2},
    {"kind": "alltoall", "placement": "random", "groups": 2},
    {"kind": "permutation", "placement": "striped", "groups": 4},
    {"kind": "incast", "placement": "random", "groups": 4},
    {"kind": "transfers", "count": 40, "zipf": 1.0, "min_size": "1MB"},
], ids=lambda job: job.get("algorithm", job["kind"]) + "-groups" * ("groups" in job))
def test_the_judge_agrees_with_the_ideal_and_the_blame(program, tmp_path, job):
    job = {"name": "job", "size": "8MiB", "steps": 3} | job
    scenario = write_scenario(tmp_path, [job], FAULTS, **FABRIC).rename(tmp_path / "sim-it.toml")
    # Without a limit the judge does not look at the ideal. Speed has tests of its own.
    limits = {"p99_slowdown": {"job": 100}, "reaction_ms": 5, "blame_exact": True}
    (tmp_path / "expect.json").write_text(json.dumps({scenario.name: limits}))
    judged = subprocess.run([sys.executable, JUDGE, program, scenario], capture_output=True,
                            text=True)
    assert judged.returncode == 0, judged.stdout + judged.stderr


@pytest.mark.sanitized
def test_threads_change_nothing_but_the_cost(program, tmp_path):
    scenario = write_scenario(tmp_path, [TRAIN], FAULTS, **FABRIC)
    results = [run_scenario(program, scenario, "--threads", threads, command="sim")
               for threads in ("1", "4")]
    for result in results:
        del result["wall_s"], result["cpu_s"], result["peak_rss_bytes"]
    assert results[0] == results[1]


def test_a_step_that_is_cut_short_fails(program, tmp_path):
    scenario = write_scenario(tmp_path, [TRAIN])
    result = run_scenario(program, scenario, "--until", "1ms", status=1, command="sim")
    assert outcomes(result) == ["failed", "skipped", "skipped", "skipped"]


@pytest.mark.parametrize("option, value, named", [
    ("--set", "no_such_gain=1", "no_such_gain"),
    ("--set", "ack_every", "NAME=NUMBER"),
    ("--until", "soon", "soon"),
    ("--policy", "psychic", "ecmp"),
    ("--threads", "0", "--threads"),
])
def test_a_bad_option_is_named(program, tmp_path, option, value, named):
    done = subprocess.run([program, "sim", write_scenario(tmp_path, [TRAIN]), option, value],
                          capture_output=True, text=True)
    assert done.returncode == 2
    assert named in done.stderr


@pytest.mark.parametrize("modes, status", [("--elastic --combined", 2), ("--planes --inexact", 2), ("--clients --combined", 0),
                                           ("--survivor --exact-verdicts", 0)])
def test_the_soak_refuses_modes_that_it_cannot_mix(program, modes: str, status: int) -> None:
    done = subprocess.run([program, "soak", "--seeds", "1", "--except", "1", *modes.split()], capture_output=True, text=True)
    assert done.returncode == status and ("excludes" in done.stderr if status else "0 seeds from 1" in done.stdout)


SHARDED = Path(__file__).parents[2] / "scenarios" / "sharded"


@pytest.mark.parametrize("name", ["reduce-scatter", "all-gather", "uneven-all-to-all"])
def test_sharded_training_keeps_the_promise_while_four_links_fail(program: Path, tmp_path: Path,
                                                                  name: str) -> None:
    scenario = Path(shutil.copy(SHARDED / f"{name}.toml", tmp_path))
    limits = json.loads((SHARDED / "expect.json").read_text())[scenario.name]
    result = run_scenario(program, scenario, "--threads", "1", command="sim")
    assert all(fault["last_packet_s"] - fault["at_s"] < 0.005 for fault in result["faults"])
    assert result["jobs"][0]["p99_slowdown"] <= limits["p99_slowdown"]["train"]
    assert set(result["blamed"]) == {"leaf3>spine0", "spine0>leaf3", "leaf3>spine5",
                                     "spine6>leaf3", "spine5>leaf6"}
