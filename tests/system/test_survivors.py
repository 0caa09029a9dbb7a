"""Groups that go on without a lost host, and take it back."""
import ctypes
import signal
import subprocess
import threading
from pathlib import Path
from typing import Callable

import numpy as np
import pytest

from c_api import INVALID, LONG, Library, failure_of
from fabrics import PATIENCE, Fabric
from surviving import NEVER, Job, Player, find_no_majority, form_without_steps, job, one_outcome, restart, sum_of, weft


def test_a_killed_process_costs_no_timeout_and_is_replaced_in_cpp(fabric: Fabric, program: Path, tmp_path: Path) -> None:
    here, binary = Path(__file__).parent, tmp_path / "surviving_rank"
    subprocess.run(["c++", "-std=c++17", "-pthread", "-Wall", "-Wextra", "-Werror", here / "surviving_rank.cc", "-o", binary,
                    f"-I{here.parents[1]}/include", program.with_name("libweft.so"), f"-Wl,-rpath,{program.parent}"],
                   check=True)
    output = subprocess.check_output([binary, *map(fabric.socket, range(3))], text=True, timeout=PATIENCE)
    first, second, third = output.splitlines()
    assert first.startswith("sum 35 of 3, copy 20")  # The death may fail that step's barrier here.
    assert second.startswith("sum 30 of 2, copy 20, rank 0 of 2")
    assert third == "sum 130 of 3, copy 100, rank 0 of 3, was 0"


@pytest.mark.parametrize("options", [[], ["--planes", 2], ["--lanes", 2]], ids=["plain", "planes", "lanes"])
def test_a_host_goes_with_all_its_ranks_and_comes_back(make_fabric: Callable[..., Fabric], job: Job, options: list) -> None:
    fabric = make_fabric(*options)
    players = job.form(fabric, [0, 1, 2, 0, 1, 2, 3], NEVER)
    endings = job.start(players[:4] + players[5:], 1)
    players[4].group.close()
    assert one_outcome(1, endings) == (0, 2, 3, 5, 6)
    assert [each.result() is None for each in endings] == [False, True, False, False, False, False]
    stayers = [players[name] for name in (0, 2, 3, 5, 6)]
    assert [(each.group.rank, each.group.hosts) for each in stayers] == [(rank, [0, 2, 0, 2, 3]) for rank in range(5)]

    clients = [job.clients[1], job.connect(fabric.socket(1)), job.connect(fabric.socket(3))]
    tickets = [client.draw_ticket() for client in clients]
    (invitation,) = set(job.on_each(stayers, lambda each: each.group.admit(tickets)))
    assert stayers[0].group.former_ranks == [0, 1, 2, 3, 4, None, None, None]
    groups = [each.group for each in stayers] + [client.accept(invitation) for client in clients]
    assert groups[-1].hosts == [0, 2, 0, 2, 3, 1, 1, 3]
    assert job.step(list(map(Player, groups)), 2) == tuple(range(8))


def test_a_cut_host_is_excluded_and_hears_so_after_all_daemons_have_restarted(fabric: Fabric, job: Job) -> None:
    *players, cut = job.form(fabric, range(3))
    fabric.run("fault", "blackhole", "host2-leaf1")
    shrunk = job.on_each(players, lambda each: each.group.subset(range(3)).shrink(7 + each.name, grace=0.1))
    assert [(group.rank, group.hosts, least) for group, least in shrunk] == [(0, [0, 1], 7), (1, [0, 1], 7)]
    cut.group.set_timeout(0.2)
    alone = cut.group.subset(range(3))
    with pytest.raises(weft.TimedOutError, match="no majority"):
        alone.shrink()

    restart(fabric, 0, 1, 2)
    fabric.run("fault", "heal")
    alone.set_timeout(LONG)
    with pytest.raises(weft.ExcludedError, match="host2"):
        alone.shrink()
    assert job.step([Player(group) for group, _ in shrunk], 1) == (0, 1)
    cut.group.set_timeout(LONG)
    assert job.step([*players, cut], 1) == (0, 1, 2)  # The parent has not failed.


def test_of_two_halves_only_that_of_the_first_rank_goes_on(fabric: Fabric, job: Job) -> None:
    players = job.form(fabric, [2, 0, 1, 3], timeout=1)
    for spine in range(2):
        fabric.run("fault", "blackhole", f"leaf0-spine{spine}")
    endings = job.start([players[0], players[3]], 1)
    for attempt in [job.pool.submit(each.try_step, 1) for each in players[1:3]]:
        assert isinstance(attempt.exception(PATIENCE), weft.TimedOutError)
    assert set(one_outcome(1, endings)) <= {0, 3}
    fabric.run("fault", "heal")
    assert job.on_each(players[1:3], lambda each: each.step(1)) == [None, None]


def test_a_step_whose_vote_finds_no_majority_ends_when_it_is_made_again(fabric: Fabric, job: Job) -> None:
    """The last rank makes its step by hand, and is cut off between the sums and the barrier."""
    first, last = job.form(fabric, [2, 0])[::-1]
    tensors = [np.full(4, 0.1, np.float32), np.full(4, 0.7, np.float32)]
    first.group.set_timeout(2)
    attempt = job.pool.submit(first.group.step, tensors[0])
    last.sum_as_in_a_step(tensors[1]).wait()
    last.group.set_timeout(LONG)
    message = last.group.receive(np.zeros(1), first.group.rank)
    first.group.send(np.zeros(1), last.group.rank).wait()
    message.wait()
    fabric.run("fault", "blackhole", "host2-leaf1")
    assert isinstance(attempt.exception(PATIENCE), weft.TimedOutError)
    assert tensors[0][0] == np.float32(0.1)
    last.group.abort()
    shrinking = job.pool.submit(last.group.shrink, 2)
    fabric.run("fault", "heal")
    first.group.set_timeout(LONG)
    assert first.group.step(tensors[0]) == weft.StepOutcome([0, 1], [])
    assert shrinking.result(PATIENCE)[1] == 2 and tensors[0].tobytes() == tensors[1].tobytes()


def test_a_vote_does_not_wait_for_ranks_that_are_in_another_group(fabric: Fabric, job: Job) -> None:
    players = job.form(fabric, range(4), NEVER)
    twins = [Player(each.group.subset(range(4))) for each in players]
    assert job.step(twins, 1) == (0, 1, 2, 3)
    job.clients[3].close()
    smaller, least_held = players[0].group.shrink(1)
    assert (smaller.hosts, least_held) == ([0, 1, 2], 1)
    assert job.step(twins[:3], 2) == (0, 1, 2)
    assert job.step([Player(smaller), *players[1:3]], 3) == (0, 1, 2)


def test_the_timeout_for_unreachable_hosts_holds_in_votes_and_successors(fabric: Fabric, job: Job, library: Library) -> None:
    first, second, _, leaver = job.form(fabric, range(4), NEVER)
    for each in first, second:
        library.call("group_set_unreachable_timeout", each.group._handle, ctypes.c_double(2))
    fabric.run("fault", "blackhole", "host2-leaf1")
    leaver.group.abort()
    leaver.group.close()
    assert job.step([first, second], 1) == (0, 1)
    fabric.run("fault", "blackhole", "host1-leaf0")
    assert job.step([first], 2) == (0,)


def test_a_group_stays_failed_once_a_daemon_has_voted_for_its_rank(fabric: Fabric, job: Job) -> None:
    first, idle, leaver = job.form(fabric, range(3), NEVER)
    leaver.group.close()
    assert first.group.shrink(1)[0].hosts == [0, 1]
    fabric.run("fault", "blackhole", "host1-leaf0")
    fabric.socket(1).with_name("memberships").unlink()
    restart(fabric, 1)
    with pytest.raises(weft.Error, match="has begun to shrink"):
        idle.group.barrier().wait(PATIENCE)


def test_a_rank_that_is_stuck_is_left_out(fabric: Fabric, job: Job) -> None:
    first, stuck = job.form(fabric, [0, 2], timeout=1)
    assert job.step([first], 1) == (0,)
    assert stuck.step(1) is None


def test_a_newcomer_that_never_comes_is_lost_again(fabric: Fabric, job: Job) -> None:
    (player,) = job.form(fabric, [0], timeout=1)
    late = job.connect(fabric.socket(2))
    invitation = player.group.admit([late.draw_ticket()])
    assert job.step([Player(player.group)], 1) == (0,)
    assert Player(late.accept(invitation)).step(1) is None


def test_steps_go_on_after_an_admission_that_found_no_majority(fabric: Fabric, job: Job) -> None:
    players = form_without_steps(fabric, job)
    tickets = [job.connect(fabric.socket(3)).draw_ticket()]
    for player in players:
        find_no_majority(player, lambda group: group.admit(tickets))
    assert job.step(players, 1) == (0, 1, 2)


def test_a_newcomer_to_a_failed_group_counts_steps_as_the_others_do(fabric: Fabric, job: Job) -> None:
    players = form_without_steps(fabric, job)
    find_no_majority(players[0], lambda group: group.shrink(7))
    newcomer = job.connect(fabric.socket(3))
    tickets = [newcomer.draw_ticket()]
    (invitation,) = set(job.on_each(players, lambda each: each.group.admit(tickets)))
    victim, *players = map(Player, [each.group for each in players] + [newcomer.accept(invitation)])

    endings = [job.pool.submit(lambda player: (player.step(1), player.step(2)), each) for each in players]
    tensor = sum_of(1, [victim.name]).input(0)
    for request in [victim.sum_as_in_a_step(part) for part in (tensor[:1000], tensor[1000:])]:
        request.wait()
    victim.group.close()
    (first, second), *others = (each.result(PATIENCE) for each in endings)
    assert others == [(first, second)] * 2
    assert second and sum_of(2, (1, 2, 3)).flaws(np.frombuffer(second.bits, np.float32)) == {}


def test_ranks_that_went_under_earlier_daemons_cost_no_timeout(fabric: Fabric, job: Job) -> None:
    players = job.form(fabric, range(4), NEVER)
    for lost in players[2:]:  # Two, since the one that is blamed is not waited for.
        lost.group.close()
    restart(fabric, 2, 3)
    assert job.step(players[:2], 1) == (0, 1)


def test_single_ranks_can_be_dropped_without_a_majority(fabric: Fabric, job: Job) -> None:
    players = job.form(fabric, [0, 1, 2, 2, 2])
    players[0].group.abort()
    groups = [players[name].group.drop([3, 0, 1]) for name in (2, 4)]
    assert [(each.rank, each.former_ranks) for each in groups] == [(0, [2, 4]), (1, [2, 4])]
    assert job.step(list(map(Player, groups)), 1) == (0, 1)


def test_errors_have_one_outcome_too_and_leave_a_sound_group(fabric: Fabric, job: Job) -> None:
    *players, root = job.form(fabric, range(3), NEVER)

    def all_raise(kind: type, work: Callable[[Player], object]) -> None:
        for attempt in [job.pool.submit(work, each) for each in players]:
            assert isinstance(attempt.exception(PATIENCE), kind)
        assert job.step([Player(each.group) for each in players], 1) == (0, 1)

    root.group.close()
    all_raise(weft.PeerLostError, lambda each: each.group.step(np.zeros(3), root=2))
    all_raise(weft.MismatchError, lambda each: each.group.step(np.zeros(3 + each.name)))
    tickets = [job.connect(fabric.socket(3)).draw_ticket() for _ in players]
    all_raise(weft.MismatchError, lambda each: each.group.admit([tickets[each.name]]))


def test_a_step_meets_no_plain_call(fabric: Fabric, job: Job) -> None:
    first, second = job.form(fabric, range(2))
    tensor = np.ones(4)
    step = job.pool.submit(first.group.step, tensor)
    with pytest.raises(weft.MismatchError), second.group:
        second.group.allreduce(np.ones(4)).wait()
    assert step.result(PATIENCE).contributors == [0] and list(tensor) == [1] * 4


def test_an_interrupt_ends_the_wait_for_a_vote(fabric: Fabric, job: Job) -> None:
    group = job.form(fabric, range(3), NEVER)[0].group.subset(range(3))
    threading.Timer(0.2, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1]).start()
    previous = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        group.shrink()
    signal.signal(signal.SIGUSR1, previous)


def test_wrong_calls_harm_no_group(fabric: Fabric, job: Job, library: Library) -> None:
    (player,) = job.form(fabric, [0])
    group, newcomer, stranger = player.group, job.connect(fabric.socket(1)), job.connect(fabric.socket(1))
    ticket = newcomer.draw_ticket()

    def refuses(words: str, action: Callable[..., object], *arguments: object) -> None:
        with pytest.raises(weft.InvalidError, match=words):
            action(*arguments)

    refuses("damaged", group.admit, [bytes([ticket[0] ^ 2]) + ticket[1:]])
    refuses("at once", group.admit, [ticket, stranger.draw_ticket()])
    refuses("may lose a host", lambda: group.step(np.ones(4), algorithm="halving-doubling"))
    refuses("is dropped", group.drop, [0])
    refuses("not one of", group.drop, [1])
    invitation = group.admit([ticket])
    refuses("admitted already", group.admit, [ticket])
    refuses("no unused ticket", stranger.accept, invitation)
    for length in range(len(invitation)):
        refuses("damaged", newcomer.accept, invitation[:length])
    joined = newcomer.accept(invitation)
    refuses("no unused ticket", newcomer.accept, invitation)
    assert job.step([Player(group), Player(joined)], 1) == (0, 1)

    (raw,) = library.form(fabric, [0])
    gather = weft._calls.Call(weft._calls.Kind.ALLGATHER)
    for name, *arguments in [("step", None, 1, None, None), ("step", ctypes.byref(gather), 1, None, None),
                             ("group_shrink", 0, 0.0, None, None), ("group_admit", None, 1),
                             ("group_drop", None, 1, None), ("group_invitation", None, 0)]:
        assert failure_of(lambda name=name, arguments=arguments: library.call(name, raw.handle, *arguments)).status == INVALID
    raw.barrier().wait()


@pytest.mark.parametrize("learns_early", [False, True])
@pytest.mark.parametrize("lost", [0, 2])
def test_a_step_whose_root_is_lost_fails_on_every_rank(fabric: Fabric, job: Job, lost: int, learns_early: bool) -> None:
    players = job.form(fabric, [0, 1, 2], NEVER)
    assert one_outcome(1, job.start(players, 1)) == (0, 1, 2)
    others = players[:lost] + players[lost + 1:]
    players[lost].group.close()
    if learns_early:  # As when the death fails the last step's barrier there. That rank is then another, or none.
        others[0].group, _ = others[0].group.shrink(1)

    def broadcast_twice(player: Player) -> float:
        value = np.array([10.0 + others.index(player)])
        with pytest.raises(weft.Error):
            player.group.step(value, root=lost)
        assert value[0] == 10 + others.index(player)
        player.group.step(value, root=0)
        return value[0]

    assert job.on_each(others, broadcast_twice) == [10, 10]


def test_a_root_that_has_long_gone_is_refused_by_old_ranks_and_newcomers_alike(fabric: Fabric, job: Job) -> None:
    players = job.form(fabric, [0, 1, 2, 2], NEVER)
    assert job.step(players, 1) == (0, 1, 2, 3)
    for player in players[2:]:
        player.group.close()
    stayers = players[:2]
    assert job.step(stayers, 2) == (0, 1)
    client = job.connect(fabric.socket(3))
    tickets = [client.draw_ticket()]
    (invitation,) = set(job.on_each(stayers, lambda each: each.group.admit(tickets)))

    def go_on(player: Player) -> float:
        value = np.array([10.0 + player.group.rank])
        with pytest.raises(weft.InvalidError):
            player.group.step(value, root=3)
        player.group.step(value, root=0)
        return value[0]

    assert job.on_each([*stayers, Player(client.accept(invitation))], go_on) == [10, 10, 10]
