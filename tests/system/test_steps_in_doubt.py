"""What a step leaves behind when it fails, and what the calls after it then do."""
import ctypes
from typing import Callable

import numpy as np
import pytest

from c_api import LONG
from fabrics import PATIENCE, Fabric, wait_for
from surviving import NEVER, Job, Player, find_no_majority, form_without_steps, job, weft


def step_in_c(player: Player, *calls: tuple[np.ndarray, int | None], source: np.ndarray | None = None) -> None:
    """Each call is a sum, or a broadcast from the given root. Without a `source`, it is in place."""
    described = []
    for array, root in calls:
        kind = weft._calls.Kind.ALLREDUCE if root is None else weft._calls.Kind.BROADCAST
        described.append(weft._calls.Call(kind, player.group._type_of(array), rank=root or 0))
        described[-1].set_inputs([array if source is None else source])
        described[-1].set_outputs([array])
    weft._library.call("weft_step", player.group._handle, (weft._calls.Call * len(calls))(*described), len(calls), None, None)


def test_a_loss_in_the_barrier_is_told_by_the_next_step(fabric: Fabric, job: Job) -> None:
    """Since ranks that have passed the barrier could not tell it sooner."""
    victim, *players = form_without_steps(fabric, job)
    steps = [job.pool.submit(each.group.step, np.ones(4)) for each in players]
    victim.sum_as_in_a_step(np.ones(4)).wait()
    with pytest.raises(weft.Error):  # Some rank is then in the step's barrier, which meets no plain one.
        victim.group.barrier().wait()
    victim.group.abort()
    victim.group.close()
    first, other = (each.result(PATIENCE) for each in steps)
    assert first == other and first in (weft.StepOutcome([0, 1, 2], []), weft.StepOutcome([1, 2], [0]))
    assert [each.group.size for each in players] == [len(first.contributors)] * 2
    assert job.on_each(players, lambda each: first.lost + each.group.step(np.ones(4)).lost) == [[0], [0]]


def test_a_failed_step_leaves_the_buffers_of_its_broadcasts_alone(fabric: Fabric, job: Job) -> None:
    def differ(player: Player) -> list[int]:
        array = np.full(3, player.name)
        with pytest.raises(weft.Error):
            player.group.step(array, *[np.zeros(8)] * (player.name == 2), root=0)
        return list(array)

    assert job.on_each(job.form(fabric, range(3)), differ) == [[0] * 3, [1] * 3, [2] * 3]


def test_a_failed_step_leaves_the_input_of_an_earlier_send_alone(fabric: Fabric, job: Job) -> None:
    sender, other = job.form(fabric, range(2), NEVER)
    send = sender.group.send(kept := np.full(4, 7.0), 1)
    step = job.pool.submit(step_in_c, sender, (kept, None), (np.zeros(4), 1), source=np.ones(4))
    other.sum_as_in_a_step(np.ones(4)).wait()
    other.group.close()
    assert isinstance(step.exception(PATIENCE), weft.PeerLostError)
    with pytest.raises(weft.Error):
        send.wait()
    assert set(kept) == {7}


def test_a_repeated_step_keeps_its_root_and_tells_of_earlier_losses(fabric: Fabric, job: Job) -> None:
    victim, *players = job.form(fabric, range(4))
    victim.group.close()
    # The others join the successor by hand, so that their daemons do not vote there unasked.
    successors = job.on_each(players[1:], lambda each: each.group.shrink(1)[0])
    find_no_majority(Player(successors[0]), lambda group: group.shrink(1))  # It fails with no host to blame.
    early = players[0]
    find_no_majority(early, lambda group: group.step(np.zeros(1), root=2))
    assert (early.group.rank, early.group.size) == (1, 4)

    values = [np.array([float(name)]) for name in (1, 2, 3)]
    others = [job.pool.submit(group.step, value, root=1) for group, value in zip(successors, values[1:])]
    assert early.group.step(values[0], root=2) == weft.StepOutcome([1, 2, 3], [0])
    assert all(each.result(PATIENCE) for each in others) and values == [2, 2, 2]
    assert early.group.former_ranks == [1, 2, 3]


def test_a_repeated_step_whose_root_is_lost_costs_no_rank(fabric: Fabric, job: Job) -> None:
    *players, root = job.form(fabric, range(4))
    root.group.close()
    for player, (successor, _) in zip(players[1:], job.on_each(players[1:], lambda each: each.group.shrink(1))):
        player.group = successor
    for player in players:
        find_no_majority(player, lambda group: group.step(np.zeros(1), root=3))
    for attempt in [job.pool.submit(each.group.step, np.zeros(1), root=3) for each in players]:
        assert isinstance(attempt.exception(PATIENCE), weft.PeerLostError)
    assert job.step([Player(each.group) for each in players], 1) == (0, 1, 2)


def test_a_step_that_has_counted_gives_its_results_to_no_other(fabric: Fabric, job: Job) -> None:
    player, *by_hand = form_without_steps(fabric, job)
    attempt = job.pool.submit(player.group.step, np.ones(4))
    job.on_each(by_hand, lambda each: each.sum_as_in_a_step(np.ones(4)).wait())
    player.group.set_timeout(0.1)
    for barrier in [job.pool.submit(lambda each: each.group.barrier().wait(), each) for each in by_hand]:
        assert barrier.exception(PATIENCE)  # It fails the step's.
    assert isinstance(attempt.exception(PATIENCE), weft.TimedOutError)
    player.group.set_timeout(LONG)
    ticket = job.connect(fabric.socket(3)).draw_ticket()
    for call in player.group.shrink, lambda: player.group.admit([ticket]):
        with pytest.raises(weft.InvalidError, match="may yet count"):
            call()

    shrinks = [job.pool.submit(each.group.shrink, 1) for each in by_hand]
    for array, op in (np.full(4, 1000.0), "sum"), (np.ones(4), "max"):
        with pytest.raises(weft.InvalidError, match="same calls and inputs"):
            player.group.step(array, op=op)
    player.group.step(array := np.ones(4))
    assert list(array) == [3] * 4 and [each.result(PATIENCE)[1] for each in shrinks] == [1, 1]


@pytest.mark.parametrize("admitting", [2, 3])
def test_a_shrink_after_a_failed_admission_gives_the_least_that_was_held(fabric: Fabric, job: Job, admitting: int) -> None:
    players = form_without_steps(fabric, job)
    tickets = [job.connect(fabric.socket(3)).draw_ticket()]
    for player in players[:admitting]:
        find_no_majority(player, lambda group: group.admit(tickets))
    shrunk = job.on_each(players, lambda each: each.group.shrink(7 + each.name))
    assert [(group.former_ranks, least) for group, least in shrunk] == [([0, 1, 2], 7)] * 3


def test_a_root_that_all_know_to_be_gone_starts_nothing(fabric: Fabric, job: Job) -> None:
    *players, lost = job.form(fabric, range(3), NEVER)
    lost.group.close()
    players = job.on_each(players, lambda each: Player(each.group.shrink(1)[0]))
    job.on_each(players, lambda each: each.group.barrier().wait())
    barrier = players[1].group.barrier()
    assert isinstance(job.pool.submit(players[0].group.step, np.zeros(1), root=2).exception(PATIENCE), weft.InvalidError)
    players[0].group.barrier().wait()
    barrier.wait()


def test_a_newcomer_knows_who_is_new(fabric: Fabric, job: Job) -> None:
    first, lost, last = job.form(fabric, range(3), NEVER)
    lost.group.close()
    newcomer = job.connect(fabric.socket(3))
    tickets = [newcomer.draw_ticket()]
    (invitation,) = set(job.on_each([first, last], lambda each: each.group.admit(tickets)))
    assert newcomer.accept(invitation).former_ranks == first.group.former_ranks == [0, 2, None]
    assert first.group.admit([]) == invitation  # A later call has not changed the group.


def test_a_step_whose_outputs_overlap_is_refused_on_every_rank(fabric: Fabric, job: Job) -> None:
    def sum_and_broadcast(player: Player) -> list[list[float]]:
        matrix = np.full((2, 2), 1.0 + player.name)
        with pytest.raises(weft.InvalidError, match="overlap"):
            step_in_c(player, (matrix, None), (matrix[1], 0))
        step_in_c(player, (matrix[:, 0], None), (matrix[:, 1], 0))
        return matrix.tolist()

    assert job.on_each(job.form(fabric, range(2)), sum_and_broadcast) == [[[3, 1], [3, 1]]] * 2


@pytest.mark.parametrize("step", [lambda player, array: step_in_c(player, (array, None)),
                                  lambda player, array: player.group.step(array)], ids=["c", "numpy"])
@pytest.mark.parametrize("is_shared", [False, True])
def test_a_step_overwrites_no_unfinished_send(fabric: Fabric, job: Job, is_shared: bool,
                                              step: Callable[[Player, np.ndarray], object]) -> None:
    """Its receive comes only after the step."""
    sender, receiver = job.form(fabric, range(2))
    layers = job.clients[0].zeros(40 * 100, np.float64).reshape(40, 100) if is_shared else np.zeros((40, 100))
    layers[:] = 1
    sends = [sender.group.send(layer, 1) for layer in layers]
    stepping = job.pool.submit(step, sender, layers[-1])
    step(receiver, np.full(100, 10.0))
    for send in sends:
        receiver.group.receive(message := np.zeros(100), 0).wait()
        send.wait()
        assert set(message) == {1}
    stepping.result(PATIENCE)
    assert set(layers[-1]) == {11}


@pytest.mark.parametrize("has_ended", [False, True])
@pytest.mark.parametrize("readers", [1, 3])
def test_no_step_reads_what_a_failed_call_was_to_write(fabric: Fabric, job: Job, readers: int, has_ended: bool) -> None:
    *players, leaver = job.form(fabric, range(4), NEVER)
    outputs = [np.full(100, -1000.0) for _ in players]
    plain = [each.group.allreduce(np.ones(100), outputs[each.name]) for each in players]

    def play(player: Player) -> None:
        other = np.ones(100)
        if has_ended:
            wait_for(lambda: not plain[player.name]._is_under_way())
        with pytest.raises(weft.Error, match="earlier call" if player.name < readers else None):
            player.group.step(outputs[player.name] if player.name < readers else other)
        player.group.step(other)
        assert list(other) == [3] * 100

    endings = [job.pool.submit(play, each) for each in players]
    leaver.group.abort()
    leaver.group.close()
    for each in endings:
        each.result(PATIENCE)


@pytest.mark.parametrize("told_by", ["nothing", "its own error"])
def test_a_step_goes_on_beside_a_failed_call_that_owes_it_nothing(fabric: Fabric, job: Job, told_by: str) -> None:
    *players, leaver = job.form(fabric, range(4), NEVER)
    sources, outputs = np.ones((3, 4)), np.zeros((3, 4))
    plain = [each.group.allreduce(sources[each.name], outputs[each.name]) for each in players]
    leaver.group.abort()
    leaver.group.close()

    def play(player: Player) -> list[float]:
        array = sources[player.name]
        if told_by != "nothing":
            with pytest.raises(weft.Error):
                plain[player.name].wait()
            array = outputs[player.name]
            array[:] = 1
        player.group.step(array)
        return list(array)

    assert job.on_each(players, play) == [[3] * 4] * 3


@pytest.mark.parametrize("cause", ["a lost root", "a spoilt input"])
@pytest.mark.parametrize("empty", [{0}, {1, 2}])
def test_a_step_of_no_calls_fails_beside_one_that_fails(fabric: Fabric, job: Job, cause: str, empty: set[int]) -> None:
    *players, leaver = job.form(fabric, range(4), NEVER)
    outputs = np.zeros((3, 4))
    plain = [each.group.allreduce(np.ones(4), outputs[each.name]) for each in players]
    leaver.group.abort()
    leaver.group.close()

    def play(player: Player) -> list[float]:
        assert plain[player.name].done(PATIENCE)
        with pytest.raises(weft.MismatchError if player.name in empty else weft.Error):
            if player.name in empty:
                player.group.step()
            elif cause == "a lost root":
                player.group.step(np.ones(4), root=3)
            else:
                player.group.step(outputs[player.name])
        player.group.step()
        player.group.step(ones := np.ones(1))
        return list(ones)

    assert job.on_each(players, play) == [[3]] * 3
