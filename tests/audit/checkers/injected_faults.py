"""What is promised about failures, where the audit injects each fault and so knows it exactly."""
import re

from c_api import OK, PEER_LOST, REFUSED, STORAGE, TIMED_OUT, UNAVAILABLE
from history import INJECTED, History

from .groups import PLACE
from .registry import checker

# How long after its cause an effect may come on a slow machine. None of these measures speed.
NOTICE_SLACK, VERDICT_SLACK, TIMEOUT_SLACK = 1, 3, 10
TOO_SLOW = 0.1  # A link that keeps more of its rate than this must stay in use.


def names(text, node):
    """Whether an error blames the node. Being the host on which the timeout ran out does not count."""
    return re.search(rf"(?<!progress on )\b{node}\b", text)


def is_doubted_after_restore(history: History, send: dict) -> bool:
    """An old disk is a live copy, which cannot tell a file that was consumed from one that it missed."""
    if send["status"] != STORAGE or "restored from a backup" not in send["error"]:
        return False
    transfer = history.all("transfer", name=send["name"])[0]
    return (any(each["time"] < send["time"] for each in history.all("consumed", name=send["name"]))
            and history.disk_lost(transfer["receiver"], transfer["time"], send["time"]))


@checker(INJECTED)
def survivable_faults_cost_only_time(history):
    deaths = history.by("exit", "job", "generation")
    for failure in history.all("return") + history.all("join failed"):
        if failure["status"] == OK or deaths[failure["job"], failure["generation"]]:
            continue
        timeout = history.setup["jobs"][failure["job"]]["timeout"]
        if timeout == history.setup["patient"] or not faults_before(history, failure, timeout):
            yield "it failed", failure
    for failure in history.all("sent"):
        if failure["status"] == OK or (failure["status"] == TIMED_OUT
                                       and failure["timeout"] < history.setup["patient"]):
            continue
        if is_doubted_after_restore(history, failure):
            continue
        # A new client is promised an error at once while its daemon is down.
        if failure["status"] != UNAVAILABLE or not faults_before(history, failure, 0):
            yield "it failed", failure


@checker(INJECTED)
def messages_arrive_whole(history):
    for message in history.all("message"):
        if message["status"] != OK or not message["whole"]:
            yield "it had a path, and did not arrive whole", message


def faults_before(history, failure, timeout):
    return history.faults(failure.get("began", failure["time"]) - 2 * timeout, failure["time"])


@checker(INJECTED)
def nothing_hangs(history):
    for wait in history.all("expected", happened=False):
        yield "it never happened", wait
    results = history.by("return", *PLACE, "rank", "role")
    deaths = history.by("exit", "job", "generation", "rank")
    for key, (call, *_) in history.by("call", *PLACE, "rank", "role").items():
        killed = deaths[call["job"], call["generation"], call["rank"]]
        if history.all("finished") and not results[key] and not killed:
            yield "it never returned", call
    for send in history.all("sent in outage"):
        if send["time"] > send["began"] + send["timeout"] + TIMEOUT_SLACK:
            yield "it outlasted its timeout", send


@checker(INJECTED)
def errors_name_the_culprit(history):
    failures = [each for each in history.all("return") if each["status"] != OK]
    for outage in history.all("outage"):
        hosts, culprit = history.setup["jobs"]["hasty"]["hosts"], outage["host"]
        for failure in failures:
            if ((failure["job"], failure["generation"]) == ("hasty", outage["generation"])
                    and hosts[failure["rank"]] != culprit
                    and not names(failure["error"], f"host{culprit}")):
                yield f"host{culprit} was out of reach", failure
    transfers = history.by("transfer", "name")
    for send in history.all("sent in outage"):
        if not names(send.get("error", ""), f"host{transfers[send['name'],][0]['receiver']}"):
            yield "the receiver was out of reach", send
    for death in history.all("rank died"):
        group = {name: death[name] for name in ("job", "generation")}
        # Of a rank that dies before it has joined, the others know only that it has not come.
        joined = history.all("return", **group, rank=death["rank"])
        for failure in failures:
            if group.items() <= failure.items() and (
                    (joined and failure["status"] != PEER_LOST)
                    or not re.search(rf"ranks? [\d, ]*\b{death['rank']}\b", failure["error"])):
                yield f"rank {death['rank']} had died", failure


@checker(INJECTED)
def only_unknown_hosts_are_refused(history):
    transfers = history.by("transfer", "name")
    for send in history.all("sent to unknown host"):
        unknown = f"host{transfers[send['name'],][0]['receiver']}"
        if send["status"] != REFUSED or not names(send["error"], unknown):
            yield "not refused clearly", send
    for kind in "sent", "asked", "return", "join failed":
        for refusal in history.all(kind, status=REFUSED):
            yield "a member was refused", refusal


@checker(INJECTED)
def controller_catches_up_first(history):
    for back in history.all("controller back"):
        if back["members"] != back["hosts"] or not set(back["drained"]) <= set(back["drains"]):
            yield "it has forgotten members or drains", back
        if back["paths"][back["dead"]] != "failed":
            yield "a dead spine is back in use", back


@checker(INJECTED)
def resumes_from_the_acknowledged_offset(history):
    for resumed in history.all("resumed"):
        if not resumed["whole"]:
            yield "it did not arrive whole", resumed
        # The sender had been told of progress before the restart, so the capture must show some.
        if not resumed["acknowledged"]:
            yield "no acknowledgement was captured", resumed
        if resumed["first_offset"] is not None and resumed["first_offset"] < resumed["acknowledged"]:
            yield "acknowledged bytes were sent again", resumed


def explains(fault, verdict):
    ends = set(verdict["link"].split(">"))
    if verdict["condition"] in ("slow", "too slow"):
        return (fault["kind"] == "degrade" and set(re.split("[>-]", fault["target"])) == ends
                and (verdict["condition"] == "slow" or fault["share"] <= TOO_SLOW))
    if fault["kind"] in ("kill", "pause"):
        return fault["target"] in ends and not fault["target"].startswith("host")
    return (fault["kind"] in ("down", "flap", "blackhole", "loss", "corrupt")
            and set(re.split("[>-]", fault["target"])) == ends)


@checker(INJECTED)
def blame_is_exact(history):
    """Always the right cable; and the right direction, where other paths are there to show it."""
    for verdict in history.all("verdict"):
        faults = history.faults(verdict["time"] - VERDICT_SLACK, verdict["time"])
        explained = any(explains(each, verdict) for each in faults)
        if verdict["condition"] != "healthy" and not explained:
            yield "nothing was wrong with that link", verdict
    for found in history.all("silent link"):
        if found["blamed"] != [found["link"]]:
            yield "not that direction alone", found


@checker(INJECTED)
def hosts_leave_a_failed_link(history):
    for found in history.all("silent link"):
        if found["last_crossing"] > found["known"] + NOTICE_SLACK:
            yield "data still crossed it", found
        # Otherwise a capture that ended early, or whose spines were misread, would pass.
        if found["last_beside"] <= found["known"] + NOTICE_SLACK:
            yield "no data was captured on the links beside it", found


@checker(INJECTED)
def nothing_crashes(history):
    """The launcher restarts a node that crashes, which would otherwise hide it."""
    for (node,), starts in history.by("started", "node").items():
        for start in starts[1:]:
            if not any((each["kind"], each["target"]) == ("kill", node)
                       for each in history.faults(start["time"], start["time"])):
                yield "it started again unasked", start
    for death in history.all("exit"):
        kills = history.all("signal", job=death["job"], rank=death["rank"], signal="SIGKILL")
        if not kills or death["code"] != -9:
            yield "a rank ended unasked", death
    for crash in history.all("crash"):
        yield "the launcher or the audit reports", crash
