"""The controller, its files and most hosts are restored from a backup, while one host holds a later cabling."""
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from fabrics import place_nodes, wait_for
from halls import Hall, loopback, start, stop
from operating import status_of
from test_old_records import HOSTS, bring_up, cables, hall, problems_with, wait_in_sync  # `hall` is a fixture.


@pytest.fixture
def paused(hall: Hall, tmp_path: Path) -> subprocess.Popen:
    """It alone knows of gpu-x, and cabling.toml now adds gpu-y."""
    nodes = bring_up(hall, *HOSTS)
    restored = ["controller", "gpu-a", "gpu-old"]
    wait_for(lambda: all(any(hall.directory.glob(f"{name}/state/path-set*")) for name in HOSTS), "the hosts' copies")
    for name in restored:
        nodes[name].send_signal(signal.SIGSTOP)
        shutil.copytree(hall.directory / name / "state", tmp_path / name)
        nodes[name].send_signal(signal.SIGCONT)
    shutil.copy(hall.directory / "cabling.toml", tmp_path)
    hall.update(cables(HOSTS | {"gpu-x": "leaf-b:swp2"}))
    hall.apply()

    nodes["gpu-b"].send_signal(signal.SIGSTOP)
    for name in restored:
        stop(nodes[name])
        shutil.rmtree(hall.directory / name / "state")
        shutil.copytree(tmp_path / name, hall.directory / name / "state")
    shutil.copy(tmp_path / "cabling.toml", hall.directory)
    for name in restored:
        start(hall, "weft-controller" if name == "controller" else "weftd", name)
    wait_in_sync(hall, 2)
    hall.update(cables(HOSTS | {"gpu-y": "leaf-b:swp3"}))
    return nodes["gpu-b"]


def test_an_apply_that_fails_changes_nothing(hall: Hall, paused: subprocess.Popen) -> None:
    refusal = hall.run("cabling", "apply", "--timeout", "0s", status=1)
    assert status_of(hall)["fabric"]["cabling_version"] == 1
    assert "such as gpu-b" in refusal.stderr
    paused.send_signal(signal.SIGCONT)
    assert "does not follow" in hall.apply(status=1).stderr
    wait_for(lambda: problems_with(hall, "gpu-x"), "the confirmed cabling's host")


def test_a_cabling_that_is_displaced_on_request_can_be_put_back(hall: Hall, paused: subprocess.Popen) -> None:
    hall.run("cabling", "apply", "--ignore-silent", "--timeout", "0s", status=4)
    paused.send_signal(signal.SIGCONT)
    wait_in_sync(hall, 3)
    [kept] = hall.directory.glob("controller/state/displaced-cabling-2-*.dot")
    assert str(kept) in str(status_of(hall)["problems"])
    assert '"leaf-a":"swp2"' in kept.read_text()
    assert "add gpu-x" in hall.run("cabling", "update", kept).stdout
    hall.apply("--ignore-silent")
    assert not problems_with(hall, "cabling")


def test_no_cabling_is_saved_that_a_silent_member_could_not_confirm(hall: Hall) -> None:
    silent = bring_up(hall, *HOSTS)["gpu-b"]
    silent.send_signal(signal.SIGSTOP)
    hall.update(cables(HOSTS, "xy"))
    hall.run("cabling", "apply", "--timeout", "0s", status=1)
    assert status_of(hall)["fabric"]["cabling_version"] == 1
    waiting = hall.start("cabling", "apply", "--timeout", "100s")
    silent.send_signal(signal.SIGCONT)
    assert waiting.wait() == 0


@pytest.fixture(params=["at its listed address", "at another address"])
def added(request: pytest.FixtureRequest, hall: Hall, tmp_path: Path) -> subprocess.Popen:
    """gpu-x, paused. It was added after the backup, from which all else is restored. cabling.toml now gives its number to gpu-y."""
    nodes = bring_up(hall, *HOSTS)
    wait_for(lambda: all(any(hall.directory.glob(f"{name}/state/path-set*")) for name in HOSTS), "the hosts' copies")
    for name, node in nodes.items():
        node.send_signal(signal.SIGSTOP)
        shutil.copytree(hall.directory / name / "state", tmp_path / name)
        node.send_signal(signal.SIGCONT)
    shutil.copy(hall.directory / "cabling.toml", tmp_path)
    hall.update(cables(HOSTS | {"gpu-x": "leaf-b:swp2"}), {"gpu-x": "number=4"})
    hall.apply()
    added = start(hall, "weftd", "gpu-x")
    wait_in_sync(hall, 4)
    hall.run("drain", "spine-x", "--timeout", "100s")

    added.send_signal(signal.SIGSTOP)
    for name, node in nodes.items():
        stop(node)
        shutil.rmtree(hall.directory / name / "state")
        shutil.copytree(tmp_path / name, hall.directory / name / "state")
    shutil.copy(tmp_path / "cabling.toml", hall.directory)
    if request.param == "at another address":
        switches, others = re.findall(r'address = "(.*)"', (hall.directory / "cluster.toml").read_text())
        place_nodes(hall.directory, [(switches, "leaf0-3 spine0-2"), (others, "controller host0-3"), (loopback(), "host4-11")])
    for name in nodes:
        start(hall, "weft-controller" if name == "controller" else "weftd", name)
    wait_in_sync(hall, 3)
    hall.update(cables(HOSTS | {"gpu-y": "leaf-b:swp3"}), {"gpu-y": "number=4"})
    return added


@pytest.mark.parametrize("options", [[], ["--ignore-silent"]], ids=["plain", "ignoring silent hosts"])
def test_a_running_host_that_the_backup_lacks_keeps_its_cabling(hall: Hall, added: subprocess.Popen, options: list[str]) -> None:
    added.send_signal(signal.SIGCONT)
    assert "does not follow" in hall.apply(*options, status=1).stderr
    wait_for(lambda: status_of(hall)["drains"] == ["spine-x"], "the drain that only it held")
    assert status_of(hall)["fabric"]["cabling_version"] == 2
    assert not problems_with(hall, "gpu-y")


def test_one_that_wakes_after_an_apply_is_reported_and_its_cabling_is_kept(hall: Hall, added: subprocess.Popen) -> None:
    hall.apply()
    added.send_signal(signal.SIGCONT)
    wait_for(lambda: problems_with(hall, "cabling"), "the report")
    [kept] = hall.directory.glob("controller/state/displaced-cabling-2-*.dot")
    assert str(kept) in str(status_of(hall)["problems"])
    assert status_of(hall)["drains"] == ["spine-x"]
    assert "add gpu-x" in hall.run("cabling", "update", kept).stdout
