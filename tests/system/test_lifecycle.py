"""Starting and stopping fabrics: up, down, init and start."""
import os
import random
import signal
import socket
import tomllib
from pathlib import Path

import pytest

from fabrics import Fabric, wait_for


def processes_of(fabric):
    found = []
    for entry in Path("/proc").glob("[0-9]*"):
        try:
            if str(fabric.directory) in (entry / "cmdline").read_text().split("\0"):
                found.append(int(entry.name))
        except (OSError, UnicodeDecodeError):
            continue
    return found


def check_all_reduce(fabric):
    fabric.run("bench", "allreduce", "-b", "64KiB", "-e", "64KiB", "-n", "2")


def loopback_address():
    return "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))


@pytest.fixture
def unstarted(program, tmp_path):
    fabric = Fabric(program, tmp_path / "fabric")
    yield fabric
    fabric.run("down", status=None)
    fabric.close()


def test_up_returns_with_a_working_fabric_and_down_leaves_nothing(unstarted):
    unstarted.run("up", "--hosts-per-leaf", 2, "--spines", 2)
    assert len(processes_of(unstarted)) == 4 + 4 + 1 + 1
    check_all_reduce(unstarted)
    assert "already running" in unstarted.run("up", status=1).stderr
    unstarted.run("down")
    wait_for(lambda: not processes_of(unstarted), "the nodes to end")
    assert not unstarted.socket(0).exists()

    key = (unstarted.directory / "key").read_text()
    unstarted.run("up")
    assert (unstarted.directory / "key").read_text() == key
    check_all_reduce(unstarted)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_no_node_outlives_its_launcher_even_a_paused_one(fabric, ending):
    os.kill(fabric.pid("leaf0"), signal.SIGSTOP)
    fabric.launcher.send_signal(ending)
    wait_for(lambda: not processes_of(fabric), "the nodes to end")


def test_two_fabrics_run_side_by_side(make_fabric):
    for fabric in [make_fabric(), make_fabric()]:
        check_all_reduce(fabric)


@pytest.mark.sanitized
def test_a_node_that_crashes_is_started_again(fabric):
    first = fabric.pid("leaf1")
    os.kill(first, signal.SIGKILL)
    wait_for(lambda: fabric.pid("leaf1") not in (None, first), "leaf1 to come back")
    check_all_reduce(fabric)


@pytest.mark.parametrize("options", [["--mtu", 1500], ["--mtu", 1500, "--no-offload"],
                                     ["--no-bundling"], ["--unshaped"]], ids=str)
def test_every_way_of_carrying_packets(make_fabric, options):
    check_all_reduce(make_fabric(*options))


def test_a_port_in_use_is_named(unstarted):
    address = loopback_address()
    unstarted.run("init", address)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as squatter:
        squatter.bind((address, 17005))
        for command in ("start", "up"):
            assert f"{address}:17005 is in use" in unstarted.run(command, status=1).stderr
    assert not processes_of(unstarted)


def test_a_payload_beyond_the_mtu_is_refused_with_the_mend(unstarted):
    unstarted.run("init", loopback_address(), "--mtu", 1500, "--payload", "4096B")
    assert 'payload = "1360B"' in unstarted.run("start", status=2).stderr


def test_machines_may_start_in_any_order(unstarted):
    unstarted.run("init", *(loopback_address() for _ in range(3)), "--hosts-per-leaf", 2)
    machines = tomllib.loads((unstarted.directory / "cluster.toml").read_text())["machine"]
    assert "controller" in machines[2]["nodes"]
    assert "--machine" in unstarted.run("start", status=2).stderr

    launchers = []
    for machine in range(3):
        launchers.append(unstarted.start("start", "--machine", machine))
        assert "nodes" in launchers[-1].stderr.readline()
    for launcher in launchers[:2]:
        assert "are up" in launcher.stderr.readline()
    unstarted.run("down")
    assert [launcher.wait() for launcher in launchers] == [0, 0, 0]
