"""No call reads the output of a failed one until the application has been given its error (docs/api.md)."""
import ctypes
import threading
from dataclasses import dataclass
from typing import Callable, ContextManager

import numpy as np
import pytest

from c_api import ABORTED, OK, PENDING, Library
from fabrics import PATIENCE, Fabric, wait_for
from surviving import NEVER, Job, Player, job, weft

STALE = -1000.0
REFUSAL = "an earlier call that was to write"


@dataclass
class Rank:
    """One of three, whose all-reduce into `output` fails since a fourth has left."""

    client: "weft.Client"
    group: "weft.Group"
    other: "weft.Group"  # Of the same three, and sound.
    output: np.ndarray
    barrier: "weft.Request[None]"  # It fails too.
    request: "weft.Request[np.ndarray] | None"

    def go_on(self) -> None:
        self.group.step(np.ones(4))
        assert self.group.size == 3

    def await_end(self) -> None:
        assert self.request is not None and self.request.done(PATIENCE)

    def ask(self) -> None:
        assert self.request is not None
        with pytest.raises(weft.Error):
            self.request.wait()


def lose(leaver: Player) -> None:
    leaver.group.abort()
    leaver.group.close()


def play(fabric: Fabric, job: Job, script: Callable[[Rank], object], is_shared: bool = False) -> None:
    *players, leaver = job.form(fabric, range(4), NEVER)
    ranks = []
    for client, player in zip(job.clients, players):
        output = client.zeros(64, np.float64) if is_shared else np.zeros(64)
        output[:] = STALE
        group = player.group
        ranks.append(Rank(client, group, group.subset(range(3)), output, group.barrier(), group.allreduce(np.ones(64), output)))
    endings = [job.pool.submit(script, rank) for rank in ranks]
    lose(leaver)
    for each in endings:
        each.result(PATIENCE)


def refused() -> ContextManager:
    return pytest.raises(weft.AbortedError, match=REFUSAL)


def get_another_error(rank: Rank) -> None:
    with pytest.raises(weft.Error):
        rank.barrier.wait()


def be_refused_a_start(rank: Rank) -> None:
    rank.await_end()
    with pytest.raises(weft.Error):
        rank.group.barrier()


def be_refused_a_step(rank: Rank) -> None:
    with refused():
        rank.group.step(rank.output)


def drop_the_request(rank: Rank) -> None:
    rank.await_end()
    rank.request = None


BETWEEN: dict[str, Callable[[Rank], object]] = {
    "nothing": lambda rank: None,
    "polling it": Rank.await_end,
    "polling another": lambda rank: rank.barrier.done(PATIENCE),
    "another's error": get_another_error,
    "a failed start": be_refused_a_start,
    "a refused step": be_refused_a_step,
    "dropping it": drop_the_request,
}
READERS: dict[str, Callable[["weft.Group", np.ndarray], object]] = {
    "a step": lambda group, array: group.step(array),
    "an all-reduce": lambda group, array: group.allreduce(array, np.zeros(array.shape)).wait(),
    "a send": lambda group, array: group.send(array, group.rank).wait(0.1),
}


def read_and_be_refused(read: Callable[["weft.Group", np.ndarray], object], group: "weft.Group", array: np.ndarray) -> None:
    """A rank may first hear of another's refusal, which quotes the same."""
    with refused():
        read(group, array)


@pytest.mark.parametrize("between, reader", [(each, "a step") for each in BETWEEN] + [("nothing", "an all-reduce"), ("polling it", "a send")])
def test_nothing_in_between_lets_a_successor_read_a_failed_output(fabric: Fabric, job: Job, between: str, reader: str) -> None:
    all_have_gone_on = threading.Barrier(3, timeout=PATIENCE)

    def script(rank: Rank) -> None:
        BETWEEN[between](rank)
        rank.go_on()
        rank.go_on()
        all_have_gone_on.wait()
        read_and_be_refused(READERS[reader], rank.group, rank.output)
        assert set(rank.output) == {STALE}
        rank.go_on()

    play(fabric, job, script)


@pytest.mark.parametrize("between", ["polling it", "polling another"])
def test_polling_does_not_let_the_next_step_read_a_failed_output(fabric: Fabric, job: Job, between: str) -> None:
    play(fabric, job, lambda rank: (BETWEEN[between](rank), be_refused_a_step(rank), rank.go_on()))


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("made_by", ["a subset", "a shrink", "a subset, after closing"])
def test_no_other_group_reads_a_failed_output(fabric: Fabric, job: Job, made_by: str, is_shared: bool) -> None:
    all_are_ready = threading.Barrier(3, timeout=PATIENCE)

    def script(rank: Rank) -> None:
        group = rank.group.shrink()[0] if made_by == "a shrink" else rank.other
        if made_by != "a shrink":
            rank.await_end()
        if "closing" in made_by:
            rank.group.close()
        all_are_ready.wait()
        read_and_be_refused(READERS["an all-reduce"], group, rank.output)

    play(fabric, job, script, is_shared)


def test_the_peers_of_a_refused_call_fail_at_once_and_so_does_what_reads_their_outputs(fabric: Fabric, job: Job) -> None:
    others_have_started = threading.Barrier(3, timeout=PATIENCE)

    def script(rank: Rank) -> None:
        rank.go_on()
        result = np.full(64, STALE)
        if rank.group.rank == 0:
            others_have_started.wait()
            with refused():
                rank.group.allreduce(rank.output, result)
            return rank.go_on()
        rank.ask()
        second = rank.group.allreduce(np.ones(64), result)
        third = rank.group.allreduce(result, chained := np.full(64, STALE))
        others_have_started.wait()
        rank.go_on()
        with refused():
            rank.other.allreduce(chained)
        for each in second, third:
            with pytest.raises(weft.AbortedError, match=f"rank 0 on host0 could not start a call: {REFUSAL}"):
                each.wait()

    play(fabric, job, script)


@pytest.mark.parametrize("cure", ["its error", "its error, after polling", "a refusal, once it is dropped", "a plain call", "a step"])
def test_a_failed_output_can_be_used_again(fabric: Fabric, job: Job, cure: str) -> None:
    def script(rank: Rank) -> None:
        rank.go_on()
        if "polling" in cure:
            rank.await_end()
        if "error" in cure:
            rank.ask()
        if "dropped" in cure:
            rank.request = None
            be_refused_a_step(rank)
        rank.output[:] = 3
        if cure == "a plain call":  # In parts, and with nobody waiting.
            for part in rank.output[40:], rank.output[:40]:
                rank.group.allreduce(np.ones(part.size), part)
        if cure == "a step":
            step = weft._calls.Call(weft._calls.Kind.ALLREDUCE, rank.group._type_of(rank.output))
            step.set_inputs([ones := np.ones(64)])
            step.set_outputs([rank.output])
            weft._library.call("weft_step", rank.group._handle, ctypes.byref(step), 1, None, None)
            del ones
        rank.group.step(rank.output)
        assert set(rank.output) == {9}

    play(fabric, job, script)


def test_what_has_not_been_overwritten_stays_spoilt(fabric: Fabric, job: Job) -> None:
    def script(rank: Rank) -> None:
        rank.go_on()
        rank.group.allreduce(np.ones(63), rank.output[:63]).wait()
        rank.group.step(rank.output[:63])
        with refused():
            rank.group.step(rank.output[::-7])

    play(fabric, job, script)


@pytest.mark.parametrize("told_by", ["another's error", "a failed start", "its own abort"])
def test_a_job_that_knows_of_the_failure_may_repeat_its_calls_in_a_new_group(fabric: Fabric, job: Job, told_by: str) -> None:
    def script(rank: Rank) -> None:
        rank.group.abort() if told_by == "its own abort" else BETWEEN[told_by](rank)
        smaller, _ = rank.group.shrink()
        rank.output[:] = 1
        assert set(smaller.allreduce(rank.output).wait()) == {3}

    play(fabric, job, script)


def test_a_new_array_in_the_memory_of_a_failed_output_is_sound(fabric: Fabric, job: Job) -> None:
    player, leaver = job.form(fabric, range(2), NEVER)
    address = (output := np.zeros(77)).ctypes.data
    request = player.group.allreduce(np.ones(70), output[7:])
    lose(leaver)
    player.group.step(np.ones(1))
    assert request.done(PATIENCE)
    del request, output
    (successor := np.empty(77))[:] = 1
    assert successor.ctypes.data == address  # NumPy keeps small blocks.
    player.group.step(successor)


def test_so_is_a_new_buffer_of_wefts_own(fabric: Fabric, job: Job, library: Library) -> None:
    player, leaver = job.form(fabric, range(2), NEVER)
    connection, size = job.clients[0]._connection, 1 << 20
    buffer = library.make("alloc_uninitialized", connection, size)
    output = np.frombuffer((ctypes.c_byte * size).from_address(buffer.value))
    request = start_in_c(library, player, output)
    lose(leaver)
    library.raw.weft_discard(request)
    player.group.step(np.ones(1))
    library.call("free", connection, buffer)
    assert library.make("alloc_uninitialized", connection, size).value == buffer.value
    output[:] = 1
    player.group.step(output)


DONE = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_int, ctypes.c_char_p)


def start_in_c(library: Library, player: Player, output: np.ndarray) -> ctypes.c_void_p:
    return library.make("allreduce", player.group._handle, output, output, output.size, 1, 0, 0)


@pytest.mark.parametrize("ending, is_spoilt", [
    ("discard", True), ("reap", True), ("peek", True), ("reap_success", True), ("notify", True), ("an error, reap", True),
    ("test", False), ("notify, discard", False), ("an error, discard", False), ("discard, forget", False)])
def test_what_gives_a_c_program_the_error(fabric: Fabric, job: Job, library: Library, ending: str, is_spoilt: bool) -> None:
    player, leaver = job.form(fabric, range(2), NEVER)
    output, notified = np.full(4, STALE), threading.Event()
    request, done = start_in_c(library, player, output), DONE(lambda *_: notified.set())
    lose(leaver)
    wait_for(lambda: library.raw.weft_peek(request) != PENDING)
    for action in ending.split(", "):
        if action == "an error":
            assert library.raw.weft_barrier(player.group._handle, None) == ABORTED
        elif action == "notify":
            assert library.raw.weft_notify(request, done, None) == OK and notified.wait(PATIENCE)
        elif action == "forget":
            library.call("forget_failed_output", job.clients[0]._connection, output, output.nbytes)
        else:
            getattr(library.raw, f"weft_{action}")(request, *[0.0] * action.startswith("reap"))
    player.group.step(np.ones(1))
    if is_spoilt:
        read_and_be_refused(READERS["a step"], player.group, output)
    else:
        player.group.step(output)


def test_an_error_that_is_given_during_a_step_comes_too_late_for_it(fabric: Fabric, job: Job) -> None:
    player, leaver = job.form(fabric, range(2), NEVER)
    request = player.group.receive(output := np.full(4, STALE), 1)
    stepping = job.pool.submit(player.group.step, np.ones(4), output)
    leaver.sum_as_in_a_step(np.ones(4)).wait()  # So the step has begun.
    leaver.group.abort()
    with pytest.raises(weft.Error):
        request.wait()
    leaver.group.close()
    with refused():
        stepping.result(PATIENCE)
