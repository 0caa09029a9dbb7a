"""`weft run --fabric` and `weft fault`, on a fabric whose machines were started one by one."""
import json
import os
import random
import shutil
import socket
import time
import tomllib
from pathlib import Path

import pytest

from fabrics import PATIENCE, Fabric, place_nodes, wait_for
from scenarios import FILES, TRAIN, outcomes, run_scenario, write_scenario

MACHINES = 3


@pytest.fixture
def planned(program, tmp_path):
    """A fabric for three machines, which are loopback addresses. None has been started."""
    fabric = Fabric(program, tmp_path / "fabric")
    network = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
    fabric.run("init", "--scenario", write_scenario(tmp_path, [TRAIN]),
               *(f"{network}.{machine + 1}" for machine in range(MACHINES)))
    yield fabric
    fabric.close()


def start_all(fabric):
    return [fabric.start("start", "--machine", machine) for machine in reversed(range(MACHINES))]


@pytest.fixture
def running(planned):
    planned.launchers = start_all(planned)
    for launcher in planned.launchers:
        assert any("are up" in line for line in launcher.stderr)
    return planned


def run_on(fabric, *jobs, faults=(), status=0):
    scenario = write_scenario(fabric.directory.parent, jobs, faults)
    return run_scenario(fabric.program, scenario, "--fabric", fabric.directory, status=status)


def start_run(fabric, *jobs, faults=()):
    scenario = write_scenario(fabric.directory.parent, jobs, faults)
    return fabric.start("run", scenario, "--fabric", fabric.directory, "--json",
                        scenario.with_suffix(".json"))


def test_a_run_takes_the_payload_that_init_found_for_a_small_mtu(planned, tmp_path):
    machines = tomllib.loads((planned.directory / "cluster.toml").read_text())["machine"]
    planned.run("init", "--force", "--mtu", 1500, "--scenario", write_scenario(tmp_path, [TRAIN]),
                *(machine["address"] for machine in machines))
    start_all(planned)
    assert run_on(planned, TRAIN)["fabric"]["payload"] == "1360B"


def test_a_run_waits_for_its_machines_and_gathers_one_result(planned, tmp_path):
    run = start_run(planned, TRAIN, FILES, faults=[
        {"kind": "blackhole", "link": "leaf0>spine1", "at": "100ms"},
        {"kind": "kill", "node": "host2", "at": "300ms", "until": "500ms"}])
    assert "connecting" in run.stderr.readline()
    start_all(planned)
    assert run.wait(PATIENCE) == 0, run.stderr.read()
    result = json.loads((tmp_path / "scenario.json").read_text())
    assert "leaf0>spine1" in result["blamed"]
    assert len(result["machines"]) == MACHINES
    account = result["jobs"][0]["account"]
    assert account["calls"] == TRAIN["steps"]
    assert account["median"]["hosts_heard"] == account["median"]["hosts"]
    for machine in result["machines"]:
        assert abs(machine["clock_offset_s"]) <= machine["clock_error_s"]  # They share one clock.
        assert machine["node_cpu_s"] > 0 and machine["stolen_cpu_s"] >= 0

    assert "no faults" in planned.run("fault", "list").stdout
    assert not list(planned.directory.glob("host*/**/run-*"))
    assert run_on(planned, TRAIN)["faults"] == []


def test_a_wrong_byte_is_caught(running):
    job = FILES | {"hosts": "0-2", "count": 8, "zipf": 100, "min_size": "100KB", "size": "100KB"}
    run = start_run(running, job, faults=[{"kind": "pause", "node": "host2"}])
    # The step cannot end, and so is not checked, until host2 has sent its files too.
    arrived = wait_for(lambda: list(running.directory.glob("host0/state/received/run-*/*/*")))
    contents = bytearray(arrived[0].read_bytes())
    contents[-1] ^= 1
    arrived[0].write_bytes(contents)
    running.run("fault", "heal", "host2")
    assert run.wait(PATIENCE) == 3, run.communicate()


def test_a_run_fails_when_a_machine_with_hosts_is_lost_and_keeps_out_a_second(running):
    run = start_run(running, TRAIN | {"steps": 1000})
    assert any("step 1" in line for line in run.stderr)
    assert "another run" in start_run(running, TRAIN).communicate(timeout=PATIENCE)[1]
    running.launchers[1].kill()
    assert run.wait(PATIENCE) == 1
    errors = run.stderr.read()
    assert "lost machine 1" in errors and "carrying on" not in errors


def test_a_run_carries_on_when_a_spines_machine_is_lost(planned, tmp_path):
    machines = tomllib.loads((planned.directory / "cluster.toml").read_text())["machine"]
    place_nodes(planned.directory, zip([machine["address"] for machine in machines],
                                       ["controller spine0 leaf0 host0-1", "leaf1 host2-3", "spine1"]))
    spines_launcher = start_all(planned)[0]
    run = start_run(planned, TRAIN | {"steps": 12})
    assert any("step 1" in line for line in run.stderr)
    spines_launcher.kill()
    assert run.wait(PATIENCE) == 0, run.stderr.read()
    assert "carrying on without it" in run.stderr.read()
    result = json.loads((tmp_path / "scenario.json").read_text())
    assert outcomes(result) == ["ok"] * 12
    assert [machine["lost"] for machine in result["machines"]] == [False, False, True]
    assert result["blamed"] and all("spine1" in blamed for blamed in result["blamed"])


def test_a_scenario_must_fit_the_fabric(planned, tmp_path):
    scenario = write_scenario(tmp_path, [TRAIN], link_rate="1Gbps")
    errors = planned.run("run", scenario, "--fabric", planned.directory, status=2).stderr
    assert "1Gbps" in errors and "50Mbps" in errors


def test_faults_are_injected_listed_and_healed(running):
    def all_reduce(status=0):
        return running.run("bench", "allreduce", "-b", "1MiB", "-e", "1MiB", "-n", 2, status=status)

    running.run("fault", "duplicate", "leaf0-spine1", "--share", 0.5)
    running.run("fault", "kill", "host3", "--disk", "empty")
    assert "host3" in all_reduce(status=1).stderr
    running.run("fault", "heal", "host3")
    wait_for(lambda: all_reduce(status=None).returncode == 0, "host3 to come back")

    [listed] = running.run("fault").stdout.splitlines()[1:]
    *words, packets_hit = listed.split()
    assert words == ["0", "duplicate", "leaf0-spine1", "active"] and int(packets_hit) > 0
    running.run("fault", "heal")
    running.run("fault", "pause", "spine0", "--for", "100ms")
    wait_for(lambda: "no faults" in running.run("fault", "list").stdout, "the pause to end")
    all_reduce()


def test_a_rack_is_starved_on_every_machine_until_it_is_healed(planned: Fabric) -> None:
    placed = ["leaf0 host0 host1 host2", "leaf1 spine0 spine1", "host3 controller"]
    machines = tomllib.loads((planned.directory / "cluster.toml").read_text())["machine"]
    place_nodes(planned.directory, zip((machine["address"] for machine in machines), placed))
    launchers = start_all(planned)[::-1]
    for launcher in launchers:
        assert any("are up" in line for line in launcher.stderr)
    pids = {node: planned.pid(node, launcher) for nodes, launcher in zip(placed, launchers) for node in nodes.split()}

    def frozen() -> set[str]:
        return {node for node, pid in pids.items() if "(stopped)" in Path(f"/proc/{pid}/status").read_text()}

    assert "rack0-1" in planned.run("fault", "starve", "rack2", "--share", 0.5, "--freeze", "1s", status=2).stderr
    planned.run("fault", "starve", "rack1", "--share", 0.5, "--freeze", "1s")
    for _ in range(2):
        wait_for(lambda: frozen() == {"leaf1", "host2", "host3"}, "the rack to freeze")
        wait_for(lambda: not frozen(), "the rack to run")
    planned.run("fault", "starve", "host2,spine0", "--share", 0.001, "--freeze", "3600s")
    planned.run("fault", "heal", "rack1")
    wait_for(lambda: frozen() == {"host2", "spine0"}, "the other fault to remain")
    planned.run("fault", "heal")
    wait_for(lambda: not frozen(), "all to run")
    planned.run("bench", "allreduce", "-b", "1MiB", "-e", "1MiB", "-n", 2)


def test_faults_that_spare_some_packets_are_injected_by_hand(running):
    for words in (["loss", "leaf0>spine0", "--share", 0.005, "--by-size"],
                  ["loss", "leaf0>spine1", "--share", 0.005, "--burst", "1ms"],
                  ["blackhole", "leaf1>spine0", "--over", "9000B"],
                  ["background", "leaf1>spine1", "--share", 0.5]):
        running.run("fault", *words)
    running.run("bench", "allreduce", "-b", "1MiB", "-e", "1MiB", "-n", 2)
    hits = {row.split()[1]: int(row.split()[-1])
            for row in running.run("fault").stdout.splitlines()[1:]}
    assert hits["blackhole"] == 0 and hits["background"] > 0
    running.run("fault", "heal")


def test_faults_can_be_injected_by_many_commands_at_once(running):
    commands = [running.start("fault", "duplicate", "leaf0-spine1", "--share", 0.01) for _ in range(12)]
    answers = [command.communicate() for command in commands]
    assert [command.returncode for command in commands] == [0] * 12, answers
    listed = [row.split()[0] for row in running.run("fault").stdout.splitlines()[1:]]
    assert sorted(output.split()[1] for output, _ in answers) == sorted(f"{id}:" for id in listed)


def test_a_bad_fault_is_explained(planned):
    for words, mend in [(["melt", "leaf0-spine0"], "blackhole"), (["down", "leaf9-spine0"], "leaf1"),
                        (["loss", "leaf0-spine0"], "share"), (["kill", "controller3"], "another"),
                        (["down", "leaf0-spine0", "--for", "soon"], "ms")]:
        assert mend in planned.run("fault", *words, status=2).stderr
    assert "weft up" in planned.run("fault", "down", "leaf0-spine0", status=1).stderr


def test_only_the_token_opens_a_machine_agent(running, tmp_path):
    forged = tmp_path / "forged"
    forged.mkdir()
    for name in ("cluster.toml", "key", "token"):
        shutil.copy2(running.directory / name, forged)
    (forged / "token").write_text("ab" * 32)
    assert "token" in running.run("fault", "kill", "host0", "--fabric", forged, status=1).stderr

    machine = tomllib.loads((forged / "cluster.toml").read_text())["machine"][0]
    strangers = [socket.create_connection((machine["address"], machine["port"])) for _ in range(80)]
    strangers[-1].sendall(random.randbytes(1000))
    assert "no faults" in running.run("fault", "list").stdout
    assert set(outcomes(run_on(running, TRAIN))) == {"ok"}
    for stranger in strangers:
        stranger.close()


def test_a_disk_is_emptied_whole_while_a_consumer_removes_its_files(fabric: Fabric) -> None:
    received, before = fabric.directory / "host0/state/received", fabric.pid("host0")
    received.mkdir(exist_ok=True)
    for number in range(20_000):
        (received / str(number)).touch()
    files, deadline = [received / name for name in os.listdir(received)], time.monotonic() + PATIENCE
    fabric.run("fault", "kill", "host0", "--disk", "empty", "--after", "200ms", "--for", "20ms")
    while files[0].exists():
        assert time.monotonic() < deadline
    for each in files[::10]:
        each.unlink(missing_ok=True)
    wait_for(lambda: fabric.pid("host0") not in (None, before), "a new daemon")
    assert not any(each.exists() for each in files)


def test_an_old_disk_is_kept_while_a_consumer_removes_its_files(fabric: Fabric) -> None:
    received, copies = (fabric.directory / "host0" / disk / "received" for disk in ("state", "old-state"))
    received.mkdir(exist_ok=True)
    for number in range(2_000):
        (received / str(number)).touch()
    names, before, deadline = os.listdir(received), fabric.pid("host0"), time.monotonic() + PATIENCE
    fault = fabric.start("fault", "kill", "host0", "--disk", "old", "--after", "200ms", "--for", "20ms")
    while not (copies / names[0]).exists():
        assert time.monotonic() < deadline
    for name in names[::-10]:
        (received / name).unlink(missing_ok=True)
    assert fault.wait(PATIENCE) == 0
    wait_for(lambda: fabric.pid("host0") not in (None, before), "a new daemon")
    assert set(os.listdir(received)) >= set(names) - set(names[::-10])
