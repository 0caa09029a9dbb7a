"""What collectives and messages promise about their results."""
import functools
import math
from collections.abc import Iterator
from typing import Any

from c_api import INVALID, MISMATCH, OK, PEER_LOST, TIMED_OUT
from history import EXTERNAL, INJECTED, History
from workload import INEXACT, digest, steps_of_round

from .registry import checker

PLACE = ("job", "generation", "round", "step")
NEWS_SLACK = 3  # In seconds.


def size_of(history, event):
    return len(history.setup["jobs"][event["job"]]["hosts"])


@functools.cache
def reference(seed, size, job, generation, number, index):
    """The step, and the digests of each rank's input and right output."""
    step = steps_of_round(seed, job, size, generation, number)[index]
    inputs = [digest(step.input(rank, size)) for rank in range(size)]
    if step.is_wide:
        return step, inputs, None, None
    outputs = step.outputs(size)
    return step, inputs, [digest(output.copy()) for output in outputs], float(outputs[0][-1])


def reference_of(history, event):
    return reference(history.setup["seed"], size_of(history, event), *(event[name] for name in PLACE))


@checker(INJECTED, EXTERNAL)
def results_are_exact(history):
    for result in history.all("return", status=OK):
        if result["role"] not in ("send", "barrier", *INEXACT) and "flaws" not in result:
            if result["output"] != reference_of(history, result)[2][result["rank"]]:
                yield "wrong bytes", result


@checker(INJECTED, EXTERNAL)
def inexact_results_are_accurate(history: History) -> Iterator[tuple[str, dict[str, Any]]]:
    """Each rank has compared its result with a wide reference."""
    bits = {}
    for result in (each for each in history.all("return", status=OK) if "flaws" in each):
        for flaw in result["flaws"].values():
            yield f"{reference_of(history, result)[0]}: {flaw}", result
        place = tuple(result[name] for name in PLACE)
        if result["role"] == "allreduce" and bits.setdefault(place, result["output"]) != result["output"]:
            yield "other bits than another rank", result


def had_slow_cable(history, calls, result):
    """Whether a cable of the job's hosts was held to be slow or lossy during the operation, or so
    shortly before it that some host may not have heard of its healing."""
    hosts = {f"host{host}" for host in history.setup["jobs"][result["job"]]["hosts"]}
    since = min((call["time"] for call in calls), default=result["time"]) - NEWS_SLACK
    unwell = {}  # By link.
    for verdict in history.all("verdict"):
        if verdict["time"] <= result["time"] + history.clock_error and hosts & set(verdict["link"].split(">")):
            is_unwell = verdict["condition"] not in ("healthy", "blackholed")
            if is_unwell or verdict["time"] < since:
                unwell[verdict["link"]] = is_unwell
    return any(unwell.values())


@checker(INJECTED, EXTERNAL)
def bits_are_equal_on_every_rank_and_run(history):
    first, calls = {}, history.by("call", *PLACE)
    for result in history.all("return", status=OK, role="inexact"):
        place = tuple(result[name] for name in PLACE)
        if first.setdefault(place, result["output"]) != result["output"]:
            yield "other bits than another rank", result
        if (first.get(result["job"]) != result["output"] and not had_slow_cable(history, calls[place], result)
                and first.setdefault(result["job"], result["output"]) != result["output"]):
            yield "other bits than before", result
    for result in history.all("return", status=OK, role="inexact fixed"):
        if first.setdefault((result["job"], "fixed"), result["output"]) != result["output"]:
            yield "other bits than before, though the plan is fixed", result
    for result in (each for role in INEXACT for each in history.all("return", status=OK, role=role)):
        if not math.isclose(result["last"], reference_of(history, result)[3], abs_tol=0.1):
            yield "not the sum", result


@checker(INJECTED, EXTERNAL)
def memory_is_left_alone(history):
    for result in history.all("return"):
        replaced = result["in_place"] and (result["status"] == OK or result["role"] == "broadcast")
        if not replaced and result["input"] != reference_of(history, result)[1][result["rank"]]:
            yield "the input has changed", result
    for write in history.all("late write"):
        yield "written after the call had returned", write


@checker(INJECTED, EXTERNAL)
def sent_means_held(history):
    calls, results = (history.by(kind, *PLACE, "rank", "role") for kind in ("call", "return"))
    for send in history.all("return", status=OK, role="send"):
        step, _, outputs, _ = reference_of(history, send)
        receiver = (send["rank"] + step.peer) % size_of(history, send)
        key = (*(send[name] for name in PLACE), receiver, "receive")
        if not any(call["time"] < send["time"] + history.clock_error for call in calls[key]):
            yield "it succeeded before the receive was posted", send
        if any(each["shared"] and each["output"] != outputs[receiver] for each in results[key]):
            yield "it succeeded, but the receiver's memory lacks the bytes", send


@checker(INJECTED, EXTERNAL)
def barriers_wait_for_all(history):
    calls = history.by("call", *PLACE)
    for barrier in history.all("return", status=OK, role="barrier"):
        entered = [call for call in calls[tuple(barrier[name] for name in PLACE)]
                   if call["time"] < barrier["time"] + history.clock_error]
        if len(entered) < size_of(history, barrier):
            yield "it ended before all had entered", barrier


@checker(INJECTED)
def an_old_group_id_is_refused(history):
    for rejoin in history.all("rejoined"):
        if rejoin["status"] not in ((PEER_LOST, MISMATCH) if rejoin["joined"] else (INVALID,)):
            yield "the rank that came back was not refused", rejoin
        if OK in rejoin["survivors"]:
            yield "the old group went on without its lost rank", rejoin


@checker(INJECTED)
def disagreement_is_an_error(history):
    for case in history.all("disagreed"):
        statuses = {each["status"] for each in case["ranks"]}
        # Part of a broadcast may be done before the mistake shows, or its calls may never meet.
        allowed = {OK, MISMATCH, TIMED_OUT} if case["about"] == "root" else {MISMATCH}
        if statuses == {OK} or not statuses <= allowed:
            yield "no mismatch was reported", case
        if any(each["buffer"] != each["expected"] for each in case["ranks"] if each["expected"]):
            yield "a buffer holds the wrong bytes", case


@checker(INJECTED)
def a_timeout_means_no_progress(history):
    for work in history.all("slow work"):
        if work["status"] != OK or not work["whole"]:
            yield "it failed although it was advancing", work
        elif work["seconds"] < work["timeout"]:
            yield "it ended within its timeout, so the episode shows nothing", work
