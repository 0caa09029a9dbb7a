"""A confirmed key or cabling is not undone by an operator's old copy, nor by a power cut."""
import contextlib
import json
import shutil
import socket
import subprocess
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from fabrics import PATIENCE, Fabric, wait_for
from halls import SMALL_ROOM, Hall, without
from operating import page_of, path_states, status_of, wait_for_status
from test_keys_and_upgrades import NODES, Machines

CABLES = ["leaf-a:swp1 gpu-a:eth1", "leaf-b:swp1 gpu-b:eth1",
          "leaf-a:swp31 spine-x:swp1", "leaf-a:swp32 spine-y:swp1",
          "leaf-b:swp31 spine-x:swp2", "leaf-b:swp32 spine-y:swp2"]


def copy_for_operator(fabric, kind=Fabric):
    other = kind(fabric.program, fabric.directory.with_name("other"))
    other.directory.mkdir(0o700)
    for path in fabric.directory.iterdir():
        if path.is_file():
            shutil.copy2(path, other.directory)
    return other


@pytest.mark.parametrize("options", [[], ["--ignore-silent"]], ids=["plain", "ignore_silent"])
def test_a_copy_that_missed_a_rotation_is_not_copied_anywhere(fabric, tmp_path, options):
    other = copy_for_operator(fabric)
    fabric.run("key", "rotate", "--timeout", "100s")
    refusal = other.run("key", "rotate", "--timeout", "0s", "--copy-with", f"touch {tmp_path}/copied",
                        *options, status=1)
    assert not (tmp_path / "copied").exists()
    assert "out of date" in refusal.stderr


def test_no_rotation_overtakes_one_whose_copying_is_slow(fabric, tmp_path):
    """The slow one would then put the retired key back."""
    slow = copy_for_operator(fabric)
    begun, resume = tmp_path / "begun", tmp_path / "resume"
    copy = (f"touch {begun}; until [ -e {resume} ]; do sleep 0.1; done; "
            f"cp -p {slow.directory}/key {tmp_path}/next; mv {tmp_path}/next {fabric.directory}/key")
    rotation = slow.start("key", "rotate", "--timeout", "100s", "--copy-with", copy)
    try:
        wait_for(begun.exists, "the copying")
        refusal = fabric.run("key", "rotate", "--timeout", "100s", status=1)
    finally:
        resume.touch()
        rotation.wait(PATIENCE)
    assert "under way" in refusal.stderr and str(slow.directory) in refusal.stderr
    assert rotation.returncode == 0
    fabric.run("key", "rotate", "--timeout", "100s")


@pytest.mark.parametrize("lacking", ["controller", "token"])
def test_no_rotation_begins_without_a_turn(fabric, tmp_path, lacking):
    other = copy_for_operator(fabric)
    if lacking == "token":
        (other.directory / "token").write_text("ab" * 32)
    else:
        fabric.run("fault", "kill", "controller")
        wait_for_status(fabric, lambda status: not status["controller"]["serving"], "its death")
    refusal = other.run("key", "rotate", "--ignore-silent", "--timeout", "0s",
                        "--copy-with", f"touch {tmp_path}/copied", status=1)
    assert not (tmp_path / "copied").exists()
    assert (other.directory / "key").read_text() == (fabric.directory / "key").read_text()
    assert "Nothing was changed" in refusal.stderr


def test_running_nodes_refuse_a_key_that_they_have_retired(switches):
    machines, key = Machines(switches), switches.directory / "key"
    machines.start_all()
    retired = key.read_text()
    copy = "; ".join(f"cp -p {key} {machines.files(node)}/next; mv {machines.files(node)}/next {machines.files(node)}/key"
                     for node in NODES)
    current = json.loads(switches.run("key", "rotate", "--copy-with", copy, "--timeout", "100s", "--json").stdout)["keys"]
    for node in NODES:
        shutil.copy2(key, machines.files(node) / "next")
        (machines.files(node) / "next").write_text(retired)
        (machines.files(node) / "next").rename(machines.files(node) / "key")
    wait_for(lambda: all("a key that was retired" in machines.log(node) for node in NODES), "their refusals")
    wait_for(lambda: sorted(json.loads(switches.run("key", "--json", status=None).stdout)["holders"].get(current, []))
             == NODES, "all to show the current key")


def refusal_to_start(machines, node):
    machines.start(node)
    assert machines.processes[node].wait(PATIENCE) == 1
    return machines.log(node).splitlines()[-1]


def test_no_node_starts_with_a_retired_key(switches):
    """One host is down during the rotation, and sees only the file that it ends with."""
    machines, key = Machines(switches), switches.directory / "key"
    machines.start_all()
    retired = key.read_text()
    machines.processes["host3"].kill()
    copy = "; ".join(f"cp -p {key} {machines.files(node)}" for node in NODES)
    switches.run("key", "rotate", "--ignore-silent", "--copy-with", copy, "--timeout", "100s")
    machines.start("host3")
    wait_for(lambda: switches.run("key", status=None).returncode == 0, "all to hold the new key")
    for node in "controller", "host0", "host3":
        machines.processes[node].kill()
        machines.processes[node].wait(PATIENCE)
        shutil.rmtree(switches.directory / node / "state")
        (machines.files(node) / "key").write_text(retired)
        assert "a key that was retired" in refusal_to_start(machines, node)
        shutil.copy2(key, machines.files(node))
        machines.start(node)
    machines.wait_until_well()


def test_a_key_that_names_no_predecessor_retires_it_all_the_same(switches):
    """Release 0.2.0 draws such keys."""
    machines = Machines(switches)
    key, old, new, last_line = machines.files("host0") / "key", "0 " + "0" * 64, "1 " + "1" * 64, "switches " + "5" * 64
    key.write_text(f"{new}\n{old}\n{last_line}\n")
    machines.start("host0")
    wait_for((switches.directory / "host0" / "socket").exists, "its start")
    key.write_text(f"{new}\n{last_line}\n")
    wait_for(lambda: "keys_changed" in machines.log("host0"), "the last step")
    key.write_text(f"{old}\n{last_line}\n")
    assert "a key that was retired" in refusal_to_start(machines, "host0")


def test_no_node_starts_with_a_key_that_it_cannot_sync(switches, tmp_path, monkeypatch):
    shim = tmp_path / "failing_sync.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], check=True, text=True,
                   input="#include <errno.h>\nint fsync(int file) { errno = EIO; return -1; }")
    monkeypatch.setenv("LD_PRELOAD", str(shim))
    assert "cannot sync" in refusal_to_start(Machines(switches), "host0")


def test_a_host_whose_disk_fails_still_drops_the_old_key(switches, tmp_path, monkeypatch):
    """Its key file is on another disk."""
    shim = tmp_path / "failing_disk.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], check=True, text=True, input="""
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        #include <unistd.h>
        int fsync(int file) {
          char link[64], path[4096] = "";
          sprintf(link, "/proc/self/fd/%d", file);
          if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/host1")) return 0;
          errno = EIO;
          return -1;
        }""")
    machines, key = Machines(switches), switches.directory / "key"
    machines.start_all(but="host1")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(shim))
        machines.start("host1")
    machines.wait_for(lambda status: status["controller"]["hosts_in_sync"] == 4)
    copy = "; ".join(f"cp -p {key} {machines.files(node)}" for node in NODES)
    switches.run("key", "rotate", "--copy-with", copy, "--timeout", "100s")
    assert "retired_key_not_noted" in machines.log("host1")


@pytest.mark.parametrize("unfinished_on", [["host1"], NODES], ids=["one_host", "everywhere"])
def test_a_rotation_that_succeeds_has_a_new_key(switches, unfinished_on):
    machines, key = Machines(switches), switches.directory / "key"
    in_use, retired, for_switches = "1 " + "1" * 64, "0 " + "0" * 64, "switches " + "5" * 64
    for node in NODES:
        lines = [in_use, *[retired] * (node in unfinished_on), for_switches, ""]
        (machines.files(node) / "key").write_text("\n".join(lines))
    shutil.copy2(machines.files("controller") / "key", key)
    machines.start_all()
    copy = "; ".join(f"cp -p {key} {machines.files(node)}" for node in NODES)
    switches.run("key", "rotate", "--copy-with", copy, "--timeout", "100s")
    assert in_use not in key.read_text()


def test_a_host_syncs_its_key_file_before_it_confirms_it(make_fabric, tmp_path, monkeypatch):
    shim = tmp_path / "hanging_disk.so"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("hanging_disk.c"), "-o", shim], check=True)
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(shim))
        environment.setenv("HANGING_DISK", str(tmp_path))
        fabric = make_fabric()
    (tmp_path / "synced").touch()
    (tmp_path / "syncing").touch()
    fabric.run("key", "rotate", "--timeout", "100s")
    synced = (tmp_path / "synced").read_text().splitlines()
    for path in fabric.directory / "key", fabric.directory:
        assert synced.count(f"fsync {path.resolve()}") >= 4 * 3, "each host, at each step"


@pytest.fixture
def hall(program, tmp_path):
    with contextlib.closing(Hall(program, tmp_path / "fabric")) as made:
        yield made


def test_a_stale_cabling_is_refused_however_often_it_is_updated(hall):
    hall.up("--cabling", hall.write_plan(CABLES), *SMALL_ROOM)
    other = copy_for_operator(hall, Hall)
    hall.update(without(CABLES, "spine-y"))
    hall.apply()
    applied = (hall.directory / "cabling.toml").read_text()
    for count in range(1, 3):
        other.update(CABLES + [f"leaf-a:swp{2 + more} gpu-new{more}:eth1" for more in range(count)])
        shutil.copy(other.directory / "cabling.toml", hall.directory)
        assert "applied last" in other.apply("--force", status=1).stderr
    assert set(path_states(hall, "gpu-a", "gpu-b")) == {"spine-x"}

    # A copy that is current may skip versions.
    (hall.directory / "cabling.toml").write_text(applied)
    hall.update(without(CABLES, "spine-x"))
    hall.update(CABLES)
    hall.apply()
    assert status_of(hall)["fabric"]["cabling_version"] == 4


def test_a_cabling_that_names_no_ancestor_is_refused(hall):
    """An update by release 0.2.0 drops them, and its number alone would let a stale file pass."""
    hall.up("--cabling", hall.write_plan(CABLES), *SMALL_ROOM)
    hall.update(without(CABLES, "spine-y"))
    file = hall.directory / "cabling.toml"
    bare, ancestor = file.read_text().split("# follows")
    file.write_text(bare)
    assert f"`# follows{ancestor.rstrip()}`" in hall.apply("--force", status=1).stderr
    assert status_of(hall)["fabric"]["cabling_version"] == 1


@pytest.mark.sanitized
def test_cablings_are_applied_while_the_controllers_socket_is_busy(hall):
    """Only a sanitizer can see the threads race."""
    hall.up("--cabling", hall.write_plan(CABLES), *SMALL_ROOM)
    page = urllib.parse.urlparse(page_of(hall))
    done = threading.Event()

    def send_nonsense_as_host0():
        with socket.socket(type=socket.SOCK_DGRAM) as stranger:
            while not done.wait(0.0005):
                stranger.sendto(b"\x80" + bytes(63), (page.hostname, page.port))

    controller = hall.pid("controller")
    with ThreadPoolExecutor() as pool:
        noise = pool.submit(send_nonsense_as_host0)
        try:
            for cables in [without(CABLES, "spine-y"), CABLES] * 3:
                hall.update(cables)
                hall.apply()
        finally:
            done.set()
        noise.result()
    assert hall.pid("controller") == controller
