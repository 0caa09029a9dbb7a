"""Filters that pass only the first lane's UDP port, which is the one that probes and votes use."""

from typing import Callable

import numpy as np
import pytest

import operating
from fabrics import PATIENCE, Fabric
from namespaces import namespace_of, needs_root
from surviving import Job, Player, job, weft

pytestmark = needs_root


def close_second_lane(fabric: Fabric, source: str, to: str) -> None:
    drop = "4,40 0 0 56,21 0 1 22343,6 0 0 2,6 0 0 4294967295"
    namespace = namespace_of(fabric, to)
    if "ffff:" not in namespace.run(f"tc qdisc show dev {source}"):
        namespace.run(f"tc qdisc add dev {source} clsact")
    namespace.run(f"tc filter add dev {source} ingress pref 1 bpf da bytecode '{drop}'")


def test_no_drain_leaves_only_a_link_that_closes_a_lane(
    make_fabric: Callable[..., Fabric],
) -> None:
    fabric = make_fabric("--switches", "kernel", "--lanes", 2, hosts_per_leaf=1)
    close_second_lane(fabric, "leaf0", "spine0")
    with operating.Job(fabric, [0, 1], count=1 << 20):
        operating.wait_for_status(
            fabric,
            lambda status: any(
                problem["subject"] == "leaf0>spine0>leaf1"
                for problem in status["problems"]
            ),
            "the path",
        )
        assert "would take away" in fabric.run("drain", "spine1", status=1).stderr


@pytest.mark.parametrize("source, to", [("leaf1", "host2"), ("host2", "leaf1")])
def test_survivors_leave_out_the_host_whose_lane_is_closed(
    make_fabric: Callable[..., Fabric], job: Job, source: str, to: str
) -> None:
    fabric = make_fabric("--switches", "kernel", "--lanes", 2)
    players = job.form(fabric, range(4), 6.0)
    close_second_lane(fabric, source, to)

    def step(player: Player) -> float | None:
        tensor = np.full(1 << 20, 1 << player.name, np.float32)
        try:
            player.group.step(tensor)
        except weft.ExcludedError:
            return None
        return tensor[-1]

    endings = [job.pool.submit(step, player) for player in players]
    assert [each.result(PATIENCE) for each in endings] == [0b1011, 0b1011, None, 0b1011]
