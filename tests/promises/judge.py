"""Holds a storm's history against the promises, and shows by mutating it that each rule can fail.

judge.py HISTORY.json
"""

import collections
import copy
import functools
import json
import re
import sys
from collections.abc import Callable

import numpy as np

from api import AUTO, AVERAGE, RING, digest
from careless_sender import Record, judge_careless
from chain_client import has_succeeded, judge_chain
from chains import Chain
from fabric import FAILED
from inexact import FLOATS, LEAST_ELEMENTS_FOR_RMS, Inexact
from tally import Tally
from workload import PATIENT, plan, stored, values, wide_data


@functools.cache
def operations(seed, hosts):
    return {op["k"]: op for batch in plan(seed, hosts)[1] for op in batch}


@functools.cache
def expected(seed, hosts, k):
    op = operations(seed, hosts)[k]
    n, c, kind = len(op["members"] or hosts), op["count"], op["kind"]
    inputs = [values(seed, op, rank, n) for rank in range(n)]

    def of(x):
        return digest(stored(op, x))

    if op["inexact"]:
        outputs = None
    elif kind in ("allreduce", "reduce_scatter"):
        total = functools.reduce([np.add, np.add, np.multiply, np.minimum, np.maximum][op["red"]], inputs)
        if op["red"] == AVERAGE:
            total = total / total.dtype.type(n)
        outputs = [of(total)] * n if kind == "allreduce" else [of(total[r * c : (r + 1) * c]) for r in range(n)]
    elif kind == "allgather":
        outputs = [of(np.concatenate(inputs))] * n
    elif kind == "alltoall":
        outputs = [of(np.concatenate([x[r * c : (r + 1) * c] for x in inputs])) for r in range(n)]
    elif kind == "p2p":
        outputs = [of(inputs[(r - op["shift"]) % n]) for r in range(n)]
    else:
        outputs = [of(inputs[op["root"]])] * n
    return [of(x) for x in inputs], outputs


def hold_accuracy(tally: Tally, data: Inexact, flaws: dict[str, str], text: str) -> None:
    tally.hold(85 if data.is_average else 1, "element" not in flaws, f"{text}: {flaws}")
    if "rms" in flaws or (data.type in FLOATS and data.count >= 2 * LEAST_ELEMENTS_FOR_RMS):
        tally.hold(86 if data.is_auto else 87, "rms" not in flaws, f"{text}: {flaws}")


def has_suffered(option: str, faults: list[Record], host: int, began: float, end: float) -> bool:
    return any(
        fault["target"] == f"host{host}"
        and option in fault.get("options", [])
        and fault["t"] < end
        and began < fault["until"] + 1
        for fault in faults
    )


def judge(history, tally):
    by = collections.defaultdict(list)
    for each in history:
        by[each["e"]].append(each)
    setup = by["setup"][0]
    faults = [each for each in by["fault"] if not each.get("refused")]

    def during(began, end):
        return [each for each in faults if each["t"] < end and began < each["until"]]

    def brief(some):
        return [
            (
                fault["kind"],
                fault["target"],
                *fault.get("options", []),
                round(fault["t"] % 1000, 1),
                round(fault["until"] % 1000, 1),
            )
            for fault in some
        ]

    def survival(began, end):
        """The promises that work in this interval relied on."""
        promises = {
            (
                24
                if fault["target"].startswith("host")
                and fault["kind"] in ("kill", "SIGKILL")
                and "-l" not in fault["target"]
                else 7 if fault["target"] == "controller" else 58 if fault["kind"] == "flap" else 25
            )
            for fault in during(began, end)
        }
        promises |= {95} if promises and setup["planes"] > 1 else set()
        return promises | {
            {"key": 67, "recable": 68}.get(o["what"], 60) for o in by["operator"] if o["began"] < end and began < o["t"]
        }

    events = collections.defaultdict(list)
    for kind in "invoke", "done", "watched", "unjoined", "rank fault", "exit", "hang", "end":
        for each in by[kind]:
            events[each["g"]].append(each)
    for group in by["group"]:
        judge_group(group, events[group["g"]], tally, during, brief, survival, setup)
    for each in by["file"]:
        judge_file(each, tally, faults, during, brief)
    for each in by["careless"]:
        lost_disk = has_suffered("--disk", faults, each["to"], each["began"], 1e99)
        lost_power = has_suffered("--application", faults, each["to"], each["began"], each["t"])
        judge_careless(each, tally, lost_disk, lost_power)
    for each in by["chain"]:
        judge_chain(each, tally, survival(each["began"], each["t"]))
    for each in by["worker"]:
        tally.hold(26, each["code"] == 0, f"a worker did not end well: {each}")
    tally.hold(26, not by["hung"], lambda: f"{by['hung'][0]['nodes']} no longer answered, with no fault on them")
    tally.hold(75, not by["crash"], lambda: by["crash"][0]["text"])
    for each in by["operator gave up"]:
        tally.hold({"key": 67, "recable": 68}.get(each["what"], 65), False, str(each))
    labels = {}
    for each in sorted(by["verdict"], key=lambda event: event["t"]):
        labels[each["link"]] = each["condition"]
        # Once the other direction is held failed, only detours can tell, and other faults may spoil them all.
        if each["condition"] in FAILED and labels.get(">".join(each["link"].split(">")[::-1])) not in FAILED:
            ends = set(each["link"].split(">"))
            causes = [
                fault
                for fault in during(each["t"] - 10, each["t"])
                if (set(re.split("[>-]", fault["target"])) == ends and fault["kind"] not in ("duplicate", "background"))
                or (ends & set(fault.get("nodes", [fault["target"]])) and not fault["target"].startswith("host"))
            ]
            tally.hold(
                56,
                bool(causes),
                lambda: f"{each['node']} called {each['link']} {each['condition']} at {each['t'] % 1000:.1f}, beside {brief(during(each['t'] - 3, each['t']))}",
            )
    for end in by["ending"]:
        tally.hold(57, end["failed"] == [], f"{end['seconds']:.0f} s after the last fault: {end['failed']}")
        tally.hold(
            71,
            bool(end["failed"]) or end["problems"] == [],
            f"{end['seconds']:.0f} s after the last fault, status says {end['problems']}",
        )
        tally.hold(65, end["drains"] == [], f"a drain that was undone is in force: {end['drains']}")
        tally.hold(63, (end["controller"] or {}).get("hosts_in_sync") == end["hosts"], str(end["controller"]))
        tally.hold(67, list(end["keys"].get("holders", {})) == [end["keys"].get("keys")], str(end["keys"]))


def judge_group(group, events, tally, during, brief, survival, setup):
    hosts = tuple(group["hosts"])
    ops = operations(group["g"], hosts)
    of = collections.defaultdict(list)
    for each in events:
        of[each["e"], each.get("k")].append(each)
    blows = of["rank fault", None]
    killed = {each["rank"]: each["t"] for each in blows if each["kind"] == "kill"}
    name = f"group {group['g']} on {list(hosts)}, timeout {group['timeout']}, weight {group['weight']}"
    tally.hold(26, not of["hang", None], f"{name}: ranks {of['hang', None]} never returned")
    for each in of["exit", None]:
        tally.hold(
            75, each["code"] == 0 or (each["code"] == -9 and bool(killed or of["hang", None])), f"{name}: {each}"
        )
    errors = sorted(
        (event for event in events if set(event.get("st", ["OK"])) != {"OK"}),
        key=lambda event: event.get("ended", event["t"]),
    )
    if group["timeout"] >= PATIENT:
        end = errors[0]["t"] if errors else max([event["t"] for event in events], default=group["t"])
        began = max(group["t"], end - PATIENT - 2) if errors else group["t"]
        text = (
            lambda: f"{name} failed at {end % 1000:.1f}: {errors[0]} in {ops.get(errors[0].get('k'))}; faults {brief(during(began, end))}"
        )
        tally.hold([4, 34] if not errors else [4], not errors, text)
        if not errors:
            tally.hold(survival(began, end), True)
        else:
            tally.hold([25] + [95] * (setup["planes"] > 1), False, text)
    elif errors:
        first = errors[0]
        t = first.get("ended", first["t"])
        began = t - group["timeout"] * 1.2 - 1
        entries = [event["t"] for event in of["invoke", first.get("k")]]
        members = (ops.get(first.get("k")) or {}).get("members") or hosts
        is_late = len(entries) < len(members) or max(entries) > t - group["timeout"] / 2
        tally.hold(
            27,
            bool(during(began, t))
            or any(b["t"] < t and (b["kind"] == "kill" or began < b["until"]) for b in blows)
            or is_late,
            lambda: f"{name} failed at {t % 1000:.1f} with no fault in its timeout: {first}; before it {brief(during(t - 10, t))}",
        )
        for each in errors:
            tally.hold(
                2,
                bool(each["msg"].strip()) and not {"INVALID", "MISMATCH", "STORAGE"} & set(each["st"]),
                f"{name}: {each}",
            )
            tally.hold(8, "REFUSED" not in each["st"], f"{name}: {each}")
            for rank in (
                re.findall(r"rank (\d+) on host\d+ died", each["msg"])
                if not ops.get(each.get("k"), {}).get("members")
                else []
            ):
                tally.hold(
                    29,
                    int(rank) in killed
                    or any({"UNAVAILABLE"} & set(event["st"]) and event["rank"] == int(rank) for event in errors),
                    f"{name}: nobody killed that rank: {each}",
                )
    bits, is_first = collections.defaultdict(set), True
    for k, op in ops.items():
        members = op["members"] or list(range(len(hosts)))
        n = len(members)
        invoked, done = ({members.index(event["rank"]): event for event in of[kind, k]} for kind in ("invoke", "done"))
        opens = is_first and not op["members"] and op["kind"] != "p2p"
        is_first &= not opens
        if not done:
            continue
        inputs, outputs = expected(group["g"], hosts, k)
        where = lambda: f"{name}, {op}"
        for r, event in done.items():
            tally.hold(
                16,
                event["input_after"] in (None, inputs[r]),
                lambda: f"rank {r}'s input changed: {where()} {event['st']}",
            )
            tally.hold(17, event["guards"], lambda: f"rank {r}: bytes beside a buffer changed: {where()}")
            if event["got"]:
                is_right = event["got"] == outputs[r] if outputs else event.get("is_close", True)
                tally.hold(
                    [1]
                    + {"p2p": [21], "allreduce": [], "barrier": []}.get(op["kind"], [18])
                    + [74] * (setup["lanes"] > 1),
                    is_right,
                    lambda: f"rank {r}'s result is wrong: {where()}",
                )
                if op.get("is_wide"):
                    hold_accuracy(tally, wide_data(group["g"], op, n), event["flaws"], f"rank {r}: {where()}")
                has_waited = len(invoked) == n and event["ended"] >= max(x["t"] for x in invoked.values())
                if op["kind"] == "barrier":
                    tally.hold(19, has_waited, lambda: f"rank {r} left early: {where()}")
                if opens and len(set(hosts)) > 2:
                    tally.hold(20, has_waited, lambda: f"rank {r} left early: {where()}")
            if op["kind"] == "p2p" and event["st"][1] == "OK":
                to = (r + op["shift"]) % n
                tally.hold(
                    22,
                    to in invoked
                    and invoked[to]["t"] <= event["ended"]
                    and (to not in done or done[to]["st"][0] == "OK"),
                    lambda: f"rank {r}'s send succeeded, but the receive: {done.get(to)}: {where()}",
                )
        results = {event["got"] for event in done.values() if event["got"]}
        if op["kind"] == "allreduce" and results:
            tally.hold(14, len(results) == 1, lambda: f"ranks hold different bits: {where()}")
            if op["salt"] == -1:
                bits[op["alg"]] |= results
                tally.hold(15, len(bits[op["alg"]]) == 1, lambda: f"other bits than before: {where()}")
        for event in of["watched", k]:
            tally.hold(
                17,
                event["is_untouched"],
                lambda: f"rank {event['rank']}'s buffer was written after its release: {where()}",
            )


def judge_file(event, tally, faults, during, brief):
    def disk_lost(host, end):
        return has_suffered("--disk", faults, host, event["began"], end)

    wiped, bodies = disk_lost(event["to"], event["t"]), {int(i): body for i, body in event["bodies"].items()}

    def text(why):
        return lambda: (
            f"{why}: {event['id']} ({event['style']}, host{event['source']} to host{event['to']}): "
            + "; ".join(
                " ".join(f"{x % 1000:.2f}" if key in ("t", "began") else str(x) for key, x in step.items())
                for step in event["steps"][-14:]
            )
            + f"; faults {brief(during(event['began'] - 2, event['t']))}"
        )

    index = {body: i for i, body in bodies.items()}
    saved, taken, cancelled, acknowledged, has_seen, failed_cancel = -1, -1, False, 0, set(), False
    for step in event["steps"]:
        if step["what"] == "error":
            tally.hold(24, False, text("no connection"))
        if step["what"] == "consume":
            taken = index.get(step["seen_then"], taken)
        if step["what"] == "look" and not wiped:
            tally.hold([1, 42], step["seen"] is None or step["seen"] in index, text("other bytes under the name"))
            i = index.get(step["seen"])
            has_seen.add(i)
            if i is not None:
                tally.hold(43, i != taken, text("delivered twice"))
                tally.hold(46, not cancelled, text("appeared after it was cancelled"))
                if event["style"] == "overwrite":
                    tally.hold(45, i >= max(saved, taken), text("an earlier send has the name"))
            elif saved > taken:
                tally.hold(41, False, text("saved, and not there"))
        # An old disk is a live copy, which cannot tell a consumed file from one that it missed (docs/files.md).
        may_doubt_consumed = taken >= 0 and has_suffered("old", faults, event["to"], event["began"], event["t"])
        said = "SAVED" if step.get("st") == "OK" else step.get("state") if step["what"] in ("ask", "cancel") else None
        if said == "SAVED":
            if not wiped:
                tally.hold(41, True)
                tally.hold(46, not cancelled, text("saved after it was cancelled"))
            saved = max(saved, step["i"])
        if step["what"] in ("ask", "cancel"):
            # A receiver that stopped at the rename, and whose file has since been replaced, may say that it cannot tell (docs/files.md).
            is_in_doubt = (
                step["state"] == "STORAGE"
                and step["i"] < saved
                and any(
                    fault["target"] == f"host{event['to']}" and fault["kind"] in ("kill", "SIGKILL")
                    for fault in during(event["began"], step["t"])
                )
            )
            is_in_doubt |= step["state"] == "STORAGE" and may_doubt_consumed
            if step["timeout"] == PATIENT:
                tally.hold(
                    47,
                    is_in_doubt or step["state"] in ("UNKNOWN", "PARTIAL", "SAVED", "CANCELLED"),
                    text("a patient question failed"),
                )
            if not wiped and step["state"] in ("UNKNOWN", "PARTIAL", "CANCELLED") and len(bodies) == 1:
                tally.hold(
                    47,
                    saved < 0 and (step["state"] == "PARTIAL" or 0 not in has_seen),
                    text("a delivered file is not known as saved"),
                )
                if step["state"] != "CANCELLED":
                    tally.hold(10, step["saved"] >= acknowledged, text("the saved offset went back"))
                    acknowledged = step["saved"]
            cancelled |= step["what"] == "cancel" and step["state"] == "CANCELLED"
            failed_cancel |= step["what"] == "cancel" and step["state"] not in ("CANCELLED", "SAVED")
        if step["what"] == "send":
            tally.hold(26, step["st"] != "PENDING", text("no answer in 150 s"))
            tally.hold(8, step["st"] != "REFUSED", text("refused"))
            may_abort = event["style"] == "cancel" or step["i"] < max(bodies)
            if step["st"] == "ABORTED" and not wiped and len(bodies) == 1:
                tally.hold(46, event["at_end"] is None and saved < 0, text("aborted, yet delivered"))
            if step["timeout"] == PATIENT and not wiped and not failed_cancel:
                tally.hold(
                    [4, 49],
                    step["st"] == "OK" or (may_abort and step["st"] != "TIMED_OUT"),
                    text("a patient send failed"),
                )
            elif step["timeout"] == PATIENT and event["style"] == "plain":
                is_answered = step["st"] == "OK" or (may_doubt_consumed and "restored from a backup" in step["msg"])
                tally.hold(50, is_answered, text("a patient send to a lost disk failed"))
            elif step["st"] == "TIMED_OUT" and step["timeout"] >= 1 and not failed_cancel:
                tally.hold(
                    49, bool(during(step["t"] - step["timeout"] * 1.2 - 1, step["t"])), text("timed out with no fault")
                )
    if event["style"] == "orphan" and not wiped and not disk_lost(event["source"], event["t"]):
        tally.hold(48, saved == 0, text("did not arrive by itself"))
    if not disk_lost(event["to"], 1e99):
        i = index.get(event["at_end"], -1 if event["at_end"] is None else -2)
        if saved > taken:
            tally.hold(41, i >= saved, text(f"saved, and in the end the name has file {i}"))
        elif saved >= 0:
            tally.hold(43, i == -1 or i > taken, text("came back after it was taken"))
        if cancelled:
            tally.hold(46, i == -1, text("appeared in the end, though cancelled"))


def mutations(history):
    """(promise, a function that picks an event, a function that spoils it)."""
    groups = {event["g"]: event for event in history if event["e"] == "group"}
    lost = {fault["target"] for fault in history if "--disk" in fault.get("options", [])}

    def op(event):
        return operations(event["g"], tuple(groups[event["g"]]["hosts"]))[event["k"]]

    def done(test):
        return (
            lambda event: event["e"] == "done"
            and set(event["st"]) == {"OK"}
            and len(op(event)["members"] or groups[event["g"]]["hosts"]) > 1
            and groups[event["g"]]["timeout"] >= PATIENT
            and test(op(event))
        )

    def file(style, test=lambda event: True):
        return (
            lambda event: event["e"] in ("file", "careless")
            and event["style"] == style
            and f"host{event['to']}" not in lost
            and test(event)
        )

    def has(event, **keys):
        return any(keys.items() <= step.items() for step in event["steps"])

    def sees(body):
        return lambda event: event["steps"].append(
            dict(what="look", seen=event["bodies"].get(body, body), t=event["t"])
        )

    def sets(**keys):
        return lambda event: event.update(keys)

    def kind(name):
        return lambda event: event["e"] == name

    def chain(is_in_place: bool, test: Callable[[Record], bool] = has_succeeded) -> Callable[[Record], bool]:
        return lambda event: event["e"] == "chain" and event["chain"][3] == is_in_place and test(event)

    def calls(name: str) -> Callable[[Record], bool]:
        return lambda event: has_succeeded(event) and any(each.kind == name for each in Chain(*event["chain"]).calls(0))

    def first_rank(spoil: Callable[[Record], None]) -> Callable[[Record], None]:
        return lambda event: spoil(event["ranks"][0])

    def fails(rank: Record) -> None:
        rank["st"][-1] = "TIMED_OUT"

    def relied_on_planes(event: Record) -> bool:
        faults = (each for each in history if each["e"] == "fault" and not each.get("refused"))
        has_met_fault = any(each["t"] < event["t"] and event["began"] < each["until"] for each in faults)
        return history[0]["planes"] > 1 and has_met_fault and calls("allreduce")(event)

    return [
        (4, chain(False, calls("allreduce")), first_rank(fails)),
        (95, chain(False, relied_on_planes), first_rank(fails)),
        (101, chain(False, calls("gather")), first_rank(sets(memory="x"))),
        (102, chain(False, calls("receive")), first_rank(sets(memory="x"))),
        (103, chain(False), first_rank(sets(memory="x"))),
        (104, chain(False, calls("allreduce")), first_rank(lambda rank: rank["told"].append(rank["told"][-1]))),
        (104, chain(False), first_rank(sets(has_ended=False))),
        (105, chain(True, lambda event: "ABORTED" in event["ranks"][0]["st"]), first_rank(sets(memory="x"))),
        (1, done(lambda o: o["kind"] == "allreduce" and not o["inexact"]), sets(got="x")),
        (14, done(lambda o: o["kind"] == "allreduce" and o["inexact"]), sets(got="x")),
        (18, done(lambda o: o["kind"] == "alltoall"), sets(got="x")),
        (21, done(lambda o: o["kind"] == "p2p"), sets(got="x")),
        (22, done(lambda o: o["kind"] == "p2p"), sets(st=["TIMED_OUT", "OK"], got=None)),
        (19, done(lambda o: o["kind"] == "barrier"), sets(ended=0)),
        (16, done(lambda o: True), sets(input_after="x")),
        (17, done(lambda o: True), sets(guards=False)),
        (17, kind("watched"), sets(is_untouched=False)),
        (4, done(lambda o: o["kind"] != "p2p"), sets(st=["TIMED_OUT"], got=None)),
        (75, kind("exit"), sets(code=-11)),
        (26, kind("worker"), sets(code=None)),
        (41, file("plain", lambda event: event["at_end"]), sets(at_end=None)),
        (42, file("plain"), sees("x")),
        (43, file("plain", lambda event: has(event, what="consume")), sees("0")),
        (45, file("overwrite", lambda event: has(event, st="OK", i=len(event["bodies"]) - 1)), sees("0")),
        (46, file("cancel", lambda event: has(event, what="cancel", state="CANCELLED")), sees("0")),
        (
            47,
            file("plain", lambda event: has(event, st="OK")),
            lambda event: event["steps"].append(
                dict(what="ask", i=0, state="UNKNOWN", saved=0, timeout=PATIENT, t=event["t"])
            ),
        ),
        (56, kind("verdict"), sets(t=0, condition="lossy")),
        (57, kind("ending"), sets(failed=["leaf0>spine0"])),
        (85, done(lambda o: o.get("is_wide") and o["red"] == AVERAGE), sets(flaws={"element": "x"})),
        (86, done(lambda o: o.get("is_wide") and o["alg"] == AUTO), sets(flaws={"rms": "x"})),
        (87, done(lambda o: o.get("is_wide") and o["alg"] == RING), sets(flaws={"rms": "x"})),
        (88, file("overlap"), lambda event: event["seen"].append([event["bodies"][0], 1])),
        (89, file("change"), sets(at_end="x")),
        (90, file("flush", lambda event: event["is_told"]), sets(is_told=False)),
    ]


def mutate(history, tally):
    """Gives how many mutations were tried, and the promises whose rule missed one."""
    tried, missed = 0, []
    for promise, picks, spoils in mutations(history):
        victim = next((event for event in history if picks(event)), None)
        if not victim:
            continue
        near = [
            event
            for event in history
            if event is not victim
            and (event.get("g") == victim.get("g", 0) or ("g" not in event and event["e"] not in ("file", "careless", "chain")))
        ]
        before, after, spoilt = Tally(), Tally(), copy.deepcopy(victim)
        spoils(spoilt)
        judge(near + [victim], before)
        judge(near + [spoilt], after)
        tried += 1
        if after.broken[promise] == before.broken[promise]:
            missed.append(promise)
    return tried, missed


def summary(history):
    count = collections.Counter(event["e"] for event in history)
    done = [event for event in history if event["e"] == "done"]
    return (
        f"{history[0]['fabric']}: {count['fault'] + count['rank fault']} faults, {count['operator']} operators' commands, {count['group']} groups, {len(done)} calls "
        f"({sum(set(e['st']) != {'OK'} for e in done)} failed), {sum(event['bytes'] for event in done if event['got']) >> 20} MiB of results, {count['file'] + count['careless']} files, {count['chain']} chains"
    )


if __name__ == "__main__":
    history, tally = json.load(open(sys.argv[1])), Tally()
    judge(history, tally)
    print(summary(history), mutate(history, tally))
    for promise, texts in sorted(tally.broken.items()):
        for text in texts:
            print(f"P{promise}", text)
