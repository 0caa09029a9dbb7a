"""`weft run` on a fabric of its own: every kind of job and of fault, and bad input."""
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from fabrics import PATIENCE, wait_for
from scenarios import FILES, TRAIN, outcomes, run_scenario, write_scenario


@pytest.fixture
def run(program, tmp_path, pytestconfig):
    def write_and_run(jobs, faults=(), *options, status=0, **fabric):
        if pytestconfig.getoption("--dpdk"):
            fabric.setdefault("switches", "memory")
        scenario = write_scenario(tmp_path, jobs, faults, **fabric)
        return run_scenario(program, scenario, *options, status=status)
    return write_and_run


@pytest.mark.parametrize("job", [
    pytest.param({"kind": "allreduce", "algorithm": "halving-doubling", "placement": "random"},
                 marks=pytest.mark.sanitized),
    {"kind": "allreduce", "ranks_per_host": 3, "hosts": "0-2", "size": "100004B"},
    {"kind": "allreduce", "algorithm": "ring", "size": "4B", "skew": "20ms", "gap": "10ms"},
    {"kind": "allreduce", "type": "bfloat16", "hosts": "0-2", "size": "100002B"},
    {"kind": "alltoall", "size": "100001B"},
    {"kind": "reducescatter", "ranks_per_host": 3, "hosts": "0-2", "size": "100012B"},
    {"kind": "reducescatter", "type": "bfloat16", "groups": 2},
    {"kind": "allgather", "type": "bfloat16", "ranks_per_host": 2, "size": "100002B"},
    {"kind": "alltoallv", "zipf": 1.5, "placement": "random"},
    {"kind": "alltoallv", "size": "2B"},
    {"kind": "permutation", "placement": "striped"},
    {"kind": "incast"},
    {"kind": "allreduce", "type": "bfloat16", "ranks_per_host": 2, "groups": 2},
    {"kind": "alltoall", "placement": "striped", "groups": 2},
    {"kind": "incast", "placement": "striped", "groups": 2},
    {"kind": "transfers", "count": 20, "zipf": 1.2, "min_size": "1B"},
    {"kind": "transfers", "count": 1500, "hosts": "0,2", "size": "100B"},
    {"kind": "transfers", "count": 5, "min_size": "1B", "durable": True},
], ids=lambda job: "-".join(map(str, job.values())))
def test_every_kind_of_job(run, job):
    result = run([{"size": "200KB", "steps": 2, "timeout": "60s"} | job])
    assert outcomes(result) == ["ok", "ok"]
    assert result["data_packets"] > 0
    for step in result["jobs"][0]["steps"]:
        assert len(step.get("transfers", [])) == job.get("count", 0)
        assert all(0 < seconds <= step["seconds"] for *_, seconds in step.get("transfers", []))


def test_daemons_carry_a_thousand_files_each_at_once(run):
    job = {"kind": "transfers", "count": 2000, "hosts": "0,2", "size": "2KB", "durable": True}
    assert outcomes(run([job | {"timeout": "60s"}])) == ["ok"]


def test_jobs_share_hosts_and_keep_their_own_times(run):
    result = run([TRAIN, {"kind": "incast", "size": "300KB", "start": "300ms", "timeout": "60s"}],
                 [], "--policy", "ecmp", "--seed", "9")
    assert (result["policy"], result["seed"]) == ("ecmp", 9)
    assert result["jobs"][1]["steps"][0]["start_s"] >= 0.3


def test_the_clock_stands_still_while_results_are_checked(run):
    steps = run([TRAIN | {"gap": "50ms"}])["jobs"][0]["steps"]
    assert steps[0]["start_s"] == 0
    for before, after in zip(steps, steps[1:]):
        assert after["start_s"] == pytest.approx(before["start_s"] + before["seconds"] + 0.05)
    assert all(step["seconds"] >= step["ideal_s"] for step in steps)


def test_a_step_is_timed_from_when_it_was_due_though_the_coordinator_oversleeps(program: Path, tmp_path: Path) -> None:
    scenario, result = write_scenario(tmp_path, [TRAIN | {"gap": "500ms", "steps": 2}]), tmp_path / "result.json"
    with subprocess.Popen([program, "run", scenario, "--json", result], stderr=subprocess.PIPE, text=True) as process:
        assert any("step 1 of 2" in line for line in process.stderr)
        time.sleep(0.1)  # Into the gap.
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.6)
        process.send_signal(signal.SIGCONT)
        process.communicate(timeout=PATIENCE)
    first, second = json.loads(result.read_text())["jobs"][0]["steps"]
    assert second["start_s"] == pytest.approx(first["seconds"] + 0.5)
    assert process.returncode == 0


@pytest.mark.parametrize("fault", [
    {"kind": "down", "link": "leaf0-spine1"},
    {"kind": "flap", "link": "leaf0-spine1", "period": "100ms"},
    {"kind": "blackhole", "link": "spine0>leaf1"},
    {"kind": "loss", "link": "leaf1>spine0", "share": 0.3},
    {"kind": "corrupt", "link": "leaf1>spine0", "share": 0.3},
], ids=lambda fault: fault["kind"])
def test_a_failed_link_is_named_and_costs_only_time(run, fault):
    result = run([TRAIN | {"steps": 8}], [fault | {"at": "100ms"}])
    assert fault["link"].replace("-", ">") in result["blamed"]
    assert result["faults"][0]["detected_s"] >= 0.1


def test_faults_that_spare_some_packets_hit_data_and_cost_only_time(run):
    """Each fault lasts for the whole run, since the others may hold up the first data for long."""
    result = run([TRAIN], [
        {"kind": "blackhole", "link": "leaf0>spine0", "over": "1500B"},
        {"kind": "loss", "link": "leaf1>spine1", "share": 0.1, "by_size": True},
        {"kind": "loss", "link": "spine0>leaf0", "share": 0.2, "burst": "2ms"}])
    assert all(0 < fault["data_packets_hit"] <= fault["packets_hit"] for fault in result["faults"])


@pytest.mark.parametrize("links", [["leaf0>spine0", "leaf0>spine1"], ["host0>leaf0"]],
                         ids=["switch", "host"])
def test_background_traffic_takes_its_share_of_a_link(run, links):
    result = run([TRAIN | {"steps": 1}],
                 [{"kind": "background", "link": link, "share": 0.75} for link in links])
    assert all(fault["data_packets_hit"] > 0 for fault in result["faults"])
    # The ideal counts what the traffic leaves. Without the traffic a step would take a third of it.
    assert result["jobs"][0]["p50_slowdown"] > 0.7


def test_faults_that_fail_no_link_cost_only_time(run):
    result = run([TRAIN], [
        {"kind": "duplicate", "link": "leaf0>spine0", "share": 0.2},
        {"kind": "reorder", "link": "spine1>leaf1", "share": 0.2, "delay": "10ms"},
        {"kind": "degrade", "link": "leaf1>spine1", "share": 0.5},
        {"kind": "stale", "delay": "50ms"}])
    assert all(fault["packets_hit"] > 0 for fault in result["faults"][:2])


@pytest.mark.parametrize("fault", [
    {"kind": "kill", "node": "host1"},
    {"kind": "kill", "node": "host2", "disk": "empty"},
    {"kind": "kill", "node": "leaf1"},
    {"kind": "kill", "node": "spine0"},
    {"kind": "kill", "node": "controller", "disk": "old"},
    {"kind": "pause", "node": "host3"},
    {"kind": "pause", "node": "spine1"},
], ids=lambda fault: "-".join(fault.values()))
def test_a_sum_outlives_any_node(run, fault):
    result = run([TRAIN], [fault | {"at": "150ms", "until": "800ms"}])
    assert result["resent_acked_bytes"] == 0
    if fault["node"].startswith(("host", "leaf")):
        first = result["jobs"][0]["steps"][0]
        assert first["seconds"] > 0.8, "the fault did not strike"


@pytest.mark.parametrize("nodes", ["1,2", "rack1,controller"])
def test_a_sum_outlives_starvation(run: Callable[..., dict], nodes: str, pytestconfig: pytest.Config) -> None:
    if pytestconfig.getoption("--dpdk") and "rack" in nodes:
        pytest.skip("switches in memory are no processes")
    fault = {"kind": "starve", "nodes": nodes, "share": 0.01, "freeze": "500ms", "until": "2s"}
    result = run([TRAIN], [fault])
    assert outcomes(result) == ["ok"] * 4
    assert result["faults"][0]["nodes"] == nodes
    assert result["jobs"][0]["steps"][-1]["start_s"] > 1.5, "the fault did not strike"


def test_a_dead_switch_is_blamed_as_a_whole(run):
    result = run([TRAIN | {"steps": 6}], [{"kind": "kill", "node": "spine1", "at": "100ms"}])
    assert "spine1" in result["blamed"]


def test_files_outlive_power_cuts_at_both_ends(run):
    result = run([FILES | {"hosts": "0,2"}], [
        {"kind": "kill", "node": "host0", "at": "200ms", "until": "400ms", "application": True},
        {"kind": "kill", "node": "host2", "at": "600ms", "until": "800ms", "application": True}])
    assert result["resent_acked_bytes"] == 0


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_receiver_that_lost_its_disk_is_sent_the_bytes_again_and_the_meter_shows_it(run, disk):
    job = FILES | {"hosts": "0,2", "count": 1, "zipf": 100, "min_size": "20MB", "size": "20MB"}
    result = run([job], [{"kind": "kill", "node": "host0", "at": "2500ms", "until": "2600ms",
                          "disk": disk}])
    assert result["resent_acked_bytes"] > 0


def test_a_power_cut_fails_a_sum_explicitly_and_names_the_host(run):
    result = run([TRAIN | {"timeout": "5s"}],
                 [{"kind": "kill", "node": "host3", "at": "100ms", "until": "300ms",
                   "application": True}], status=1)
    assert outcomes(result) == ["failed", "skipped", "skipped", "skipped"]
    assert "host3" in result["jobs"][0]["steps"][0]["error"]


def test_a_host_that_is_cut_off_fails_its_job_and_no_other(run):
    result = run([TRAIN | {"hosts": "0,3", "timeout": "2s"}, TRAIN | {"name": "b", "hosts": "1,2"}],
                 [{"kind": "down", "link": "host3-leaf1"}], status=1)
    assert outcomes(result, 0)[0] == "failed" and set(outcomes(result, 1)) == {"ok"}


def test_an_absent_host_is_refused_until_it_has_joined(run):
    result = run([TRAIN, TRAIN | {"name": "later", "start": "4s", "steps": 1}],
                 [{"kind": "absent", "node": "host2", "until": "1s"}], status=1)
    assert outcomes(result, 0)[0] == "refused" and outcomes(result, 1) == ["ok"]
    assert "host2" in result["jobs"][0]["steps"][0]["error"]


def test_bad_input_is_named_before_anything_starts(program, tmp_path):
    def complaint(*arguments):
        done = subprocess.run([program, "run", *arguments], capture_output=True, text=True)
        assert done.returncode == 2 and "starting" not in done.stderr
        return done.stderr

    good = write_scenario(tmp_path, [TRAIN])
    assert "ecmp" in complaint(good, "--policy", "luck")
    assert "cannot write" in complaint(good, "--json", tmp_path / "no/such/folder.json")
    assert "cannot read" in complaint(tmp_path / "nothing.toml")
    bad = write_scenario(tmp_path, [TRAIN | {"hosts": "0-7"}])
    assert f"{bad}:14: hosts: there is no host7; use hosts 0 to 3" in complaint(bad)


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_nothing_outlives_a_run_that_is_cut_short(program, tmp_path, ending):
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    scenario = write_scenario(tmp_path, [TRAIN | {"steps": 1000}])
    environment = os.environ | {"TMPDIR": str(scratch)}
    with subprocess.Popen([program, "run", scenario], stderr=subprocess.PIPE, text=True,
                          env=environment) as process:
        assert any("step 1" in line for line in process.stderr)
        children = [pid for path in Path(f"/proc/{process.pid}/task").glob("*/children")
                    for pid in path.read_text().split()]
        process.send_signal(ending)
        assert process.wait(PATIENCE) != 0
    assert len(children) == 9 + 4
    wait_for(lambda: not any(map(is_alive, children)), "the nodes and ranks to end")
    if ending == signal.SIGKILL:
        write_scenario(tmp_path, [TRAIN | {"steps": 1}])
        subprocess.run([program, "run", scenario], env=environment, check=True, timeout=PATIENCE)
    assert not list(scratch.iterdir())


def test_the_demo_on_two_cores(program):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    done = subprocess.run(["taskset", "-c", cores, program, "demo"], capture_output=True,
                          text=True, timeout=2 * PATIENCE)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "ECMP" in done.stdout and "found in" in done.stdout


def test_an_overload_that_is_known_to_be_there_is_measured(run):
    """The switch processes hold packets and replay them late, which must not hide one."""
    flood = {"kind": "background", "link": "leaf0>spine0", "share": 0.9, "at": "50ms", "until": "80ms"}
    result = run([TRAIN | {"size": "16MiB", "steps": 1}], [flood] * 4, link_rate="600Mbps")
    assert result["overload_ms"] >= 25
    assert result["peak_load_2ms"] >= 3
