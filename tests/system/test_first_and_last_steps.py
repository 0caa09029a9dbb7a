"""Losses before a group's ranks have met, and after most of them have left."""
from typing import Callable

import numpy as np
import pytest

from fabrics import PATIENCE, Fabric
from surviving import NEVER, Job, Player, job, restart, weft


def join(fabric: Fabric, job: Job, hosts: list[int], timeout: float, ranks: int | None = None) -> list[Player]:
    """The first so many ranks. They start nothing."""
    clients = [job.connect(fabric.socket(host)) for host in hosts[:ranks]]
    group_id = clients[0].draw_group_id()
    return [Player(client.join(group_id, rank, hosts, timeout=timeout)) for rank, client in enumerate(clients)]


@pytest.mark.parametrize("first_call", ["step", "shrink", "admit"])
@pytest.mark.parametrize("lost", [0, 3])
def test_survivors_go_on_before_their_first_collective(fabric: Fabric, job: Job, lost: int, first_call: str) -> None:
    players = join(fabric, job, [0, 1, 1, 2], NEVER)
    players.pop(lost).group.close()
    names = [each.name for each in players]
    if first_call == "shrink":
        players = job.on_each(players, lambda each: Player(each.group.shrink()[0], names))
    if first_call == "admit":
        newcomer, names = job.connect(fabric.socket(3)), [*names, 4]
        tickets = [newcomer.draw_ticket()]
        invitation, *_ = job.on_each(players, lambda each: each.group.admit(tickets))
        players = [Player(group, names) for group in [*(each.group for each in players), newcomer.accept(invitation)]]
    assert job.step(players, 1) == tuple(names)


def test_a_majority_goes_on_without_a_rank_that_never_joins(fabric: Fabric, job: Job) -> None:
    players = join(fabric, job, [0, 1, 2], NEVER, ranks=2)
    survivors = job.on_each(players, lambda each: Player(each.group.shrink(grace=8)[0]))
    assert job.step(survivors, 1) == (0, 1)


def test_a_minority_that_has_met_nobody_does_not_go_on(fabric: Fabric, job: Job) -> None:
    (player,) = join(fabric, job, [0, 1, 2], 4, ranks=1)
    for call in lambda: player.group.step(np.zeros(1)), player.group.shrink:
        with pytest.raises(weft.TimedOutError, match="no majority"):
            call()


def test_ranks_with_different_lists_of_hosts_get_no_successor(fabric: Fabric, job: Job) -> None:
    clients = [job.connect(fabric.socket(host)) for host in range(2)]
    group_id = clients[0].draw_group_id()
    groups = [client.join(group_id, rank, [0, 1, 2 + rank], timeout=NEVER) for rank, client in enumerate(clients)]
    for shrink in [job.pool.submit(each.shrink) for each in groups]:
        assert isinstance(shrink.exception(PATIENCE), weft.MismatchError)


@pytest.mark.parametrize("restarts", [False, True])
def test_the_last_step_stands_although_most_have_left(make_fabric: Callable[..., Fabric], job: Job, restarts: bool) -> None:
    """Hosts 1 and 3 share no spine, and only they need each other to end a barrier."""
    fabric = make_fabric(leaves=4, hosts_per_leaf=1)
    players = job.form(fabric, range(4), NEVER)
    for cable in "leaf1-spine0", "leaf3-spine1":
        fabric.run("fault", "blackhole", cable)
    steps = [job.pool.submit(each.group.step) for each in players]
    for rank in 0, 2:
        steps[rank].result(PATIENCE)
        job.clients[rank].close()
    if restarts:
        restart(fabric, 0, 1, 2)
    assert not steps[1].done()
    players[3].group.abort()
    assert isinstance(steps[3].exception(PATIENCE), weft.AbortedError)
    fabric.run("fault", "heal")
    assert steps[1].result(PATIENCE) == steps[0].result()
    players[1].group.set_timeout(4)
    with pytest.raises(weft.TimedOutError, match="no majority"):
        players[1].group.step()
