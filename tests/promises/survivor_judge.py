"""Holds the history of a surviving job against the promises: survivor_judge.py FILE"""

import collections
import itertools
import json
import re
import signal
import sys
from collections.abc import Callable
from pathlib import Path

from survivor_rank import Record, root_of, token_of
from tally import Tally

ONE_SUCCESSOR, ONE_OUTCOME, MAJORITY, TOLD, ONLY_TIME, REJOINING, NAMED, GIVEN_UP, CUT_OFF = range(110, 119)


def is_result(event: Record) -> bool:
    return event["e"] == "step" and event["status"] == "OK"


def of_kind(history: list[Record], *kinds: str) -> list[Record]:
    return [event for event in history if event["e"] in kinds]


def judge_succession(history: list[Record], tally: Tally) -> None:
    """All groups that any rank has been in must form one line, in which only an admission adds a member."""
    calls = of_kind(history, "step", "admit")
    host_of = {event["member"]: event["host"] for event in of_kind(history, "founder", "ticket")}
    admits = [event for event in of_kind(history, "admit") if event["status"] == "OK"]
    admitted_by = {member: event["admissions"] for event in admits for member in event["newcomers"]}
    groups = sorted({(event["admissions"], -len(event["members"]), tuple(event["members"])) for event in calls})
    for (admissions, _, earlier), (_, _, later) in itertools.pairwise(groups):
        old = [member for member in later if admitted_by.get(member, 0) <= admissions]
        tally.hold(ONE_SUCCESSOR, old == [each for each in earlier if each in later], f"{earlier} beside {later}")
    for event in calls:
        is_placed = event["members"][event["rank"]] == event["member"]
        tally.hold(ONE_SUCCESSOR, is_placed and event["hosts"] == [*map(host_of.get, event["members"])], event.__repr__)
    for event in admits:
        tally.hold(REJOINING, event["members"][-len(event["newcomers"]) :] == event["newcomers"], event.__repr__)


def judge_steps(history: list[Record], tally: Tally) -> None:
    outcomes = collections.defaultdict(set)
    for event in of_kind(history, "step"):
        tally.hold(16, event["is_intact"], event.__repr__)
        if is_result(event):
            counted = event["counted"]
            outcomes[event["step"]].add((tuple(counted), event["tokens"], event["broadcast"], event["bits"]))
            has_true_fates = event["stayed"] == event["members"] and event["count"] == len(counted)
            tally.hold(ONE_OUTCOME, has_true_fates and not event.get("flaws"), event.__repr__)
    for step, found in outcomes.items():
        tally.hold([14, ONE_OUTCOME], len(found) == 1, f"step {step} has the outcomes {found}")
        for counted, tokens, broadcast, _ in found:
            is_sum = tokens == sum(token_of(step, member) for member in counted)
            is_roots = broadcast is None or broadcast == token_of(step, root_of(step, list(counted)))
            tally.hold([1, ONE_OUTCOME], is_sum and is_roots, f"step {step} is not made of the inputs of {counted}")


def judge_wave(wave: Record, calls: list[Record], tally: Tally) -> None:
    """`calls` are those that ended during it."""
    text = f"{wave['name']} of {wave['at_risk']} at {wave['struck']:.2f}"
    errors = sorted({f"host{each['host']}: {each['status']} {each['text']}" for each in calls if each["text"]})
    tally.hold(MAJORITY, wave.get("has_gone_on", True), f"{text}: the others did not go on: {errors}")
    tally.hold([TOLD, REJOINING], wave["is_whole"], f"{text}: not all came back: {errors}")
    for event in calls:
        if event["host"] in wave["isolated"] and wave["struck"] < event["began"] and event["ended"] < wave["healed"]:
            tally.hold(MAJORITY, event["status"] != "OK", f"{text}: a minority went on: {event}")
        if event["status"] == "UNAVAILABLE":
            tally.hold(TOLD, wave["name"] in ("dead daemon", "frozen daemon"), f"{text}: {event}")
    needless = [each for each in calls if each["status"] == "EXCLUDED" and each["host"] not in wave["at_risk"]]
    tally.hold(ONLY_TIME, not needless, f"{text}: a sound host was left out: {needless}")
    failed = [
        each
        for each in calls
        if each["host"] not in wave["at_risk"]
        and each["status"] not in ("OK", "EXCLUDED")
        and not (each["status"] == "PEER_LOST" and each.get("root") not in (None, *each["members"]))
    ]
    tally.hold(MAJORITY if wave["at_risk"] else ONLY_TIME, not failed, f"{text}: a survivor's call failed: {failed}")


def judge_times(wave: Record, calls: list[Record], logs: list[Record], limit: float, tally: Tally) -> None:
    (host,) = wave["at_risk"]
    # Each survivor's first answer without that host.
    ends = {each["member"]: each["ended"] for each in reversed(calls) if host not in each["hosts"]}.values()
    text = f"{wave['name']} of host{host} at {wave['struck']:.2f}"
    for process in wave["waiters"]:
        lines = [each for each in logs if each["process"] == process and wave["t"] < each["t"] < wave["healed"]]
        is_named = all(re.search(rf"unreachable: host{host}\b", each["text"]) for each in lines)
        tally.hold(NAMED, is_named and any(each["t"] <= wave["struck"] + 5 for each in lines), f"{text}: {lines}")
    for end in ends:
        is_in_time = wave["t"] + limit <= end <= wave["struck"] + limit + 2
        tally.hold(GIVEN_UP, is_in_time, f"{text}: a rank went on after {end - wave['struck']:.1f} s, not {limit}")
    if "cut_off" in wave:
        tally.hold(CUT_OFF, wave["cut_off"] == [host], f"{text}: {wave['cut_off']} call themselves cut off")


def judge(history: list[Record], tally: Tally) -> None:
    judge_succession(history, tally)
    judge_steps(history, tally)
    calls, logs = of_kind(history, "step", "admit"), of_kind(history, "log")
    for wave in of_kind(history, "wave"):
        during = [each for each in calls if wave["t"] < each["ended"] <= wave["until"]]
        judge_wave(wave, during, tally)
        if "waiters" in wave:
            judge_times(wave, during, logs, history[0]["unreachable"], tally)
    for event in of_kind(history, "exit"):
        last_words = [each["text"] for each in logs if each["process"] == event["process"]][-5:]
        tally.hold(75, -event["code"] in (signal.SIGKILL, signal.SIGALRM), f"{event}: {last_words}")


def mutations(history: list[Record]) -> dict[str, tuple[int, Callable[[Record], object], Callable[[Record], Record]]]:
    """For each, the promise that it breaks, the events that it suits, and what it changes in one."""
    waves = of_kind(history, "wave")
    ranks_of_step = collections.Counter(event["step"] for event in history if is_result(event))

    def during(event: Record) -> Record:
        return next((wave for wave in waves if wave["t"] < event.get("ended", 0) <= wave["until"]), {})

    def is_shared(event: Record) -> bool:
        return is_result(event) and ranks_of_step[event["step"]] > 1

    def is_safe(event: Record) -> bool:
        return bool(during(event).get("at_risk")) and event["host"] not in during(event)["at_risk"]

    def is_isolated(event: Record) -> bool:
        return is_result(event) and event["host"] in during(event).get("isolated", [])

    def is_timed(event: Record) -> bool:
        return "waiters" in during(event) and is_safe(event) and event["ended"] - event["began"] > 5

    def has(key: str) -> Callable[[Record], bool]:
        return lambda event: event.get(key) is not None

    def in_isolation(event: Record) -> Record:
        middle = (during(event)["struck"] + during(event)["healed"]) / 2
        return dict(began=middle, ended=middle)

    def on_its_own(event: Record) -> Record:
        return dict(members=[event["member"]], hosts=[event["host"]], rank=0)

    return {
        "a second successor": (ONE_SUCCESSOR, lambda event: event.get("status") == "EXCLUDED", on_its_own),
        "another's rank": (ONE_SUCCESSOR, is_shared, lambda event: dict(rank=event["rank"] - 1)),
        "other bits": (ONE_OUTCOME, is_shared, lambda _: dict(bits="0")),
        "a wrong count": (ONE_OUTCOME, is_result, lambda event: dict(count=event["count"] + 1)),
        "a wrong fate": (ONE_OUTCOME, is_result, lambda event: dict(stayed=event["stayed"][1:])),
        "an inaccurate sum": (ONE_OUTCOME, has("flaws"), lambda _: dict(flaws=dict(element="wrong"))),
        "an input that is not owned up to": (1, is_result, lambda event: dict(counted=event["counted"][1:])),
        "another step's result": (1, is_result, lambda _: dict(step=-1)),
        "a wrong broadcast": (1, has("broadcast"), lambda _: dict(broadcast=1)),
        "a spoilt input": (16, has("is_intact"), lambda _: dict(is_intact=False)),
        "a minority goes on": (MAJORITY, is_isolated, in_isolation),
        "a majority stands still": (MAJORITY, has("has_gone_on"), lambda _: dict(has_gone_on=False)),
        "a survivor fails": (MAJORITY, is_safe, lambda _: dict(status="PEER_LOST", root=None)),
        "a sound host is left out": (ONLY_TIME, is_safe, lambda _: dict(status="EXCLUDED")),
        "a host never comes back": (TOLD, has("is_whole"), lambda _: dict(is_whole=False)),
        "other newcomers": (REJOINING, has("newcomers"), lambda _: dict(status="OK", newcomers=[-1])),
        "a waiter is not told": (NAMED, has("waiters"), lambda _: dict(waiters=[-1])),
        "a host is named late": (NAMED, has("waiters"), lambda wave: dict(struck=wave["struck"] - 5)),
        "a host is given up early": (GIVEN_UP, is_timed, lambda event: dict(ended=event["ended"] - 4)),
        "a host is given up late": (GIVEN_UP, has("waiters"), lambda wave: dict(struck=wave["struck"] - 2)),
        "a cut goes unnoticed": (CUT_OFF, has("cut_off"), lambda _: dict(cut_off=[])),
        "a rank crashes": (75, has("code"), lambda _: dict(code=-signal.SIGSEGV)),
    }


def mutate(history: list[Record]) -> tuple[int, list[str]]:
    """Spoils a sound history in one way at a time. Gives the number of ways, and those that the judge let pass."""
    # For speed, most steps that nothing held up are left out.
    history = [each for each in history if not is_result(each) or each["step"] % 20 == 0 or each["ended"] - each["began"] > 1]
    tried, missed = 0, []
    for name, (promise, suits, change) in mutations(history).items():
        if victim := next(filter(suits, history), None):
            judge([event | change(event) if event is victim else event for event in history], tally := Tally())
            tried += 1
            missed += [name] * (not tally.broken[promise])
    return tried, missed


def summary(history: list[Record]) -> str:
    results = [*filter(is_result, history)]
    statuses = collections.Counter(event["status"] for event in of_kind(history, "step", "admit"))
    waves, faults = (len(of_kind(history, kind)) for kind in ("wave", "fault"))
    return (
        f"{len({event['step'] for event in results})} steps "
        f"in {waves} waves with {faults} short faults; calls: {dict(statuses)}"
    )


if __name__ == "__main__":
    judge(json.loads(Path(sys.argv[1]).read_text()), score := Tally())
    for number, texts in score.broken.items():
        print(f"P{number} BROKEN", *texts[:3], sep="\n    ")
    sys.exit(any(score.broken.values()))
