"""Before `weft drain` and `weft cabling apply` call something safe to unplug, hosts test the rest with data."""
import os
import signal
import time
from typing import Callable

import pytest

from fabrics import PATIENCE, Fabric, wait_for
from namespaces import namespace_of, needs_root
from operating import Job, status_of

MakeFabric = Callable[..., Fabric]


def apply(fabric: Fabric, spine: int, status: int = 0) -> str:
    cables = [f"leaf{host // 2} -- host{host}" for host in range(4)] + [f"leaf{leaf} -- spine{spine}" for leaf in (0, 1)]
    drawing = fabric.directory.with_name("plan.dot")
    drawing.write_text("graph {\n" + "\n".join(cables) + "\n}\n")
    fabric.run("cabling", "update", drawing)
    return fabric.run("cabling", "apply", status=status).stderr


@pytest.mark.parametrize("planes, stuck, cable, needed, spare", [
    (1, "leaf0>spine0", "leaf0-spine0", "spine1", "spine0"),
    (1, "spine0>leaf1", "leaf1-spine0", "spine1", "spine0"),
    (2, "leaf3>host2", "leaf3-host2", "plane0", "spine0"),
    (2, "host1>leaf2", "leaf2-host1", "host1-leaf0", "plane1")])
def test_no_drain_counts_on_a_stuck_link_that_no_data_has_met(
        make_fabric: MakeFabric, planes: int, stuck: str, cable: str, needed: str, spare: str) -> None:
    fabric = make_fabric("--planes", planes)
    fabric.run("fault", "blackhole", stuck, "--data-only")
    refusal = fabric.run("drain", needed, status=1).stderr
    assert "would take away" in refusal and f"No test data came back over {cable}." in refusal
    assert status_of(fabric)["drains"] == []
    assert "It is safe to work on" in fabric.run("drain", spare).stdout
    fabric.run("undrain", spare)
    assert "NOT safe" in fabric.run("drain", needed, "--force").stdout
    fabric.run("fault", "heal")
    assert "It is safe to work on" in fabric.run("drain", needed).stdout


@needs_root
@pytest.mark.parametrize("peer", [1, 2])
def test_nor_on_a_stuck_port_beside_a_job_whose_calls_are_rare(make_fabric: MakeFabric, peer: int) -> None:
    fabric = make_fabric("--switches", "kernel", "--planes", 2)
    namespace_of(fabric, f"leaf{2 + peer // 2}").run(f"tc qdisc replace dev host{peer} parent 1:3 bfifo limit 1")
    job = Job(fabric, [0, peer], count=2048)
    job.lateness[1] = 0.3
    with job:
        job.advance(1)
        assert "would take away" in fabric.run("drain", "plane0", status=1).stderr


@pytest.mark.parametrize("fault", [["kill", "spine1"], ["blackhole", "spine1>leaf0", "--data-only"],
                                   ["blackhole", "leaf1>spine1", "--over", "1000B"]], ids=["dead", "stuck", "wrong MTU"])
def test_an_apply_swaps_the_only_spine_for_another_only_if_that_carries_data(fabric: Fabric, fault: list[str]) -> None:
    apply(fabric, spine=0)
    fabric.run("fault", *fault)
    assert "would take away" in apply(fabric, spine=1, status=1)
    assert status_of(fabric)["fabric"]["cabling_version"] == 1
    fabric.run("fault", "heal")
    wait_for(lambda: fabric.run("cabling", "apply", status=None).returncode == 0, "the spine to be back")


def test_a_drain_is_not_called_safe_if_the_other_path_sticks_before_all_have_confirmed(fabric: Fabric) -> None:
    fabric.run("fault", "pause", "host3")
    waiting = fabric.start("drain", "spine1", "--timeout", "100s")
    wait_for(lambda: status_of(fabric)["drains"], "the order")
    fabric.run("fault", "blackhole", "leaf0>spine0", "--data-only")
    fabric.run("fault", "heal", "host3")
    assert "NOT safe" in waiting.communicate(timeout=PATIENCE)[1] and waiting.returncode == 1


def test_an_interrupted_drain_does_not_overtake_a_later_undrain(fabric: Fabric) -> None:
    fabric.run("fault", "blackhole", "leaf0>spine0", "--data-only")
    drain = fabric.start("drain", "spine1")
    time.sleep(0.7)
    drain.send_signal(signal.SIGINT)
    drain.wait(PATIENCE)
    fabric.run("undrain", "spine1")
    fabric.run("fault", "heal")
    time.sleep(3)
    assert status_of(fabric)["drains"] == []


def test_a_drain_that_was_lifted_and_given_again_is_confirmed_again(fabric: Fabric) -> None:
    fabric.run("fault", "blackhole", "leaf0>spine0", "--data-only")
    first = fabric.start("drain", "spine1", "--force", "--timeout", "3s")
    wait_for(lambda: status_of(fabric)["drains"] or first.poll() is not None, "the drain")
    time.sleep(0.7)
    fabric.run("undrain", "spine1")
    os.kill(daemon := fabric.pid("host3"), signal.SIGSTOP)
    try:
        fabric.run("drain", "spine1", "--force", "--timeout", "300ms", status=1)
        time.sleep(0.5)
        had_ended = first.poll() is not None  # On a busy machine, perhaps before the undrain.
        assert first.wait(PATIENCE) == 1 or had_ended
    finally:
        os.kill(daemon, signal.SIGCONT)
