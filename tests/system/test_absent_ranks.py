"""Ranks that never join, or that their daemons forget. None may cost the whole timeout, or the job."""
import ctypes
import time

import pytest

from c_api import Library
from fabrics import PATIENCE, Fabric, wait_for
from surviving import NEVER, Job, Player, form_without_steps, job, restart, weft


def give_up_after(library: Library, player: Player, seconds: float) -> None:
    library.call("group_set_unreachable_timeout", player.group._handle, ctypes.c_double(seconds))


@pytest.mark.parametrize("hosts", [[0], [0, 2]], ids=["one host", "two hosts"])
def test_hosts_go_on_without_their_newcomers_that_never_come(fabric: Fabric, job: Job, hosts: list[int]) -> None:
    players = job.form(fabric, hosts, NEVER)
    late = [job.connect(fabric.socket(host)) for host in hosts]
    tickets = [client.draw_ticket() for client in late]
    (invitation,) = set(job.on_each(players, lambda each: each.group.admit(tickets)))
    groups = job.on_each(players, lambda each: each.group.shrink(grace=5)[0])
    assert [group.hosts for group in groups] == [hosts] * len(hosts)
    assert job.step(list(map(Player, groups)), 1) == tuple(range(len(hosts)))
    assert Player(late[0].accept(invitation)).step(1) is None


@pytest.mark.parametrize("hosts", [[0, 1, 2, 3], [0, 1, 1, 3], [0, 0, 0, 0]], ids=["alone", "beside another", "one host"])
def test_a_subset_misses_a_rank_that_went_before_it_joined(fabric: Fabric, job: Job, hosts: list[int]) -> None:
    *players, _, _ = job.form(fabric, hosts, NEVER)
    for client in job.clients[2:]:
        client.close()
    for barrier in [each.group.drop([3]).barrier() for each in players]:
        with pytest.raises(weft.PeerLostError, match="rank 2"):
            barrier.wait(PATIENCE)


def test_a_host_that_has_forgotten_its_rank_counts_as_unreachable(fabric: Fabric, job: Job, library: Library) -> None:
    player, _ = job.form(fabric, [0, 2], NEVER)
    fabric.run("fault", "kill", "host2")
    job.clients[1].close()
    for name in "memberships", "presence", "aborts":
        path = fabric.socket(2).with_name(name)
        path.rename(path.with_suffix(".lost"))
    fabric.run("fault", "heal")
    wait_for(lambda: not job.clients[0].is_cut_off_from(2))
    give_up_after(library, player, 2)
    assert job.step([player], 1) == (0,)


def test_a_rank_hears_that_it_is_left_out_though_its_host_cannot_vote(fabric: Fabric, job: Job) -> None:
    players = [Player(each.group.subset(range(4))) for each in job.form(fabric, [0, 1, 2, 2], NEVER)]
    fabric.run("fault", "blackhole", "host2-leaf1")
    kept = job.on_each(players[:2], lambda each: each.group.shrink(grace=0.1)[0])
    assert kept[0].hosts == [0, 1]
    fabric.run("fault", "heal")
    assert isinstance(job.pool.submit(players[2].group.shrink).exception(PATIENCE), weft.ExcludedError)


def test_a_successor_misses_a_rank_that_went_while_its_daemon_was_down(fabric: Fabric, job: Job) -> None:
    first, second, third, living, slow, lost = job.form(fabric, [0, 1, 1, 2, 2, 3], NEVER)
    lost.group.close()
    players = job.on_each([first, second, third, living], lambda each: Player(each.group.shrink(1)[0]))
    fabric.run("fault", "kill", "host2")
    slow.group.close()
    fabric.run("fault", "heal")
    assert [ending is not None for ending in job.on_each(players, lambda each: each.step(1))] == [True, True, True, False]


def test_a_vote_names_the_host_that_it_waits_for(fabric: Fabric, job: Job, capfd: pytest.CaptureFixture[str]) -> None:
    *players, _ = form_without_steps(fabric, job)
    fabric.run("fault", "blackhole", "host2-leaf1")
    shrinks = [job.pool.submit(each.group.shrink) for each in players]
    told: list[str] = []
    wait_for(lambda: told.append(capfd.readouterr().err) or "".join(told).count("unreachable: host2") >= 2)
    fabric.run("fault", "heal")
    for player in players:
        player.group.abort()
    assert all(each.exception(PATIENCE) for each in shrinks)


@pytest.mark.parametrize("waits_in", ["a vote", "a barrier"])
def test_restarts_put_off_no_timeout(fabric: Fabric, job: Job, library: Library, waits_in: str) -> None:
    _, player = job.form(fabric, [2, 0], NEVER)
    fabric.run("fault", "kill", "host2")
    if waits_in == "a vote":
        player.group.set_timeout(3)
        call = job.pool.submit(player.group.shrink)
    else:
        give_up_after(library, player, 3)
        call = job.pool.submit(player.group.barrier().wait)
    deadline = time.monotonic() + PATIENCE
    while not call.done():
        assert time.monotonic() < deadline
        time.sleep(2)
        restart(fabric, 0)
    assert isinstance(call.exception(), (weft.TimedOutError, weft.UnavailableError))


def test_a_rack_behind_a_wrong_mtu_is_given_up(fabric: Fabric, job: Job, library: Library) -> None:
    players = job.form(fabric, range(3), NEVER)
    for spine in range(2):
        fabric.run("fault", "blackhole", f"leaf1-spine{spine}", "--over", "1000B")
    assert job.clients[0].is_cut_off_from(2) and job.clients[2].is_cut_off_from(0)
    for player in players:
        give_up_after(library, player, 2)
    job.pool.submit(players[2].try_step, 1)
    assert job.step(players[:2], 1) == (0, 1)
