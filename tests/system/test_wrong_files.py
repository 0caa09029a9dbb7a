"""A machine that has the fabric's key, but another `id` or `salt`, takes no part and undoes nothing."""
import json
import random
import re
import shutil
import signal
import socket
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from fabrics import PATIENCE, Fabric, wait_for
from halls import SMALL_ROOM, Hall, loopback, split_off_switches, start, stop, wait_for_hosts
from operating import page_of, request, status_of, wait_for_status
from test_controller import etcd, run_etcd  # noqa: F401
from test_keys_and_upgrades import NODES, Machines, machines  # noqa: F401
from test_old_records import cables, hall  # noqa: F401


def give_another_salt(files: Path) -> None:
    (files / "salt").touch(0o600)
    (files / "salt").write_text("ab" * 32)


def take_out_the_id(files: Path) -> None:
    (files / "cluster.toml").write_text(re.sub(r"(?m)^id = .*\n", "", (files / "cluster.toml").read_text()))


def start_controller_with(spoil: Callable[[Path], None], fabric: Fabric, files: Path) -> subprocess.Popen:
    files.mkdir(0o700)
    for name in "cluster.toml", "key", "token", "salt":
        shutil.copy2(fabric.directory / name, files)
    spoil(files)
    wait_for(lambda: fabric.pid("controller1") is None, "its port")
    return fabric.spawn(fabric.program.with_name("weft-controller"), "controller1", "--fabric", files)


def send(fabric: Fabric, step: str, timeout: str = "100s", status: int = 0, to: str = "host1", sender: str = "host0",
         name: str = "weights") -> None:
    source = fabric.directory.with_name(step)
    source.write_text(step)
    fabric.run("send", source, "--as", name, "--id", step, "--from", sender, "--to", to, "--timeout", timeout, status=status)


@pytest.mark.parametrize("spoil", [give_another_salt, take_out_the_id])
def test_a_host_with_a_wrong_file_confirms_nothing_and_moves_nothing(machines: Machines, spoil: Callable[[Path], None]) -> None:
    fabric, files = machines.fabric, machines.files("host1")
    shutil.copy2(fabric.directory / "salt", files)
    machines.start_all()
    send(fabric, "first")
    right = {path: path.read_text() for path in [files / "salt", files / "cluster.toml"]}
    spoil(files)
    machines.start("host1")
    machines.wait_for_problem("mismatch", "host1", "another `salt`")
    send(fabric, "second", "500ms", status=1)
    assert fabric.received(1, "weights").read_text() == "first"

    for path, text in right.items():
        path.write_text(text)
    machines.start("host1")
    send(fabric, "third")
    assert fabric.received(1, "weights").read_text() == "third"
    assert not (fabric.directory / "host1/state/other-fabrics").exists()


def test_a_host_with_neither_id_nor_salt_is_shut_out_of_a_fabric_that_has_an_id(machines: Machines) -> None:
    take_out_the_id(machines.files("host1"))
    machines.start_all(but="host1")
    machines.start("host1")
    machines.wait_for_problem("mismatch", "host1", "another `salt`")
    assert status_of(machines.fabric)["controller"]["members"] == 3


def test_such_a_host_is_sent_no_file_and_can_adopt_what_it_had_received(machines: Machines) -> None:
    fabric = machines.fabric
    right = (machines.files("host1") / "cluster.toml").read_text()
    for node in NODES:
        take_out_the_id(machines.files(node))
    machines.start_all()
    send(fabric, "first")
    for node in NODES:
        (machines.files(node) / "cluster.toml").write_text(right)
        shutil.copy2(fabric.directory / "salt", machines.files(node))
    assert "host1/state" in fabric.run("adopt", "--marked").stdout
    for node in "controller", "host0", "host2":
        machines.start(node)
    machines.wait_for(lambda status: status["controller"]["hosts_in_sync"] == 2)
    send(fabric, "elsewhere", to="host2")
    send(fabric, "second", "1s", status=1, name="other")
    machines.start("host1")
    send(fabric, "third", name="another")
    assert fabric.received(1, "weights").read_text() == "first"


def test_a_new_fabric_learns_nothing_from_nodes_that_still_run_as_the_last(machines: Machines) -> None:
    machines.start_all()
    machines.fabric.run("drain", "spine1", "--timeout", "100s")
    for node in NODES:
        give_another_salt(machines.files(node))
    for node in NODES[:2]:
        machines.start(node)
    wait_for(lambda: "while 3 of its hosts run with another `salt`" in machines.log("controller"), "it to hear the last fabric")
    for node in NODES[2:]:
        machines.start(node)
    assert machines.wait_for(lambda status: status["controller"]["hosts_in_sync"] == 4)["drains"] == []


def test_a_controller_and_hosts_with_one_wrong_salt_start_no_fabric_of_their_own(machines: Machines) -> None:
    fabric = machines.fabric
    for node in NODES:
        shutil.copy2(fabric.directory / "salt", machines.files(node))
    machines.start_all()
    send(fabric, "first")
    for node in NODES[:3]:
        give_another_salt(machines.files(node))
    machines.start("controller")
    machines.wait_for(lambda status: "does not serve" in str(status["problems"]) and status["fabric"]["hosts_answering"] == 4)
    for node in NODES[1:3]:
        machines.start(node)
    wait_for(lambda: "starts no new fabric while 2 of" in machines.log("controller"), "its refusal")
    send(fabric, "second", "500ms", status=1)
    assert fabric.received(1, "weights").read_text() == "first"


@pytest.mark.parametrize("others_run, mark, keeps_disk", [
    (False, None, True), (False, "empty", True), (True, "empty", False), (False, "first", False), (False, "empty", False)])
def test_a_wrong_salt_beside_the_controller_and_most_hosts_moves_no_file(machines: Machines, others_run: bool, mark: str | None,
                                                                         keeps_disk: bool) -> None:
    fabric, wrong = machines.fabric, NODES[:4]
    marks = {"empty": "", "first": (machines.files("controller") / "new-fabric").read_text()}
    machines.start_all()
    send(fabric, "first")
    for node in wrong if others_run else NODES:
        stop(machines.processes[node])
    if mark:
        (machines.files("controller") / "new-fabric").write_text(marks[mark])
    if not keeps_disk:
        shutil.rmtree(fabric.directory / "controller")
    (machines.files("controller") / "log").unlink()
    for node in wrong:
        give_another_salt(machines.files(node))
        machines.start(node)
    verdict = wait_for(lambda: re.search("state=serving|starts no new fabric", machines.log("controller")), "its verdict")
    # With no record, no rival and an operator's word, a controller has nothing to go by. Its hosts have their disks.
    assert (verdict[0] == "state=serving") == (mark == "empty" and not keeps_disk and not others_run)
    send(fabric, "second", "500ms", status=1)
    assert fabric.received(1, "weights").read_text() == "first"
    assert "another `salt`" in machines.log("host1")


def test_a_controller_whose_salt_was_mended_doubts_it_no_more(machines: Machines) -> None:
    machines.start_all()
    give_another_salt(machines.files("controller"))
    machines.start("controller")
    wait_for(lambda: machines.log("controller").count("other_fabric_set_aside") == 2, "both its folders")
    (machines.files("controller") / "salt").unlink()
    machines.start_all()
    for node in NODES:
        stop(machines.processes[node])
    for record in [*machines.fabric.directory.glob("*/state/path-set*"), *machines.fabric.directory.glob("*/state/controller.*")]:
        record.unlink()
    machines.start_all(but="host3")


def test_a_standby_with_a_wrong_salt_gives_way_though_a_host_answers_it(etcd: subprocess.Popen, make_fabric: Callable[..., Fabric],
                                                                        tmp_path: Path) -> None:
    fabric = make_fabric("--etcd", etcd.url, "--controllers", 2)
    for name in "controller", "controller1", "host0":
        fabric.run("fault", "kill", name)
    useless = start_controller_with(give_another_salt, fabric, tmp_path / "files")
    assert any("state=catching_up" in line for line in useless.stderr)
    wait_for(lambda: status_of(fabric).get("fabric", {}).get("hosts_answering") == 3, "the other hosts to answer")
    wait_for(lambda: fabric.pid("host0") is None, "its port")
    fabric.spawn(fabric.program.with_name("weftd"), "host0", "--fabric", tmp_path / "files")
    assert "state=serving" not in next(line for line in useless.stderr if re.search("state=serving|no new fabric", line))
    fabric.run("fault", "heal", "controller", status=None)
    wait_for(lambda: status_of(fabric).get("controller", {}).get("hosts_in_sync") == 3, "the other to lead")


def test_what_a_host_received_under_a_wrong_salt_can_be_adopted(fabric: Fabric) -> None:
    send(fabric, "first")
    fabric.run("down")
    give_another_salt(fabric.directory)
    assert "host1/state" in fabric.run("adopt", "--marked").stdout
    fabric.up()
    assert fabric.run("send", "--ask", "--id", "first", "--from", "host0", "--to", "host1").stdout.startswith("saved")
    assert fabric.received(1, "weights").read_text() == "first"


def test_a_standby_without_the_id_never_leads_and_is_named(etcd: subprocess.Popen, make_fabric: Callable[..., Fabric],
                                                           tmp_path: Path) -> None:
    fabric = make_fabric("--etcd", etcd.url, "--controllers", 2)
    fabric.run("fault", "kill", "controller1")
    start_controller_with(take_out_the_id, fabric, tmp_path / "files")
    wait_for(lambda: "controller1 could not take over: it has another `salt`" in str(status_of(fabric)), "the standby to be named")


@pytest.fixture
def other_etcd(program: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[subprocess.Popen]:
    yield from run_etcd(program, tmp_path_factory.mktemp("etcd"))


def test_two_leaders_are_named_and_given_no_order(etcd: subprocess.Popen, other_etcd: subprocess.Popen,
                                                  make_fabric: Callable[..., Fabric], tmp_path: Path) -> None:
    def name_the_other(files: Path) -> None:
        (files / "cluster.toml").write_text((files / "cluster.toml").read_text().replace(etcd.url, other_etcd.url))

    fabric = make_fabric("--etcd", etcd.url, "--controllers", 2)
    fabric.run("fault", "kill", "controller1")
    start_controller_with(name_the_other, fabric, tmp_path / "files")
    wait_for(lambda: "both lead" in str(status_of(fabric)), "the two to be named")
    assert "both lead" in fabric.run("drain", "spine0", status=1).stderr

    page = page_of(fabric)
    wait_for(lambda: "both lead" in request(page + "api/status")[1], "the page to name them")
    assert "weft_controller_problems 1" in request(page + "metrics")[1]
    bearer = {"Authorization": "Bearer " + (fabric.directory / "token").read_text().strip()}
    assert request(page + "api/drain", b'{"target": "spine0"}', bearer)[0] == 409


def test_the_api_and_the_command_name_a_dead_standby_alike(etcd: subprocess.Popen, make_fabric: Callable[..., Fabric]) -> None:
    def problems_in(text: str) -> list[tuple[str, str]]:
        return [(problem["kind"], problem["subject"]) for problem in json.loads(text).get("problems", [])]

    fabric = make_fabric("--etcd", etcd.url, "--controllers", 2)
    fabric.run("fault", "kill", "controller1")
    wait_for(lambda: status_of(fabric)["controller"]["name"] == "controller", "the other to lead")
    page, dead = page_of(fabric), ("idle_controller", "controller1")
    wait_for(lambda: dead in problems_in(request(page + "api/status")[1]), "the page to name it")
    assert problems_in(fabric.run("status", "--json", status=1).stdout).count(dead) == 1
    fabric.run("fault", "heal")
    wait_for(lambda: "weft_controller_problems 0" in request(page + "metrics")[1], "its return")


def test_fabrics_that_differ_in_their_salts_have_their_own_records_in_etcd(etcd: subprocess.Popen,
                                                                           make_fabric: Callable[..., Fabric]) -> None:
    fabric = make_fabric("--etcd", etcd.url)
    fabric.run("drain", "spine1", "--timeout", "100s")
    salt = fabric.directory / "salt"
    for text, drains in ("ab" * 32, []), (salt.read_text(), ["spine1"]):
        fabric.run("down")
        salt.write_text(text)
        for state in fabric.directory.glob("host*/state"):
            shutil.rmtree(state)
        fabric.up()
        assert status_of(fabric)["drains"] == drains


def test_what_arrives_in_a_folder_that_was_emptied_stays_through_a_restart(fabric: Fabric) -> None:
    state = fabric.directory / "host1/state"
    send(fabric, "first")
    fabric.run("down")
    for lost in [*state.glob("fabric-*"), *state.glob("path-set*")]:  # A running daemon makes all else again.
        lost.unlink()
    fabric.up()
    assert fabric.run("send", "--ask", "--id", "first", "--from", "host0", "--to", "host1").stdout.startswith("saved")
    assert fabric.received(1, "weights").read_text() == "first"


@pytest.mark.parametrize("is_added_later", [False, True])
def test_two_hosts_never_share_a_folder_through_an_earlier_fabrics_link(hall: Hall, is_added_later: bool) -> None:
    (hall.directory / "gpu-1").mkdir(0o700, parents=True)
    (hall.directory / "gpu-2").symlink_to("gpu-1")
    hosts = {"gpu-b": "leaf-b:swp1", "gpu-2": "leaf-a:swp2"}
    both = hosts | {"gpu-1": "leaf-a:swp1"}
    hall.up("--cabling", hall.write_plan(cables(hosts if is_added_later else both)), "--unshaped", "--leaves", 2, "--spines", 3)
    send(hall, "for-2", sender="gpu-b", to="gpu-2")
    if is_added_later:
        hall.run("down")
        hall.update(cables(both))
        refused = hall.spawn(hall.program.with_name("weftd"), "gpu-1")
        assert "holds the records of gpu-2" in refused.stderr.readline()
        stop(refused)
    else:
        send(hall, "for-1", sender="gpu-b", to="gpu-1")
    assert (hall.directory / "gpu-2/state/received/weights").read_text() == "for-2"


def test_a_leader_that_hosts_pass_over_gives_way_however_long_its_lease(
        request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch, make_fabric: Callable[..., Fabric], tmp_path: Path) -> None:
    monkeypatch.setenv("ETCD_ELECTION_TIMEOUT", "5000")  # It then grants no lease of under 8 s.
    fabric = make_fabric("--etcd", request.getfixturevalue("etcd").url, "--controllers", 2)
    for name in "controller", "controller1":
        fabric.run("fault", "kill", name)
    useless = start_controller_with(give_another_salt, fabric, tmp_path / "files")
    assert any("state=catching_up" in line for line in useless.stderr)
    fabric.run("fault", "heal", "controller", status=None)
    wait_for(lambda: status_of(fabric)["controller"]["name"] == "controller", "the other to lead")


@pytest.mark.parametrize("seed", range(2))
def test_no_history_with_a_wrong_file_undoes_what_was_confirmed(machines: Machines, seed: int) -> None:
    draw, fabric = random.Random(seed), machines.fabric
    for node in NODES:
        shutil.copy2(fabric.directory / "salt", machines.files(node))
    machines.start_all()
    drains: set[str] = set()
    saved: dict[int, str] = {}
    for step, node in enumerate(draw.sample(NODES, 3)):
        link = draw.choice(["leaf0>spine0", "leaf1>spine0"])
        fabric.run(*["undrain"] if link in drains else ["drain", "--force"], link, "--timeout", "100s")
        drains ^= {link}

        right = {path: path.read_text() for path in map(machines.files(node).joinpath, ["salt", "cluster.toml"])}
        draw.choice([give_another_salt, take_out_the_id])(machines.files(node))
        machines.start(node)
        for host in range(4):
            sender, name = f"host{(host + draw.randrange(1, 4)) % 4}", f"step-{step}-{host}"
            if node in (sender, f"host{host}"):
                send(fabric, name, "500ms", 1, f"host{host}", sender, name="other")
            else:
                send(fabric, name, to=f"host{host}", sender=sender)
                saved[host] = name

        for path, text in right.items():
            path.write_text(text)
        for restarted in {node, draw.choice(NODES)}:
            machines.start(restarted)
        status = machines.wait_for(lambda status: status["controller"]["hosts_in_sync"] == status["fabric"]["hosts_answering"] == 4)
        assert set(status["drains"]) == drains
        assert {host: fabric.received(host, "weights").read_text() for host in saved} == saved


def test_a_daemon_whose_folder_is_refused_late_exits_and_says_why(machines: Machines) -> None:
    machines.start_all()
    send(machines.fabric, "first")
    state = machines.fabric.directory / "host1/state"
    for node in NODES:
        give_another_salt(machines.files(node))
    machines.start("host1")
    machines.wait_for_problem("mismatch", "host1", "another `salt`")
    (state / "fabric-0123456789abcdef").touch()
    for node in "host0", "host2", "host3", "controller":  # No new fabric starts without them.
        machines.start(node)
    assert machines.processes["host1"].wait(PATIENCE) == 2
    assert "records of two fabrics" in machines.log("host1")


def takes_clients(path: Path) -> bool:
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as client:
        return client.connect_ex(str(path)) == 0


def restart_with_salt(machines: Machines, salt: str, nodes: list[str]) -> None:
    for node in nodes:
        (machines.files(node) / "salt").touch(0o600)
        (machines.files(node) / "salt").write_text(salt)
        (machines.files(node) / "log").unlink(missing_ok=True)
        machines.start(node)
    for node in nodes:
        wait_for(lambda: "event=started" in machines.log(node), "its start")  # noqa: B023
        wait_for(lambda: node == "controller" or takes_clients(machines.fabric.directory / node / "socket"), "its socket")  # noqa: B023


def serves(machines: Machines) -> bool:
    return wait_for(lambda: re.search("state=serving|starts no new fabric", machines.log("controller")), "its verdict")[0] == "state=serving"


@pytest.mark.parametrize("others_run, has_new_key", [(False, False), (True, False), (False, True)])
def test_an_earlier_salt_brings_its_fabric_back_only_once_every_host_has_it(machines: Machines, others_run: bool, has_new_key: bool) -> None:
    fabric, some, others = machines.fabric, NODES[:3], NODES[3:]
    earlier = (fabric.directory / "salt").read_text()
    for step, salt in ("first", earlier), ("second", "ab" * 32):
        restart_with_salt(machines, salt, NODES)
        assert wait_for(lambda: "state=serving" in machines.log("controller"), "the fabric")
        send(fabric, step)
    for node in [] if others_run else others:
        stop(machines.processes[node])
    for node in NODES if has_new_key else []:
        stop(machines.processes[node])
        (machines.files(node) / "key").write_text("cd" * 32)
    restart_with_salt(machines, earlier, some)
    wait_for(lambda: "fabric_in_doubt" in machines.log("host1"), "its doubt")
    send(fabric, "third", "500ms", status=1)
    assert fabric.received(1, "weights").read_text() == "second"
    restart_with_salt(machines, earlier, others)
    wait_for(lambda: (path := fabric.received(1, "weights")).exists() and path.read_text() != "second", "the earlier fabric")
    stop(machines.processes["host3"])
    restart_with_salt(machines, earlier, ["controller"])
    assert serves(machines)


@pytest.mark.parametrize("others_run, forgets_its_change", [(False, False), (True, False), (True, True)])
def test_hosts_with_new_disks_bring_back_no_earlier_fabric(machines: Machines, others_run: bool, forgets_its_change: bool) -> None:
    fabric = machines.fabric
    earlier = (fabric.directory / "salt").read_text()
    for step, salt in ("first", earlier), ("second", "ab" * 32):
        restart_with_salt(machines, salt, NODES)
        send(fabric, step)
    for node in NODES[:3] if others_run else NODES:
        stop(machines.processes[node])
    for host in NODES[1:3]:
        shutil.rmtree(fabric.directory / host)
    if forgets_its_change:  # As if it were restored from a backup.
        restart_with_salt(machines, earlier, ["controller"])
        [note] = wait_for(lambda: "state=catching_up" in machines.log("controller") and list(fabric.directory.glob("controller/state/changed-to-*")), "its note")
        stop(machines.processes["controller"])
        note.unlink()
    restart_with_salt(machines, earlier, NODES[:3])
    assert not serves(machines)
    send(fabric, "third", "500ms", status=1)
    restart_with_salt(machines, earlier, NODES[3:])
    send(fabric, "fourth")


def test_a_state_directory_on_a_new_machine_doubts_the_first_salt(machines: Machines) -> None:
    fabric = machines.fabric
    first, host = (fabric.directory / "salt").read_text(), fabric.directory / "host1"
    restart_with_salt(machines, "ab" * 32, NODES)
    send(fabric, "first")
    stop(machines.processes["host1"])
    for mark in host.glob("state-*"):
        mark.unlink()
    restart_with_salt(machines, first, ["host1"])
    wait_for(lambda: "fabric_in_doubt" in machines.log("host1") or (host / "state/other-fabrics").exists(), "its verdict")
    assert fabric.received(1, "weights").read_text() == "first"


def test_a_controller_whose_salt_is_mended_needs_no_dead_host(machines: Machines) -> None:
    right = (machines.fabric.directory / "salt").read_text()
    restart_with_salt(machines, right, NODES)
    send(machines.fabric, "first")
    stop(machines.processes["host3"])
    restart_with_salt(machines, "ab" * 32, ["controller"])
    wait_for(lambda: "state=catching_up" in machines.log("controller"), "its term")
    restart_with_salt(machines, right, ["controller"])
    wait_for(lambda: "state=serving" in machines.log("controller"), "its return")


def test_hosts_do_not_return_to_an_earlier_fabric_on_the_word_of_its_record(machines: Machines, tmp_path: Path) -> None:
    fabric, controller = machines.fabric, machines.fabric.directory / "controller"
    earlier = (fabric.directory / "salt").read_text()
    restart_with_salt(machines, earlier, NODES)
    send(fabric, "first")
    machines.wait_for(lambda status: status["controller"]["hosts_in_sync"] == 4)
    stop(machines.processes["controller"])
    shutil.copytree(controller / "state", tmp_path / "backup")
    restart_with_salt(machines, "ab" * 32, NODES)
    send(fabric, "second")

    # It has only the earlier record, as with etcd and a new disk.
    for node in NODES[:3]:
        stop(machines.processes[node])
    shutil.rmtree(controller)
    shutil.copytree(tmp_path / "backup", controller / "state")
    restart_with_salt(machines, earlier, NODES[:3])
    machines.wait_for(lambda status: status["controller"]["serving"] and status["fabric"]["hosts_answering"] == 2)
    refused = fabric.run("send", __file__, "--as", "weights", "--from", "host0", "--to", "host1", "--timeout", "500ms", status=1)
    assert "another `salt`" in refused.stderr
    assert fabric.received(1, "weights").read_text() == "second"
    machines.wait_for_problem("mismatch", "host1", "2 have not answered so, such as host2")

    restart_with_salt(machines, earlier, NODES[3:])
    machines.wait_until_well()
    send(fabric, "fourth", name="other")
    assert fabric.received(1, "weights").read_text() == "first"


@pytest.mark.parametrize("has_run_before", [False, True])
def test_a_send_that_is_lost_while_its_host_doubts_its_salt_is_reported(machines: Machines, has_run_before: bool) -> None:
    fabric, new = machines.fabric, (machines.fabric.directory / "salt").read_text()
    for number, salt in enumerate([new, "ab" * 32] if has_run_before else ["ab" * 32]):
        restart_with_salt(machines, salt, NODES)
        send(fabric, f"step{number}")
    restart_with_salt(machines, new, ["host0"])
    wait_for(lambda: "fabric_in_doubt" in machines.log("host0"), "its doubt")
    intents = fabric.directory / "host0/state/intents"
    earlier = set(intents.glob("*/*"))
    sender = fabric.start("send", __file__, "--as", "lost", "--from", "host0", "--to", "host1", "--timeout", "10s")
    wait_for(lambda: any(path.stat().st_size for path in set(intents.glob("*/*")) - earlier), "its intent")
    for process in machines.processes["host0"], sender:  # As in a power cut, which also takes the notes.
        process.send_signal(signal.SIGSTOP)
    for process in machines.processes["host0"], sender:
        process.kill()
        process.wait()
    shutil.rmtree(fabric.directory / "host0/aborts", ignore_errors=True)
    restart_with_salt(machines, new, NODES)
    send(fabric, "after")
    machines.wait_for(lambda status: "cannot send lost" in str(status["failed_sends"]))


def test_a_key_that_was_replaced_under_running_nodes_excuses_no_wrong_salt(machines: Machines) -> None:
    fabric = machines.fabric
    restart_with_salt(machines, (fabric.directory / "salt").read_text(), NODES)
    send(fabric, "first")
    for node in NODES:
        stop(machines.processes[node])
        (machines.files(node) / "key").write_text("cd" * 32)  # No start has seen it, as if it had come while they ran.
    restart_with_salt(machines, "ab" * 32, NODES[:3])
    assert not serves(machines)
    assert fabric.received(1, "weights").read_text() == "first"


def test_a_new_salt_waits_for_no_host_that_has_left_the_cabling(hall: Hall) -> None:
    hosts, stale = {"gpu-1": "leaf-a:swp1", "gpu-2": "leaf-b:swp1"}, hall.directory.with_name("old")
    plan = hall.write_plan(cables(hosts | {"gpu-3": "leaf-b:swp2"}))
    hall.run("init", "--cabling", plan, *SMALL_ROOM, "--port", 17000, loopback())
    split_off_switches(hall)
    (stale / "cluster.toml").write_text((stale / "cluster.toml").read_text().replace("[fabric]", f'state_root = "{hall.directory}"\n[fabric]'))
    hall.update(cables(hosts))
    hall.start("start", "--machine", 0, stderr=None)
    for step in "first", "second":
        nodes = [start(hall, "weft-controller"), *(start(hall, "weftd", host, "--fabric", stale) for host in hosts)]
        wait_for_hosts(hall, 2)
        send(hall, step, "20s", sender="gpu-1", to="gpu-2")
        for node in nodes:
            stop(node)
        for files in hall.directory, stale:
            give_another_salt(files)


def test_a_send_to_a_host_that_doubts_its_salt_says_so(machines: Machines) -> None:
    fabric = machines.fabric
    restart_with_salt(machines, (fabric.directory / "salt").read_text(), NODES)
    send(fabric, "first")
    stop(machines.processes["host3"])
    for node in "controller", "host0":
        stop(machines.processes[node])
        shutil.rmtree(fabric.directory / node)
    (machines.files("controller") / "new-fabric").touch()
    restart_with_salt(machines, "ab" * 32, NODES[:4])
    machines.wait_for_problem("mismatch", "host1", "such as host3")
    for what in [__file__], ["--ask"]:
        command = "send", *what, "--id", "second", "--from", "host0", "--to", "host1", "--timeout", "1s"
        wait_for(lambda: "host1 receives no file: it last ran with another `salt`" in fabric.run(*command, status=1).stderr, "the reason")


class Recabled:
    """A fabric whose machine runs gpu-1 and gpu-2 throughout, and has or has had gpu-3."""

    def __init__(self, hall: Hall, grows: bool) -> None:
        self.hall, self.nodes = hall, {}
        two = {"gpu-1": "leaf-a:swp1", "gpu-2": "leaf-b:swp1"}
        self.plans = [cables(two), cables(two | {"gpu-3": "leaf-b:swp2"})][::1 if grows else -1]
        hall.run("init", "--cabling", hall.write_plan(self.plans[0]), *SMALL_ROOM, "--port", 17000, loopback())
        split_off_switches(hall)
        self.old = hall.directory.with_name("old")
        settings = self.old / "cluster.toml"
        settings.write_text(settings.read_text().replace("[fabric]", f'state_root = "{hall.directory}"\n[fabric]'))
        hall.start("start", "--machine", 0, stderr=None)

    def restart(self, files: Path, *nodes: str) -> None:
        for node in nodes:
            if node in self.nodes:
                stop(self.nodes[node])
        for node in nodes:
            self.nodes[node] = start(self.hall, "weft-controller" if node == "controller" else "weftd", node, "--fabric", files)

    def wait_for_advice_to_apply(self, files: Path) -> None:
        wait_for_status(Fabric(self.hall.program, files), lambda status: any(
            problem["subject"] == "gpu-2" and "weft cabling apply" in problem["text"] for problem in status["problems"]), "the advice")


@pytest.mark.parametrize("hosts_have_new_cabling", [False, True])
def test_a_controller_with_an_older_cabling_bears_out_no_salt(hall: Hall, hosts_have_new_cabling: bool) -> None:
    site = Recabled(hall, grows=True)
    site.restart(hall.directory, "controller", "gpu-1", "gpu-2")
    wait_for_hosts(hall, 2)
    hall.update(site.plans[1])
    hall.apply()
    site.restart(hall.directory, "gpu-3")
    wait_for_hosts(hall, 3)
    send(hall, "first", sender="gpu-1", to="gpu-2")

    for files in hall.directory, site.old:
        give_another_salt(files)
    site.restart(site.old, "controller")
    site.restart(hall.directory if hosts_have_new_cabling else site.old, "gpu-1", "gpu-2")
    site.wait_for_advice_to_apply(site.old)
    send(hall, "second", "500ms", status=1, sender="gpu-1", to="gpu-2")
    assert (hall.directory / "gpu-2/state/received/weights").read_text() == "first"


@pytest.mark.needs_switches("it changes their cabling")
def test_a_return_to_an_earlier_fabric_waits_for_no_cabling_of_another(fabric: Fabric, tmp_path: Path) -> None:
    send(fabric, "first")
    fabric.run("down")
    earlier = {name: (fabric.directory / name).read_bytes() for name in ("cluster.toml", "key", "token", "salt")}
    new_id = "0123456789abcdef"
    for name, text in earlier.items():  # As by `weft init --force`.
        if name != "token":
            (fabric.directory / name).write_bytes(re.sub(rb'(?m)^id = ".*"', f'id = "{new_id}"'.encode(), text) if name == "cluster.toml" else b"cd" * 32)
    (fabric.directory / "new-fabric").touch()
    fabric.up()
    lines = fabric.run("cabling", "show").stdout.splitlines()
    lines.remove(next(line for line in lines if "spine1" in line and "leaf1" in line))
    (tmp_path / "plan.dot").write_text("\n".join(lines))
    fabric.run("cabling", "update", tmp_path / "plan.dot")
    fabric.run("cabling", "apply", "--force", "--timeout", "100s")
    send(fabric, "second")
    fabric.run("down")

    (fabric.directory / "cabling.toml").unlink()
    for name, text in earlier.items():
        (fabric.directory / name).write_bytes(text)
    fabric.up()
    send(fabric, "third", "20s", name="other")
    assert fabric.received(1, "weights").read_text() == "first"


def test_a_return_to_an_earlier_salt_needs_no_host_that_has_been_removed(hall: Hall) -> None:
    site, salt = Recabled(hall, grows=False), hall.directory / "salt"
    for step, text in ("first", salt.read_text()), ("second", "ab" * 32):
        salt.write_text(text)
        site.restart(hall.directory, "controller", "gpu-1", "gpu-2", "gpu-3")
        wait_for_hosts(hall, 3)
        send(hall, step, sender="gpu-1", to="gpu-2")
    stop(site.nodes["gpu-3"])
    hall.update(site.plans[1])
    hall.apply("--force")

    shutil.copy(site.old / "salt", salt)
    site.restart(hall.directory, "controller", "gpu-1", "gpu-2")
    site.wait_for_advice_to_apply(hall.directory)
    hall.apply("--ignore-silent")
    send(hall, "third", sender="gpu-1", to="gpu-2", name="other")
    assert (hall.directory / "gpu-2/state/received/weights").read_text() == "first"
