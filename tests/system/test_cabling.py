"""Fabrics from a cabling plan: real names, uneven leaves, missing cables, and changes under a job.
tests/referee does the same on stock switches, where hosts also change their addresses."""
import contextlib
import json
import re
import shutil
import signal
import subprocess
import time

import numpy as np
import pytest

from c_api import check_sum, failure_of, wait_all
from fabrics import wait_for
from halls import SMALL_ROOM, Hall, loopback, split_off_switches, start, stop, wait_for_hosts, without
from namespaces import needs_root
from operating import Job, page_of, path_states, request, wait_for_status

# The leaves have two hosts, one and one. leaf-c has no cable to spine-x.
CABLES = ["leaf-a:swp1 gpu-a1:eth1", "leaf-a:swp2 gpu-a2:eth1", "leaf-b:swp1 gpu-b1:eth1", "leaf-c:swp1 gpu-c1:eth1",
          "leaf-a:swp31 spine-x:swp1", "leaf-a:swp32 spine-y:swp1",
          "leaf-b:swp31 spine-x:swp2", "leaf-b:swp32 spine-y:swp2", "leaf-c:swp32 spine-y:swp3"]
HOSTS = ["gpu-a1", "gpu-b1", "gpu-a2", "gpu-c1"]
NEW_LEAF = ["leaf-d:swp1 gpu-d1:eth1", "leaf-d:swp32 spine-y:swp4"]
NEW_SPINE = ["leaf-a:swp33 spine-z:swp1", "leaf-b:swp33 spine-z:swp2"]


@pytest.fixture
def hall(program, tmp_path):
    """Nothing of it runs yet."""
    with contextlib.closing(Hall(program, tmp_path / "fabric")) as made:
        yield made


def bring_up(hall):
    """The launcher runs the switches alone. The rest are the product's own programs, which this returns."""
    hall.run("init", "--cabling", hall.write_plan(CABLES), *SMALL_ROOM, "--port", 17000, loopback())
    split_off_switches(hall)
    hall.start("start", "--machine", 0, stderr=None)
    controller = start(hall, "weft-controller")
    daemons = {name: start(hall, "weftd", name) for name in HOSTS}
    wait_for_hosts(hall, 4)
    return controller, daemons


@pytest.mark.parametrize("switches", ["process", pytest.param("kernel", marks=needs_root)])
def test_the_plans_names_are_used_everywhere(hall, switches, tmp_path):
    hall.up("--cabling", hall.write_plan(CABLES), "--switches", switches)
    assert "3 leaves, 2 spines" in hall.run("status", status=None).stdout
    assert set(path_states(hall, "gpu-a1", "gpu-b1")) == {"spine-x", "spine-y"}
    assert set(path_states(hall, "gpu-a1", "gpu-c1")) == {"spine-y"}
    assert "last healthy path from leaf-a to leaf-c" in hall.run("drain", "spine-y", status=1).stderr
    assert hall.json("drain", "leaf-b-spine-x")["drains"] == ["leaf-b>spine-x", "spine-x>leaf-b"]
    hall.run("undrain", "leaf-b-spine-x")
    (tmp_path / "weights").write_text("1")
    assert "saved on gpu-c1" in hall.run("send", tmp_path / "weights", "--from", "gpu-a2", "--to", "gpu-c1").stdout

    with Job(hall, hall.numbers(*HOSTS)) as job:
        hall.run("fault", "blackhole", "leaf-a>spine-x")
        wait_for_status(hall, lambda status: "leaf-a>spine-x" in [link["link"] for link in status["failed_links"]],
                        "a verdict")
        assert 'link="leaf-a>spine-x"' in request(page_of(hall) + "metrics")[1]
        hall.run("fault", "kill", "spine-x")
        wait_for_status(hall, lambda status: "spine-x" in [problem["subject"] for problem in status["problems"]],
                        "the spine's death")
        job.advance()
        assert "healed fault 1: kill spine-x" in hall.run("fault", "heal").stdout


def test_hosts_leaves_and_spines_come_and_go_under_a_job(hall, library):
    controller, daemons = bring_up(hall)

    with Job(hall, hall.numbers("gpu-a1", "gpu-b1", "gpu-a2")) as job:
        # With the controller down, only the new host is refused.
        stop(controller)
        cables = CABLES + NEW_LEAF + NEW_SPINE
        assert "add leaf-d" in hall.update(cables)
        daemons["gpu-d1"] = start(hall, "weftd", "gpu-d1")
        wait_for(hall.socket("gpu-d1").exists, "the new daemon")
        assert "no controller is serving" in hall.run("cabling", "apply", "--timeout", "1s", status=1).stderr
        check_sum(library.form(hall, hall.numbers("gpu-a1", "gpu-c1")))
        old_host = library.connect(hall.socket("gpu-a1"))
        alone = old_host.join(old_host.draw_id(), 0, hall.numbers("gpu-a1", "gpu-d1"))
        assert "gpu-a1 does not know" in str(failure_of(lambda: alone.barrier().wait()))
        job.advance()

        controller = start(hall, "weft-controller")
        wait_for_hosts(hall, 4)
        assert "add spine-z" in hall.apply().stdout
        wait_for_hosts(hall, 5)
        check_sum(library.form(hall, hall.numbers("gpu-d1", "gpu-a1", "gpu-c1")))
        assert set(path_states(hall, "gpu-a1", "gpu-b1")) == {"spine-x", "spine-y", "spine-z"}
        job.advance()

        # A spine and a leaf go, another spine changes its number, and a host moves to another leaf.
        hall.update(without(cables, "spine-x", "leaf-d", "leaf-c") + ["leaf-b:swp2 gpu-c1:eth1"])
        assert "while its daemon is running" in hall.apply(status=1).stderr
        stop(daemons["gpu-d1"])
        stop(daemons["gpu-c1"])
        hall.apply()
        job.advance()
        hall.update(without(cables, "spine-x", "leaf-d", "leaf-c") + ["leaf-b:swp2 gpu-c1:eth1"],
                    {"spine-y": "number=0"})
        assert "add spine-y (number 0)" in hall.apply().stdout
        shutil.rmtree(hall.directory / "gpu-c1")
        start(hall, "weftd", "gpu-c1")
        wait_for_hosts(hall, 4)
        check_sum(library.form(hall, hall.numbers(*HOSTS)))
        job.advance()

        # A controller with an empty disk, and files from before all this, undoes none of it.
        stop(controller)
        shutil.rmtree(hall.directory / "controller")
        old_files = hall.directory.with_name("old")
        start(hall, "weft-controller", "--fabric", old_files)
        wait_for_hosts(hall, 4)
        fabric = json.loads(hall.run("status", "--json", status=None).stdout)["fabric"]
        assert (fabric["cabling_version"], fabric["spine_names"]) == (4, ["spine-y", "spine-z"])
        job.advance()


def test_a_removed_spine_is_forgotten_and_unplugging_it_harms_nothing(hall):
    hall.up("--cabling", hall.write_plan(CABLES))
    with Job(hall, hall.numbers(*HOSTS)) as job:
        hall.run("fault", "blackhole", "leaf-a>spine-x")
        wait_for_status(hall, lambda status: status["failed_links"], "a verdict")
        hall.update(without(CABLES, "spine-x"))
        hall.apply()
        hall.run("fault", "down", "leaf-b-spine0")  # By its number, since it has no name any more.
        job.advance(4)
        assert set(path_states(hall, "gpu-a1", "gpu-b1")) == {"spine-y"}
        wait_for_status(hall, lambda status: not status["problems"], "a clean status")

        hall.run("fault", "heal")
        hall.update(CABLES)
        hall.apply()
        wait_for(lambda: path_states(hall, "gpu-a1", "gpu-b1")["spine-x"] == "in use", "its return")
        job.advance()


def test_an_order_that_is_undone_while_it_waits_for_a_host_is_not_called_safe(hall):
    _, daemons = bring_up(hall)

    def begin(*command):
        return hall.start(*command, "--force", "--timeout", "100s", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def expect_overtaken(waiting):
        daemons["gpu-c1"].send_signal(signal.SIGCONT)
        said = waiting.communicate()[0]
        assert waiting.returncode == 1 and "overtook this one" in said and "safe" not in said, said

    daemons["gpu-c1"].send_signal(signal.SIGSTOP)
    drain = begin("drain", "spine-x")
    wait_for_status(hall, lambda status: status["drains"], "the drain")
    hall.run("undrain", "spine-x", "--timeout", "1ms", status=1)
    expect_overtaken(drain)

    daemons["gpu-c1"].send_signal(signal.SIGSTOP)
    hall.update(without(CABLES, "spine-x"))
    removal = begin("cabling", "apply")
    wait_for_status(hall, lambda status: status["fabric"]["cabling_version"] == 2, "the removal")
    hall.update(CABLES)
    hall.run("cabling", "apply", "--force", "--timeout", "1ms", status=1)
    expect_overtaken(removal)


def test_a_job_whose_host_is_removed_by_force_fails_and_names_it(hall, library):
    hall.up("--cabling", hall.write_plan(CABLES))
    ranks = library.form(hall, hall.numbers("gpu-a1", "gpu-c1"))
    check_sum(ranks)
    hall.update(without(CABLES, "leaf-c"))
    hall.apply("--force")
    assert "does not know gpu-c1" in str(failure_of(lambda: check_sum(ranks)))
    check_sum(library.form(hall, hall.numbers("gpu-a1", "gpu-b1")))


@pytest.mark.parametrize("work", ["send", "sum"])
def test_a_host_whose_disk_predates_a_peer_resumes_its_work_with_it(hall, library, work):
    """Nobody answers the restarted host at first, so it falls back on the plan that its disk has."""
    controller, daemons = bring_up(hall)
    disk, backup = hall.directory / "gpu-a1/state", hall.directory.with_name("backup")
    time.sleep(1)  # For its plan to reach the disk.
    shutil.copytree(disk, backup)
    hall.update(CABLES + NEW_LEAF)
    daemons["gpu-d1"] = start(hall, "weftd", "gpu-d1")
    hall.apply()
    wait_for_hosts(hall, 5)

    old, new = library.form(hall, hall.numbers("gpu-a1", "gpu-d1"))
    values = np.arange(1 << 22)
    outputs = [each.client.share(np.zeros_like(values)) for each in (old, new)]
    requests = ([old.send(values, 1), new.receive(outputs[1], 0)] if work == "send" else
                [each.allreduce(values, outputs[each.rank]) for each in (old, new)])
    wait_for(lambda: outputs[1].any(), "the first bytes")
    stop(daemons.pop("gpu-a1"))
    shutil.rmtree(disk)
    backup.rename(disk)
    for process in controller, *daemons.values():
        process.send_signal(signal.SIGSTOP)
    start(hall, "weftd", "gpu-a1")
    time.sleep(4)
    for process in controller, *daemons.values():
        process.send_signal(signal.SIGCONT)
    wait_all(requests)
    assert np.array_equal(outputs[1], values if work == "send" else 2 * values)


AIR = """graph "hall" {
  // NVIDIA Air gives each node's function, and draws the management network too.
  "oob-mgmt-switch" [function="oob-switch"]
  "r1-tor" [function="leaf" os="cumulus-vx-5.9"]
  "core1" [function="spine"]
  "n1" [function="host" mgmt_ip="10.0.0.1"]
  "n2" [function="host" mgmt_ip="10.0.0.2"]
  "n1":"eth0" -- "oob-mgmt-switch":"swp1"
  "n1":"eth1" -- "r1-tor":"swp7"
  "r1-tor":"swp3" -- "n2":"eth1"
  "core1":"swp1" -- "r1-tor":"swp49"
}
"""


def describe(hall, text, *options, status=0):
    plan = hall.directory.with_name("plan.dot")
    plan.write_text(text)
    return hall.run("init", "--switches", "external", "--link-rate", "100Gbps", "--cabling", plan, *options,
                    "127.0.0.1", status=status)


def test_exports_use_the_plans_ports_and_what_is_shown_reads_back(hall):
    describe(hall, AIR)
    routes = re.findall(r"route replace fcbb:bb00:(\w+)::/48 via \S+ dev (\S+)", hall.run("export", "linux", "r1-tor").stdout)
    assert routes == [("8000", "swp7"), ("8001", "swp3"), ("2000", "swp49")]
    assert list(json.loads(hall.run("export", "sonic", "r1-tor", "--only-to", "n2").stdout)["PORT"]) == ["swp3"]
    shown = hall.directory.with_name("shown.dot")
    shown.write_text(hall.run("cabling", "show").stdout)
    assert "version 1 already" in hall.run("cabling", "update", shown).stdout


@pytest.mark.parametrize("extra, complaint", [
    ('"n3":"eth1" -- -- "r1-tor"', "syntax error in line 12"),
    ('"n3":"eth1" -- "r1-tor":"swp7"', "plan.dot:12: r1-tor:swp7 is already in use, on line 9"),
    ('"n1":"eth2" -- "r1-tor":"swp8"', "plan.dot:12: n1 already has a cable, on line 9"),
    ('"core1":"swp2" -- "r1-tor":"swp50"', "plan.dot:12: core1 and r1-tor are already joined, on line 11"),
    ('"n3":"eth1" -- "core1":"swp9"', "plan.dot:12: this joins the host n3 to the spine core1"),
    ('"leaf9":"swp1" -- "r1-tor":"swp9"', "plan.dot:12: this joins the leaf leaf9 to the leaf r1-tor"),
    ('"leaf9":"swp1" -- "n3":"eth1"', "plan.dot:12: leaf9 and r1-tor have no spine in common"),
    ('"n3" [function="host"]', "plan.dot:12: n3 has no cable"),
    ('"n3" [function="superspine"]', 'plan.dot:12: n3 has the function "superspine"'),
    ('"../n3" -- "r1-tor"', 'plan.dot:12: "../n3" cannot be a name'),
    ('"n3" -- "r1-tor":"$(reboot)"', 'plan.dot:12: "$(reboot)" cannot be the name of a port'),
    ('"n3" [mgmt_ip="10.0.0.2"] "n3" -- "r1-tor"', "plan.dot:12: n2 and n3 both have the address 10.0.0.2"),
    ('"n3" [number=99] "n3" -- "r1-tor"', "plan.dot:12: n3 cannot have the number 99; give it a free one from 0 to 2"),
    ('"n3" -- "r1-tor"\n"n4" -- "r1-tor"', "plan.dot:13: there is no room for n4: the fabric was made with --hosts-per-leaf 3")])
def test_a_bad_plan_is_refused_by_line(hall, extra, complaint):
    assert complaint in describe(hall, AIR.replace("\n}", f"\n{extra}\n}}"), *SMALL_ROOM, status=2).stderr
    assert not hall.directory.exists()
