"""Training goes on under torchft when a replica's host is cut off, and the replica rejoins."""
import threading
import time

import pytest
from torch.distributed import HashStore

import weft.torchft
from fabrics import wait_for
from replicas import VICTIM, Replicas

pytestmark = pytest.mark.timeout(900)


@pytest.mark.parametrize("fault", ["cable", "host", "process"])
def test_the_survivors_go_on_and_the_replica_rejoins(fabric, tmp_path, fault):
    replicas = Replicas(fabric, tmp_path / "job")
    for replica in range(3):
        replicas.wait_for_steps(replica, among=3)

    cut_at = replicas.cut(fault)
    for survivor in range(2):
        replicas.wait_for_steps(survivor, among=2, since=cut_at)

    mended_at = replicas.mend(fault)
    for replica in range(3):
        replicas.wait_for_steps(replica, among=3, since=mended_at)

    # The victim's last step before the cut may be one that the others failed and took again.
    weights = {}
    for step in replicas.steps(0) + replicas.steps(1) + replicas.steps(VICTIM, since=mended_at):
        assert weights.setdefault(step.number, step.weights) == step.weights, step
    assert len(set(weights.values())) == len(weights), "a step changed nothing"


@pytest.mark.parametrize("hosts, links, survivors", [
    ([0, 1, 3, 0, 1, 3], ["host3-leaf1"], 4),
    ([2, 3, 2, 0, 1], ["leaf1-spine0", "leaf1-spine1"], 3),
], ids=["replicas placed in turn", "two hosts cut off together"])
def test_the_largest_part_of_the_job_goes_on(fabric, tmp_path, hosts, links, survivors):
    replicas = Replicas(fabric, tmp_path / "job", hosts=hosts)
    replicas.wait_for_steps(0, among=len(hosts))
    for link in links:
        fabric.run("fault", "down", link)
    replicas.wait_for_steps(0, among=survivors, since=time.time())

    fabric.run("fault", "heal")
    replicas.wait_for_steps(0, among=len(hosts), since=time.time())


def test_one_of_two_replicas_that_are_parted_stays_away(make_fabric, tmp_path):
    """Both still reach the third."""
    fabric = make_fabric(leaves=3)
    replicas = Replicas(fabric, tmp_path / "job", hosts=[0, 2, 4])
    replicas.wait_for_steps(1, among=3)
    for link in "leaf0-spine0", "leaf2-spine1":
        fabric.run("fault", "down", link)
    replicas.wait_for_steps(1, among=2, since=time.time())

    fabric.run("fault", "heal")
    replicas.wait_for_steps(1, among=3, since=time.time())


def test_a_replica_behind_a_wrong_mtu_stays_away_until_that_is_mended(fabric, tmp_path):
    replicas = Replicas(fabric, tmp_path / "job")
    replicas.wait_for_steps(0, among=3)
    fabric.run("fault", "blackhole", "host3-leaf1", "--over", "1000B")
    replicas.wait_for_steps(0, among=2, since=time.time())

    fabric.run("fault", "heal")
    replicas.wait_for_steps(VICTIM, among=3, since=time.time())


def test_a_replica_whose_daemon_is_frozen_answers_the_roll_call(monkeypatch):
    """Its answer must not wait until connect() gives up."""
    thawed, gave_up = threading.Event(), threading.Event()

    def connect_to_frozen_daemon():
        thawed.wait(10)
        gave_up.set()
        raise weft.UnavailableError("the daemon does not answer")

    monkeypatch.setattr(weft.torchft, "connect", connect_to_frozen_daemon)
    with pytest.raises(weft.UnavailableError, match="replica 0 of this quorum is cut off"):
        weft.torchft.ProcessGroupWeft()._create_pg(HashStore(), 0, 1)
    assert not gave_up.is_set()
    thawed.set()


def test_a_job_starts_while_a_replica_is_cut_off(fabric, tmp_path):
    """Its first groups cannot be formed, just when all but one replica must copy the weights."""
    fabric.run("fault", "down", "host3-leaf1")
    replicas = Replicas(fabric, tmp_path / "job")
    replicas.wait_for_steps(0, among=2)
    wait_for(lambda: "got lighthouse quorum" in replicas.output(VICTIM), "the victim's quorum")
    replicas.wait_for_steps(0, among=2, since=time.time())

    fabric.run("fault", "heal")
    replicas.wait_for_steps(VICTIM, among=3)
    for replica in range(3):
        assert "got exception in recovery" not in replicas.output(replica)
