"""Keys are rotated and nodes upgraded under a running job, and a node that does not fit is named."""
import json
import os
import shutil
import signal

import numpy as np
import pytest

from c_api import REFUSED, RING, SUM, Failure, Library
from fabrics import PATIENCE, wait_for
from operating import Job, page_of, request, status_of, wait_for_status
from packets import Weft, capture, is_data
from product import HOSTS

NODES = ["controller", *(f"host{host}" for host in HOSTS)]


class Machines:
    """Each node runs from its own copy of the fabric's files, as on a machine of its own."""

    def __init__(self, fabric):
        self.fabric = fabric
        self.processes = {}
        for node in NODES:
            self.files(node).mkdir()
            for name in "cluster.toml", "key", "token", "new-fabric":
                shutil.copy2(fabric.directory / name, self.files(node))
            self.edit(node, "[fabric]", f'state_root = "{fabric.directory}"\n[fabric]')

    def files(self, node):
        return self.fabric.directory.with_name(f"etc-{node}")

    def edit(self, node, old, new):
        path = self.files(node) / "cluster.toml"
        assert old in path.read_text()
        path.write_text(path.read_text().replace(old, new))

    def log(self, node):
        return (self.files(node) / "log").read_text()

    def start(self, node, protocols=None):
        """Replaces the node's process. With `protocols`, such as "56", by one of another release."""
        if node in self.processes:
            self.processes[node].terminate()
            self.processes[node].wait(PATIENCE)
        ours, other = (("weft-controller", "other-controller") if node == "controller"
                       else ("weftd", "other-daemon"))
        program = self.fabric.program.parent / (f"tests/{other}" if protocols else ours)
        with open(self.files(node) / "log", "a") as log:
            self.processes[node] = self.fabric.spawn(
                program, "--fabric", self.files(node), node, stderr=log,
                env=os.environ | {"TEST_PROTOCOLS": protocols or ""})

    def start_all(self, but=None):
        nodes = [node for node in NODES if node != but]
        for node in nodes:
            self.start(node)
        self.wait_for(lambda status: status["controller"]["hosts_in_sync"] == len(nodes) - 1)

    def wait_for(self, condition):
        return wait_for_status(self.fabric, lambda status: "error" not in status and condition(status),
                               "the status")

    def wait_for_problem(self, kind, subject, words):
        def has_it(status):
            return any((problem["kind"], problem["subject"]) == (kind, subject) and
                       words in problem["text"] for problem in status["problems"])

        status = self.wait_for(has_it)
        assert sum(problem["subject"] == subject for problem in status["problems"]) == 1
        assert words in self.fabric.run("status", status=1).stdout

    def wait_until_well(self, protocol=5):
        self.wait_for(lambda status: status["controller"]["hosts_in_sync"] == 4 and
                      status["fabric"]["protocol"] == protocol and not status["problems"])


@pytest.fixture
def machines(switches):
    return Machines(switches)


def data_headers(fabric, job, tmp_path):
    with capture(fabric, tmp_path / "data.pcapng", "--snap", 200) as packets:
        job.advance()
    headers = [packet[Weft] for packet in packets if is_data(packet)]
    assert headers
    return headers


def test_a_rotation_in_a_shared_directory_loses_no_packet(fabric, tmp_path):
    old_key = (fabric.directory / "key").read_text().strip()
    processes = [fabric.pid(node) for node in NODES]
    with Job(fabric, list(HOSTS), count=1 << 14) as job:
        assert "no longer accepted" in fabric.run("key", "rotate", "--timeout", "100s").stdout
        assert {header.key_number for header in data_headers(fabric, job, tmp_path)} == {1}
    assert old_key not in (fabric.directory / "key").read_text()
    assert [fabric.pid(node) for node in NODES] == processes
    status = status_of(fabric)
    assert "bad_tag" not in status["discards"] and status["fabric"]["switches_answering"] == 4
    fabric.run("key")


def test_a_rotation_one_machine_at_a_time(machines):
    fabric, key = machines.fabric, machines.fabric.directory / "key"
    machines.start_all()
    old_key = key.read_text()
    with Job(fabric, list(HOSTS)) as job:
        for step in range(3):
            outcome = json.loads(fabric.run("key", "rotate", "--timeout", "0s", "--json", status=1).stdout)
            assert (sorted(outcome["behind"]), outcome["is_last_step"]) == (NODES, step == 2)
            for node in NODES[step:] + NODES[:step]:
                if node == NODES[step - 1] and step < 2:  # One laggard holds up the next step.
                    waiting = fabric.run("key", "rotate", "--timeout", "0s", status=1).stdout
                    assert f"{outcome['keys']}: {node}\n" in waiting
                shutil.copy2(key, machines.files(node))
                wait_for(lambda: node in json.loads(fabric.run("key", "--json", status=None).stdout)
                         ["holders"].get(outcome["keys"], []), f"{node} to read its keys")
                job.advance()
            machines.start(f"host{step}")
            job.advance()
            wait_for(lambda: fabric.run("key", status=None).returncode == 0, "the restarted host")
        copy = "; ".join(f"cp -p {key} {machines.files(node)}" for node in NODES)
        fabric.run("key", "rotate", "--copy-with", copy, "--timeout", "100s")
        job.advance()
    assert "bad_tag" not in status_of(fabric)["discards"]

    (machines.files("host3") / "key").write_text(old_key)
    for record in (fabric.directory / "host3").glob("retired-key-*"):  # As on a machine installed afresh.
        record.unlink()
    machines.start("host3")
    machines.wait_for_problem("mismatch", "host3", "holds another key")


def test_a_rotation_that_stopped_in_its_last_step_goes_on_from_another_machine(machines: Machines) -> None:
    def rotate_on(source: str, condition: str, status: int) -> None:
        folders = [machines.files(node) for node in NODES if node != source]
        copy = "; ".join(f"cp -p {machines.files(source)}/key {to}/new; mv {to}/new {to}/key" for to in folders)
        machines.fabric.run("key", "rotate", "--copy-with", f"{condition} || exit 1; {copy}", "--timeout", "60s",
                            "--fabric", machines.files(source), status=status)

    machines.start_all()
    rotate_on("host0", f"[ $(wc -l < {machines.files('host0')}/key) != 2 ]", status=1)
    machines.wait_for(lambda status: any("+" not in keys and keys != "unknown" for keys in status["keys"]))
    rotate_on("controller", "true", status=0)


def test_an_upgrade_one_node_at_a_time(machines, tmp_path):
    fabric = machines.fabric
    machines.start_all()
    with Job(fabric, list(HOSTS), count=1 << 14) as job:
        for node in NODES:
            assert {header.protocol_version for header in data_headers(fabric, job, tmp_path)} == {5}
            machines.start(node, protocols="56")
            job.advance()
        machines.wait_until_well(protocol=6)
        job.advance()
        assert {header.protocol_version for header in data_headers(fabric, job, tmp_path)} == {6}

        # It is too late to go back, and the job does not need the controller that tries.
        machines.start("controller")
        machines.wait_for_problem("idle_controller", "controller",
                                  "speaks protocol 5, and the fabric protocol 6")
        job.advance()
        for node in NODES:
            machines.start(node, protocols="66")
            job.advance()
    machines.wait_until_well(protocol=6)
    assert "malformed" not in status_of(fabric)["discards"]


def test_a_host_that_speaks_another_protocol_is_refused(machines, library):
    fabric = machines.fabric
    machines.start_all(but="host3")
    machines.start("host3", protocols="67")
    words = "speaks protocol 6 to 7, and the fabric protocol 5"
    machines.wait_for_problem("mismatch", "host3", words)
    wait_for(lambda: f'event=refused error="host3 {words}' in machines.log("host3"), "its log")
    assert status_of(fabric)["controller"]["members"] == 3

    tensor = np.ones(8, np.float32)
    reduction = library.form(fabric, [3, 0], 0.5)[0].allreduce(tensor, tensor, SUM, RING)
    with pytest.raises(Failure, match=words) as failure:
        reduction.wait(PATIENCE)
    assert failure.value.status == REFUSED

    for node in NODES[:-1]:
        machines.start(node, protocols="56")
    machines.wait_until_well(protocol=6)


def test_whoever_calls_a_host_of_another_protocol_is_told_why_it_is_silent(machines: Machines, library: Library) -> None:
    fabric = machines.fabric
    machines.start_all()
    machines.start("host3", protocols="67")
    words = "host3 runs a release that cannot speak the fabric's protocol"

    def error_of_a_send() -> str:
        return fabric.run("send", __file__, "--from", "host0", "--to", "host3", "--timeout", "500ms", status=1).stderr

    wait_for(lambda: words in error_of_a_send(), "the controller's next poll")
    tensor = np.ones(8, np.float32)
    with pytest.raises(Failure, match=words):
        library.form(fabric, [0, 3], 0.5)[0].allreduce(tensor, tensor, SUM, RING).wait(PATIENCE)

    machines.start("host3")
    machines.wait_until_well()
    machines.processes["host3"].kill()
    machines.processes["host3"].wait()
    wait_for(lambda: words not in error_of_a_send(), "the news that it was upgraded")


def test_a_host_that_is_shut_out_is_no_longer_called_slow(machines):
    machines.start_all()
    job = Job(machines.fabric, list(HOSTS), count=1024)
    job.lateness = {3: 0.3}
    with job:
        machines.wait_for(lambda status: any(problem["subject"] == "host3" for problem in status["problems"]))
    (machines.files("host3") / "key").write_text("ab" * 32)
    machines.start("host3")
    machines.wait_for_problem("mismatch", "host3", "holds another key")


def test_a_host_with_a_wrong_key_is_named_and_joins_once_it_has_the_right_one(machines):
    (machines.files("host2") / "key").write_text("ab" * 32)
    machines.start_all(but="host2")
    machines.start("host2")
    machines.wait_for_problem("mismatch", "host2", "holds another key")
    wait_for(lambda: "controller holds another key" in machines.log("host2"), "its log")
    assert 'weft_host_mismatch{node="host2"} 1' in request(page_of(machines.fabric) + "metrics")[1]

    machines.processes["controller"].send_signal(signal.SIGKILL)
    machines.wait_for_problem("mismatch", "host2", "holds another key")
    (machines.files("controller") / "key").write_text("cd" * 32)
    machines.start("controller")
    machines.wait_for_problem("idle_controller", "controller", "holds another key")

    for node in "host2", "controller":
        shutil.copy2(machines.fabric.directory / "key", machines.files(node))
    machines.wait_until_well()


@pytest.mark.parametrize("old, new, words", [
    ('payload = "8896B"', 'payload = "2KiB"', "payload is 2KiB there and 8896B here"),
    ('nodes = "host1"', 'port = 18000\nnodes = "host1"', ":18001 there and "),
    ('nodes = "controller"', 'port = 18000\nnodes = "controller"', "the controller another address")])
def test_a_cluster_file_that_differs_is_named(machines, old, new, words):
    machines.edit("host1", old, new)
    machines.start_all(but="host1")
    machines.start("host1")
    machines.wait_for_problem("mismatch", "host1", words)


def test_a_planned_host_that_never_started_is_a_problem(machines):
    machines.start_all(but="host3")
    machines.wait_for_problem("absent_host", "host3", "has never joined")
    assert 'weft_node_up{node="host3"} 0' in request(page_of(machines.fabric) + "metrics")[1]
    machines.start("host3")
    machines.wait_until_well()


@pytest.mark.parametrize("first", ["controller", "host0"])
def test_a_fabric_of_protocol_4_names_what_does_not_fit_until_all_is_upgraded(
        machines: Machines, library: Library, first: str) -> None:
    for node in NODES:
        machines.start(node, protocols="44")
    machines.wait_until_well(protocol=4)
    wait_for(lambda: any(machines.fabric.directory.glob("host0/state/path-set*")), "the host's record")

    machines.start(first)
    words = "speaks protocol {}, and the fabric protocol {}".format(*((4, 5) if first == "controller" else (5, 4)))
    machines.wait_for_problem("mismatch", "host0", words)
    if first == "host0":
        wait_for(lambda: words in machines.log("host0"), "its log")
        with pytest.raises(Failure, match=words):
            library.form(machines.fabric, [0, 1], 0.5)[0].barrier().wait(PATIENCE)
        assert words in machines.fabric.run("send", __file__, "--from", "host0", "--to", "host1", "--timeout", "500ms", status=1).stderr

    machines.processes["host3"].kill()  # A host that stays down must not hold up the rest.
    machines.start_all(but="host3")
    with Job(machines.fabric, [0, 1, 2], count=1024):
        assert status_of(machines.fabric)["fabric"]["protocol"] == 5
