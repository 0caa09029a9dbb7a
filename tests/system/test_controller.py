"""The fabric outlives its controller, and the controller its disk."""
import base64
import contextlib
import json
import os
import re
import select
import shutil
import signal
import socket
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest

from fabrics import PATIENCE, Fabric, wait_for
from operating import (Job, free_address, page_of, path_states, request, status_of,
                       wait_for_status)


def wait_for_leader(fabric, after_epoch, hosts=4):
    def leads(status):
        controller = status["controller"]
        return controller["epoch"] > after_epoch and controller["hosts_in_sync"] == hosts

    return wait_for_status(fabric, leads, "a new epoch on every host")


@pytest.mark.parametrize("disk", ["kept", "old", "empty", "garbage"])
def test_a_restarted_controller_keeps_drains_and_revives_no_spine(make_fabric, tmp_path, disk):
    fabric = make_fabric(spines=4)
    database = fabric.directory / "controller/state/controller.sqlite"
    fabric.run("drain", "spine0")
    shutil.copy(database, tmp_path / "old")
    fabric.run("undrain", "spine0")
    fabric.run("drain", "spine1")
    epoch = status_of(fabric)["controller"]["epoch"]

    with Job(fabric, [0, 2, 1, 3]) as job:
        fabric.run("fault", "kill", "controller")
        fabric.run("fault", "kill", "spine2")
        wait_for(lambda: path_states(fabric, "host0", "host2").get("spine2") == "failed")
        job.advance()
        if disk == "old":
            shutil.copy(tmp_path / "old", database)
        elif disk == "empty":
            shutil.rmtree(database.parent)
        elif disk == "garbage":
            database.write_bytes(b"not a database" * 500)
        fabric.run("fault", "heal", "controller")
        status = wait_for_leader(fabric, epoch)
        job.advance()

    assert status["drains"] == ["spine1"]
    assert ("failed_switch", "spine2") in [(one["kind"], one["subject"]) for one in status["problems"]]
    states = path_states(fabric, "host3", "host0")
    assert (states["spine1"], states["spine2"]) == ("drained", "failed")
    assert states["spine0"] != "drained"


@pytest.mark.parametrize("disk", [[], ["--disk", "empty"]], ids=["kept", "empty"])
def test_a_host_restarts_while_the_controller_is_down(fabric, disk):
    fabric.run("drain", "leaf0>spine1")
    with Job(fabric, [0, 2, 1, 3]) as job:
        fabric.run("fault", "kill", "controller")
        fabric.run("fault", "kill", "host0", *disk)
        fabric.run("fault", "heal", "host0")
        job.advance()
    with Job(fabric, [0, 3]) as new_job:
        new_job.advance()
    assert path_states(fabric, "host0", "host2")["spine1"] == "drained"


def test_all_but_the_controller_restart_and_only_hosts_disks_remember(fabric):
    fabric.run("drain", "leaf0>spine1")
    nodes = ["leaf0", "leaf1", "spine0", "spine1", "host0", "host1", "host2", "host3"]
    for node in ["controller", *nodes]:
        fabric.run("fault", "kill", node)
    for node in nodes:
        fabric.run("fault", "heal", node)
    wait_for(lambda: all(path_states(fabric, f"host{host}", "host0") for host in range(1, 4)))
    wait_for(lambda: path_states(fabric, "host0", "host2").get("spine1") == "drained")
    with Job(fabric, [0, 2, 1, 3]) as job:
        job.advance()


def test_with_the_controller_down_status_still_answers_and_drain_says_no(fabric):
    fabric.run("fault", "kill", "controller")
    fabric.run("fault", "down", "leaf1-spine0")
    wait_for_status(fabric, lambda status: len(status["failed_links"]) == 2, "both directions")
    screen = fabric.run("status", status=1).stdout
    assert "Controller  DOWN" in screen and "leaf1>spine0 has no light" in screen
    assert "no controller is serving" in fabric.run("drain", "spine0", "--timeout", "0s", status=1).stderr


@pytest.fixture
def etcd(program, tmp_path):
    yield from run_etcd(program, tmp_path)


def run_etcd(program, tmp_path):
    etcd_runner = Fabric(program, tmp_path / "etcd")
    url, peers = f"http://{free_address()}", f"http://{free_address()}"
    with open(tmp_path / "etcd.log", "w") as log:
        process = etcd_runner.spawn(
            "env", "ETCD_UNSUPPORTED_ARCH=arm64", "etcd", "--data-dir", etcd_runner.directory,
            "--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peers,
            "--initial-advertise-peer-urls", peers, "--initial-cluster", f"default={peers}",
            stdout=log, stderr=log)
    wait_for(lambda: "true" in request(f"{url}/health")[1], "etcd")
    process.url = url
    yield process
    etcd_runner.close()


def test_a_standby_takes_over_and_the_paused_leader_is_fenced_off(etcd, make_fabric):
    # The first endpoint is dead, and must be passed over.
    fabric = make_fabric("--controllers", 2, "--etcd", f"http://{free_address()},{etcd.url}", spines=3)
    fabric.run("drain", "spine0")
    old = status_of(fabric)["controller"]
    token = {"Authorization": "Bearer " + (fabric.directory / "token").read_text().strip()}

    with Job(fabric, [0, 2, 1, 3]) as job:
        fabric.run("fault", "pause", old["name"])
        new = wait_for_leader(fabric, old["epoch"])["controller"]
        assert new["name"] != old["name"]
        fabric.run("drain", "spine1")

        # This order lies in the old leader's socket when it wakes.
        with ThreadPoolExecutor() as pool:
            stale = pool.submit(request, old["page"] + "api/undrain", b'{"target": "spine0"}', token)
            job.advance()
            fabric.run("fault", "heal", old["name"])
            assert stale.result()[0] == 503
        assert json.loads(request(old["page"] + "api/controller")[1])["state"] == "standby"
        assert status_of(fabric)["drains"] == ["spine0", "spine1"]

        fabric.run("fault", "kill", new["name"])
        status = wait_for_leader(fabric, new["epoch"])
        job.advance()
    assert status["controller"]["name"] == old["name"]
    assert status["drains"] == ["spine0", "spine1"]


def test_a_leader_that_stops_hands_over_before_its_hung_standbys_answer(etcd, make_fabric) -> None:
    fabric = make_fabric("--controllers", 4, "--etcd", etcd.url)
    leader = status_of(fabric)["controller"]["name"]
    # In the order in which they are asked, so that a round which hangs on one hangs on the rest too.
    for standby in sorted({"controller", "controller1", "controller2", "controller3"} - {leader}):
        fabric.run("fault", "pause", standby)
    time.sleep(1.2)  # It asks them every second, and waits two for each.
    process = fabric.pid(leader)
    os.kill(process, signal.SIGTERM)
    stopped_at = time.monotonic()
    wait_for(lambda: "ID" not in request(f"{etcd.url}/v3/lease/leases", b"{}")[1], "the end of its lease")
    assert fabric.pid(leader) == process or time.monotonic() - stopped_at < 3  # It may have been between two rounds.


def test_a_handover_beside_a_hung_standby_is_not_taken_for_two_leaders(etcd, make_fabric) -> None:
    fabric = make_fabric("--controllers", 3, "--etcd", etcd.url)
    for standby in "controller1", "controller2":
        fabric.run("fault", "kill", standby)
    wait_for_status(fabric, lambda status: status.get("controller", {}).get("serving") and status["controller"]["name"] == "controller",
                    "the first to lead")
    fabric.run("fault", "heal")
    wait_for_status(fabric, lambda status: status.get("problems") == [], "the standbys to answer")
    fabric.run("fault", "pause", "controller1")
    leader = fabric.pid("controller")
    with ThreadPoolExecutor() as pool:
        draining = pool.submit(fabric.run, "drain", "spine0", status=None)
        time.sleep(0.5)  # It has asked the first, and waits two seconds for the second.
        os.kill(leader, signal.SIGTERM)
        assert "both lead" not in draining.result().stderr


@pytest.mark.needs_switches("it drains one")
def test_etcd_refuses_a_leader_who_does_not_know_that_it_was_replaced(etcd, make_fabric):
    fabric = make_fabric("--etcd", etcd.url)
    page = page_of(fabric)
    token = {"Authorization": "Bearer " + (fabric.directory / "token").read_text().strip()}

    def call(method, **fields):
        return json.loads(request(f"{etcd.url}/v3/{method}", json.dumps(fields).encode())[1])

    def encode(text):
        return base64.b64encode(text.encode()).decode()

    def entries():
        return call("kv/range", key=encode("weft/"), range_end=encode("weft0"))["kvs"]

    config, leader = entries()
    call("kv/put", key=leader["key"], value=encode("controller9"), lease=call("lease/grant", TTL=600)["ID"])
    assert request(page + "api/drain", b'{"target": "spine0", "force": true}', token)[0] == 503
    assert entries()[0] == config
    assert "drained" not in path_states(fabric, "host0", "host2").values()


def test_transfers_go_on_without_etcd(etcd, make_fabric):
    fabric = make_fabric("--etcd", etcd.url)
    with Job(fabric, [0, 2, 1, 3]) as job:
        etcd.send_signal(signal.SIGSTOP)
        wait_for_status(fabric, lambda status: not status["controller"]["serving"], "a step down")
        job.advance()
        etcd.send_signal(signal.SIGCONT)
        wait_for_leader(fabric, 1)
        job.advance()


def test_a_key_that_is_replaced_by_hand_leaves_one_leader(etcd, make_fabric):
    """The fabric's name in etcd follows from its first key."""
    fabric = make_fabric("--controllers", 2, "--etcd", etcd.url)
    names = {"controller", "controller1"}
    (fabric.directory / "key").write_text("cd" * 32)
    wait_for(lambda: all("keys_changed" in (fabric.directory / name / "log").read_text() for name in names), "the new key")

    def states():
        return [re.findall(r"state=(\w+)", (fabric.directory / name / "log").read_text().rpartition("event=started")[2])[-1:]
                for name in sorted(names)]

    wait_for(lambda: sorted(states()) == [["serving"], ["standby"]], "one leader")
    standby = sorted(names)[states().index(["standby"])]
    fabric.run("fault", "kill", standby, "--for", "20ms")
    wait_for(lambda: (fabric.directory / standby / "log").read_text().count("event=started") == 2
             and sorted(states()) == [["serving"], ["standby"]], "one leader again")


def test_a_standby_with_another_key_is_named(etcd, make_fabric):
    fabric = make_fabric("--controllers", 2, "--etcd", etcd.url)
    standby = ({"controller", "controller1"} - {status_of(fabric)["controller"]["name"]}).pop()
    fabric.run("fault", "kill", standby)
    other = fabric.directory.with_name("other")
    other.mkdir(0o700)
    for name in "cluster.toml", "token":
        shutil.copy2(fabric.directory / name, other)
    (other / "key").touch(0o600)
    (other / "key").write_text("cd" * 32)
    with contextlib.closing(Fabric(fabric.program, other)) as elsewhere:
        elsewhere.spawn(fabric.program.with_name("weft-controller"), standby, stderr=None)
        wait_for_status(fabric, lambda status: any(problem["subject"] == standby and "another key" in problem["text"]
                                                   for problem in status["problems"]), "its name")


@pytest.mark.parametrize("runs, reason", [(False, "does not answer"), (True, "etcd")])
def test_a_standby_that_is_dead_or_without_etcd_is_named(etcd, make_fabric, runs, reason):
    fabric = make_fabric("--controllers", 2, "--etcd", etcd.url)
    standby = ({"controller", "controller1"} - {status_of(fabric)["controller"]["name"]}).pop()
    fabric.run("fault", "kill", standby)
    other = fabric.directory.with_name("other")
    other.mkdir(0o700)
    for name in "cluster.toml", "token", "key":
        shutil.copy2(fabric.directory / name, other)
    settings = other / "cluster.toml"
    settings.write_text(settings.read_text().replace(etcd.url, f"http://{free_address()}"))
    with contextlib.closing(Fabric(fabric.program, other)) as elsewhere:
        if runs:
            elsewhere.spawn(fabric.program.with_name("weft-controller"), standby, stderr=None)
        wait_for_status(fabric, lambda status: any(problem["subject"] == standby and reason in problem["text"]
                                                   for problem in status["problems"]), "its name")
        fabric.run("status", status=1)


def test_orders_that_wait_for_a_dead_host_hold_up_nothing(make_fabric):
    fabric = make_fabric()
    fabric.run("fault", "kill", "host3")
    address = urllib.parse.urlsplit(page_of(fabric))
    body = b'{"target": "spine0", "force": true, "timeout_s": 600}'
    token = (fabric.directory / "token").read_text().strip()

    def order():
        connection = socket.create_connection((address.hostname, address.port))
        connection.sendall(f"POST /api/drain HTTP/1.1\r\nAuthorization: Bearer {token}\r\n"
                           f"Content-Length: {len(body)}\r\n\r\n".encode() + body)
        return connection

    for _ in range(100):
        order().close()
    wait_for(lambda: "is saved" in fabric.run("undrain", "spine0", "--timeout", "0s", status=None).stdout, "room for an order")
    with contextlib.ExitStack() as waiting:
        for _ in range(20):
            waiting.enter_context(order())
        assert wait_for_status(fabric, lambda status: status["drains"], "the drain")["controller"]["state"] == "serving"
        process = os.pidfd_open(int(re.findall(r"event=started pid=(\d+)", (fabric.directory / "controller/log").read_text())[-1]))
        waiting.callback(os.close, process)
        signal.pidfd_send_signal(process, signal.SIGTERM)
        assert select.select([process], [], [], PATIENCE)[0], "it still runs"


@pytest.mark.parametrize("has_controller", [False, True], ids=["controller_down", "telemetry_off"])
def test_a_trace_shows_a_dead_host_cable_when_nobody_watches(make_fabric, has_controller):
    fabric = make_fabric("--telemetry", "0s")
    if not has_controller:
        fabric.run("fault", "kill", "controller")
    fabric.run("fault", "down", "host3-leaf1")
    wait_for(lambda: "loses every packet" in fabric.run("trace", "host1", "host3", status=None).stdout, "the dead cable")
    fabric.run("fault", "heal", "host3-leaf1")
    wait_for(lambda: fabric.run("trace", "host1", "host3", status=None).returncode == 0, "its healing")


def test_the_store_may_be_deleted_under_a_running_controller(fabric: Fabric) -> None:
    database = fabric.directory / "controller/state/controller.sqlite"
    fabric.run("drain", "spine0", "--timeout", "100s")
    database.unlink()
    fabric.run("undrain", "spine0", "--timeout", "100s")
    assert database.exists()
