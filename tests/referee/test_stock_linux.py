"""weftd and weft-controller, unchanged and unprivileged, over switches that we did not write."""
import contextlib
import os
import sys
from pathlib import Path

import pytest

from c_api import Library, check_sum
from fabrics import wait_for
from linux_fabric import (CABLES, HOSTS, SPINES, LinuxFabric, bytes_sent, checksum_errors, inside,
                          lay_cables, run, set_checksum_offload)
from operating import Job, path_states, wait_for_status
from scenarios import TRAIN, outcomes, run_scenario, write_scenario

STRIPED = [0, 2, 1, 3]  # Every neighbour in the ring is on the other leaf.
COUNT = 1 << 16
STEP_BYTES = 2 * 1.5 * 4 * COUNT  # From one leaf to the other, in a step.
ALL_SPINES = [f"spine{spine}" for spine in range(SPINES)]


@pytest.fixture(scope="module", autouse=True)
def cables(installed):
    lay_cables()


@contextlib.contextmanager
def running(program, name, *options, planes: int = 1):
    with contextlib.closing(LinuxFabric(program, program.with_name(name), *options, planes=planes)) as fabric:
        fabric.set_up()
        fabric.start_programs()
        yield fabric


@pytest.fixture(scope="class")
def fabric(installed):
    with running(installed, "shaped", "--link-rate", "10Mbps") as fabric:
        yield fabric


def growth(counters, work):
    before = counters()
    work()
    return {name: count - before[name] for name, count in counters().items()}


def data_towards_leaf1():
    return {spine: bytes_sent(spine, "leaf1") for spine in ALL_SPINES}


def two_steps(fabric):
    with contextlib.closing(Job(fabric, STRIPED, COUNT)) as job:
        job.step()
        job.step()


def blamed(status):
    """For losing packets. On an emulated processor, a host or a link may rightly be called slow."""
    return {problem["subject"]: problem["kind"] for problem in status["problems"]
            if problem["kind"] in ("failed_link", "failed_switch", "lossy_link")}


class TestOnShapedLinks:
    def test_sums_are_right_and_cross_every_spine_in_their_class(self, fabric):
        sent = growth(data_towards_leaf1, lambda: two_steps(fabric))
        assert sum(sent.values()) >= 2 * STEP_BYTES
        assert min(sent.values()) >= 2 * STEP_BYTES / SPINES / 3
        assert 0 < sum(bytes_sent(spine, "leaf1", "priority") for spine in ALL_SPINES)
        assert [checksum_errors(host) for host in HOSTS] == [0] * len(HOSTS)
        status = wait_for_status(fabric, lambda status: not status["problems"], "a clean status")
        assert status["fabric"]["hosts_answering"] == len(HOSTS)

    def test_the_spines_count_just_the_paths_that_hosts_chose(self, fabric):
        """A drain tells only the hosts. Nothing changes on any switch."""
        for spine in "spine0", "spine2":
            fabric.run("drain", spine, "--timeout", "60s")
        sent = growth(data_towards_leaf1, lambda: two_steps(fabric))
        chosen = {spine for spine, state in path_states(fabric, "host0", "host2").items() if state != "drained"}
        assert {spine for spine in sent if sent[spine] > 0} == chosen == {"spine1", "spine3"}
        for spine in "spine0", "spine2":
            fabric.run("undrain", spine, "--timeout", "60s")

    @pytest.mark.parametrize("link, loss, witness", [("leaf0>spine1", "10%", ("spine1", "leaf1")),
                                                     ("spine2>leaf0", "100%", ("leaf1", "spine2"))])
    def test_a_silent_fault_is_found_named_and_avoided(self, fabric, link, loss, witness):
        """`witness` is the other link of the same path, whose counter the fault does not touch."""
        switch, port = link.split(">")
        with Job(fabric, STRIPED, COUNT) as job:
            run("tc", "-netns", switch, "qdisc", "replace", "dev", port, "root", "netem", "loss", loss)
            status = wait_for_status(fabric, lambda status: "failed_link" in blamed(status).values(), "a verdict")
            assert blamed(status) == {link: "failed_link"}
            job.advance(1)
            assert growth(lambda: {link: bytes_sent(*witness)}, job.advance) == {link: 0}

            fabric.configure(switch)
            wait_for_status(fabric, lambda status: not blamed(status), "the repair")
            before = bytes_sent(*witness)
            wait_for(lambda: bytes_sent(*witness) > before + STEP_BYTES / SPINES, "data to return")


@pytest.mark.parametrize("offload", ["off", "on"])
def test_batches_of_packets_arrive_with_right_checksums(installed, offload):
    """Unshaped hosts hand their kernel whole batches. If it refuses them, they fall back. With
    offload on at the hosts alone, a leaf finishes the checksums as a NIC would."""
    for leaf, host in CABLES[:len(HOSTS)]:
        set_checksum_offload(host, [leaf], offload)
    with (running(installed, f"offload-{offload}", "--unshaped", "--link-rate", "10Mbps") as fabric,
          contextlib.closing(Library(installed.with_name("libweft.so"))) as library):
        check_sum(library.form(fabric, STRIPED), COUNT)
        source = installed.with_name("weights")
        source.write_bytes(os.urandom(300_001))
        fabric.send_file(source, 0, 3)
        assert fabric.received(3, "weights").read_bytes() == source.read_bytes()
    assert [checksum_errors(host) for host in HOSTS] == [0] * len(HOSTS)


def test_a_scenario_runs_on_external_switches(installed):
    with contextlib.closing(LinuxFabric(installed, installed.with_name("lab"), "--link-rate", "10Mbps")) as fabric:
        fabric.set_up()
        for place in [[], *map(inside, HOSTS)]:
            fabric.spawn(*place, installed, "start")
        scenario = write_scenario(fabric.directory, [TRAIN | {"size": "256KiB", "steps": 2}], spines=SPINES,
                                  link_rate="10Mbps", switches="external")
        result = run_scenario(installed, scenario, "--fabric", fabric.directory)
    assert (outcomes(result), result["jobs"][0]["wrong"]) == (["ok", "ok"], 0)


def test_a_job_uses_two_interfaces_and_outlives_a_pulled_cable(installed: Path) -> None:
    with (running(installed, "planes", "--link-rate", "10Mbps", planes=2) as fabric,
          Job(fabric, STRIPED, COUNT) as job):
        sent = growth(lambda: {leaf: bytes_sent(leaf, "host0") for leaf in ("leaf0", "leaf2")}, job.advance)
        assert min(sent.values()) > sum(sent.values()) / 5
        run("ip", "-netns", "leaf0", "link", "set", "host0", "down")  # The host's end loses its carrier.
        job.advance()
        wait_for_status(fabric, lambda status: set(blamed(status)) == {"host0>leaf0", "leaf0>host0"}, "a verdict")

        fabric.configure("leaf0")
        wait_for_status(fabric, lambda status: not blamed(status), "the repair")
        wait_for(lambda: bytes_sent("leaf0", "host0") > STEP_BYTES, "data to return")
    assert [checksum_errors(host) for host in HOSTS] == [0] * len(HOSTS)


def test_this_network_would_notice_a_wrong_checksum(installed):
    """The filter corrects only packets to Weft's port."""
    with contextlib.closing(LinuxFabric(installed, installed.with_name("bare"), "--unshaped")) as fabric:
        fabric.set_up()
    send = ("import socket; socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)"
            ".sendto(b'x', ('fcbb:bb00:1000:2000:1001:8002::', 9))")
    run(*inside("host0"), sys.executable, "-S", "-c", send)
    wait_for(lambda: checksum_errors("host2") == 1, "the checksum to fail")
