"""The controller, its files and most hosts are restored from a backup, while the one host with a later cabling is paused."""
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from fabrics import wait_for
from halls import Hall, start, stop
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
