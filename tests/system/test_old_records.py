"""What a controller believes of records and files from other times: backups, earlier cablings, earlier fabrics."""
import contextlib
import os
import re
import shutil
import signal

import pytest

from fabrics import wait_for
from halls import SMALL_ROOM, Hall, loopback, split_off_switches, start, stop, without
from operating import status_of, wait_for_status

HOSTS = {"gpu-a": "leaf-a:swp1", "gpu-old": "leaf-a:swp2", "gpu-b": "leaf-b:swp1"}


def cables(hosts, spines="xyz"):
    return ([f"{port} {name}:eth1" for name, port in hosts.items()]
            + [f"leaf-{leaf}:to-{spine} spine-{spine}:to-{leaf}" for spine in spines for leaf in "ab"])


def replaced(hosts, old, new):
    return {new if name == old else name: port for name, port in hosts.items()}


@pytest.fixture
def hall(program, tmp_path):
    with contextlib.closing(Hall(program, tmp_path / "fabric")) as made:
        yield made


def wait_in_sync(hall, count):
    wait_for_status(hall, lambda status: status.get("controller", {}).get("hosts_in_sync") == count, f"{count} hosts")


def bring_up(hall, *hosts):
    hall.run("init", "--cabling", hall.write_plan(cables(HOSTS)), *SMALL_ROOM, "--port", 17000, loopback())
    split_off_switches(hall)
    hall.start("start", "--machine", 0, stderr=None)
    nodes = {name: start(hall, "weftd", name) for name in hosts} | {"controller": start(hall, "weft-controller")}
    wait_in_sync(hall, len(hosts))
    return nodes


def replace_old_host(hall, nodes):
    stop(nodes["gpu-old"])
    number = hall.numbers("gpu-old")
    hall.update(cables(replaced(HOSTS, "gpu-old", "gpu-new")), {"gpu-new": f"number={number[0]}"})
    assert hall.numbers("gpu-new") == number


def problems_with(hall, host):
    return [problem["kind"] for problem in status_of(hall)["problems"] if problem["subject"] == host]


def test_a_drain_outlives_a_backup_from_before_its_holders_joined(hall, tmp_path):
    nodes = bring_up(hall, "gpu-a")
    restored = ["controller", "gpu-a"]
    wait_for(lambda: any(hall.directory.glob("gpu-a/state/path-set*")), "the host's copy")
    for name in restored:
        nodes[name].send_signal(signal.SIGSTOP)
        shutil.copytree(hall.directory / name / "state", tmp_path / name)
        nodes[name].send_signal(signal.SIGCONT)
    late = start(hall, "weftd", "gpu-b")
    wait_in_sync(hall, 2)
    hall.run("drain", "spine-x", "--timeout", "100s")

    late.send_signal(signal.SIGSTOP)
    for name in restored:
        stop(nodes[name])
        shutil.rmtree(hall.directory / name / "state")
        shutil.copytree(tmp_path / name, hall.directory / name / "state")
    start(hall, "weftd", "gpu-a")
    start(hall, "weft-controller")
    wait_in_sync(hall, 1)
    hall.run("drain", "spine-y", "--timeout", "1s", status=None)
    late.send_signal(signal.SIGCONT)
    wait_in_sync(hall, 2)
    assert status_of(hall)["drains"] == ["spine-x", "spine-y"]


def test_an_old_copy_makes_no_member_of_a_numbers_next_host(hall):
    nodes = bring_up(hall, *HOSTS)
    replace_old_host(hall, nodes)
    nodes["gpu-b"].send_signal(signal.SIGSTOP)
    hall.run("cabling", "apply", "--force", "--timeout", "1s", status=1)
    stop(nodes["controller"])
    start(hall, "weft-controller")
    wait_in_sync(hall, 1)
    nodes["gpu-b"].send_signal(signal.SIGCONT)
    wait_in_sync(hall, 2)
    assert status_of(hall)["controller"]["members"] == 2
    hall.run("drain", "spine-x", "--timeout", "100s")


def test_a_daemon_with_an_old_cabling_does_not_pass_for_its_successor(hall):
    nodes = bring_up(hall, *HOSTS)
    replace_old_host(hall, nodes)
    hall.apply("--force")
    with contextlib.closing(Hall(hall.program, hall.directory.with_name("old"))) as stale:
        start(stale, "weftd", "gpu-old")
        wait_for(lambda: "mismatch" in problems_with(hall, "gpu-new"), "the mismatch")
        assert status_of(hall)["controller"]["members"] == 2


def test_a_drain_follows_its_spine_to_another_number(hall):
    hall.up("--cabling", hall.write_plan(cables(HOSTS, "xy")), *SMALL_ROOM)
    hall.run("drain", "spine-y")
    hall.update(cables(HOSTS, "xyz"), {"spine-z": "number=1", "spine-y": "number=2"})
    hall.apply()
    assert status_of(hall)["drains"] == ["spine-y"]

    hall.update(cables(HOSTS, "xwz"), {"spine-w": "number=2"})  # This may be the same switch.
    hall.apply()
    assert status_of(hall)["drains"] == ["spine-w"]
    hall.update(without(cables(HOSTS, "xwz"), "spine-w"), {"spine-z": "number=2"})
    hall.apply()
    assert status_of(hall)["drains"] == []


def test_a_new_fabric_obeys_nothing_that_the_last_left_on_its_disks(hall):
    hall.up(*SMALL_ROOM)
    plan = hall.directory.with_name("plan.dot")
    plan.write_text("".join(line for line in hall.run("cabling", "show").stdout.splitlines(True) if '"spine2"' not in line))
    hall.run("cabling", "update", plan)
    hall.apply()
    hall.run("drain", "spine0")
    hall.run("down")
    hall.up(*SMALL_ROOM)
    status = status_of(hall)
    assert (status["fabric"]["spines"], status["drains"]) == (3, [])


def test_an_operators_copy_stops_calling_the_fabric_new(hall):
    """A controller that is set up again from it would confirm orders without the hosts that are silent."""
    bring_up(hall, "gpu-a")
    with contextlib.closing(Hall(hall.program, hall.directory.with_name("old"))) as original:
        (original.directory / "new-fabric").touch(0o600)
        status_of(original)
        assert not (original.directory / "new-fabric").exists()


def test_an_update_that_is_not_applied_stops_no_restart(hall):
    hall.up("--cabling", hall.write_plan(cables(HOSTS)), *SMALL_ROOM)
    log = hall.directory / "gpu-old" / "log"
    hall.update(cables(replaced(HOSTS, "gpu-old", "gpu-new") | {"gpu-more": "leaf-b:swp2"}))
    os.kill(int(re.findall(r"event=started pid=(\d+)", log.read_text())[-1]), signal.SIGKILL)
    wait_for(lambda: log.read_text().count("event=started") == 2, "its restart")
    wait_for(lambda: "saved on gpu-old" in hall.run("send", log.parent.with_name("cluster.toml"), "--from", "gpu-a", "--to", "gpu-old",
                                                    status=None).stdout, "a file for it")
    hall.run("down")
    hall.up()
    hall.apply("--force")
    wait_in_sync(hall, 4)


def test_a_host_restarts_as_its_successor_once_that_is_applied(hall):
    hall.up("--cabling", hall.write_plan(cables(HOSTS)), *SMALL_ROOM)
    process = int(re.findall(r"event=started pid=(\d+)", (hall.directory / "gpu-old" / "log").read_text())[-1])
    hall.update(cables(replaced(HOSTS, "gpu-old", "gpu-new")), {"gpu-new": f"number={hall.numbers('gpu-old')[0]}"})
    hall.apply("--force")
    hall.run("send", hall.directory / "cluster.toml", "--from", "gpu-a", "--to", "gpu-b", "--timeout", "100s")
    os.kill(process, signal.SIGKILL)
    wait_in_sync(hall, 3)


def test_an_apply_leaves_the_members_in_no_lasting_doubt(hall):
    """While they are in doubt, an order waits even for hosts that have never run."""
    nodes = bring_up(hall, "gpu-a", "gpu-b")
    hall.run("drain", "spine-x", "--timeout", "100s")
    nodes["gpu-b"].send_signal(signal.SIGSTOP)
    for name in "controller", "gpu-a":
        stop(nodes[name])
        shutil.rmtree(hall.directory / name / "state")
    start(hall, "weftd", "gpu-a")
    start(hall, "weft-controller")
    wait_in_sync(hall, 1)
    hall.update(cables(HOSTS | {"gpu-more": "leaf-b:swp2"}))
    assert "is saved" in hall.run("cabling", "apply", "--force", "--timeout", "0s", status=1).stdout
    nodes["gpu-b"].send_signal(signal.SIGCONT)
    wait_in_sync(hall, 2)
    hall.run("drain", "spine-y", "--timeout", "100s")


def test_a_machine_may_run_under_its_new_name_before_that_is_applied(hall):
    replace_old_host(hall, bring_up(hall, *HOSTS))
    start(hall, "weftd", "gpu-new")
    wait_for(lambda: "mismatch" in problems_with(hall, "gpu-old"), "the new daemon's answer")
    hall.apply()


def test_a_first_plan_that_is_not_applied_renames_nothing(fabric, tmp_path):
    plan = fabric.run("cabling", "show").stdout.replace('"spine1"', '"spine2"').replace('"spine0"', '"spine1"')
    (tmp_path / "plan.dot").write_text(plan)
    fabric.run("fault", "kill", "controller")
    wait_for(lambda: fabric.pid("controller") is None, "its port")
    fabric.run("cabling", "update", tmp_path / "plan.dot")
    start(fabric, "weft-controller")
    wait_in_sync(fabric, 4)
    fabric.run("drain", "spine1", "--timeout", "100s")
    [drained] = [path for path in fabric.json("trace", "host0", "host2")["paths"] if path["state"] == "drained"]
    assert ":2001:" in drained["address"]


@pytest.mark.parametrize("line, complaint", [
    ('"gpu-b" formerly="gpu-c"', "gives formerly to the graph"), ('"spine-x" [formerly="spine-w"]', "only a host"),
    ('"leaf-a":"swp9" "spine-x":"swp9"', "need -- between"), ('"gpu-a" [mgmt_ip="localhost"]', "loopback")])
def test_a_line_of_a_plan_that_would_be_misread_is_refused(hall, line, complaint):
    plan = hall.write_plan(cables(HOSTS), {"gpu-b": 'mgmt_ip="10.0.0.2"', "gpu-old": 'mgmt_ip="10.0.0.3"'})
    plan.write_text(plan.read_text().replace("}", line + "\n}"))
    assert complaint in hall.run("init", "--switches", "external", "--link-rate", "1Gbps", "--cabling", plan, "10.0.0.9", status=2).stderr
