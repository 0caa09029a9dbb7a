"""What file transfers promise."""
import math
from collections import defaultdict
from itertools import chain

from c_api import ABORTED, FILE_CANCELLED, FILE_SAVED, OK, UNAVAILABLE
from history import EXTERNAL, INJECTED

from .registry import checker


def sightings(history):
    return history.all("appeared") + history.all("on disk")


def saved_files(history):
    """Every time that a client was told "saved", with its transfer."""
    transfers = history.by("transfer", "name")
    claims = (history.all("sent", status=OK) + history.all("asked", status=OK, state=FILE_SAVED)
              + history.all("cancelled", status=OK, state=FILE_SAVED)
              + history.all("sent to blocked name", status=OK))
    for claim in sorted(claims, key=lambda each: each["time"]):
        # A name that two transfers share is meant to be overwritten: see the_later_send_wins.
        if claim["identity"] == claim["name"]:
            yield claim, transfers[claim["name"],][0]


@checker(INJECTED, EXTERNAL)
def saved_means_on_disk(history):
    consumed, last_claims = history.by("consumed", "name"), {}
    for claim, transfer in saved_files(history):
        last_claims[claim["name"]] = claim, transfer
        excused = (any(each["time"] < claim["time"] for each in consumed[claim["name"],])
                   or history.disk_lost(transfer["receiver"], claim["began"], claim["time"]))
        # Only on one machine can a sender look at the receiver's disk.
        if history.mode == INJECTED and claim["digest"] != transfer["digest"] and not excused:
            yield "said to be saved, but not there", claim
    kept = {(each["host"], each["name"], each["digest"]) for each in history.all("on disk")}
    for name, (claim, transfer) in last_claims.items() if history.all("finished") else ():
        if (transfer["receiver"], name, transfer["digest"]) not in kept and not consumed[name,]:
            since = claim["began" if history.mode == INJECTED else "time"]
            if not history.disk_lost(transfer["receiver"], since, math.inf):
                yield "gone in the end", claim


@checker(INJECTED, EXTERNAL)
def confirmed_is_never_lost(history):
    """What a receiver has once said that it holds, it never takes back."""
    transfers, best = history.by("transfer", "name"), {}
    answers = history.all("sent", status=OK) + history.all("asked", status=OK)
    for answer in sorted(answers, key=lambda each: each["time"]):
        held = math.inf if answer.get("state", FILE_SAVED) == FILE_SAVED else answer["saved"]
        before, since = best.get(answer["name"], (0, 0))
        receiver = transfers[answer["name"],][0]["receiver"]
        if held < before and not history.disk_lost(receiver, since, answer["time"]):
            yield f"it had confirmed {before} bytes", answer
        best[answer["name"]] = held, answer["began"]


@checker(INJECTED, EXTERNAL)
def no_partial_file_has_a_name(history):
    transfers = history.by("transfer", "name")
    for seen in sightings(history):
        right = [(each["receiver"], each["digest"]) for each in transfers[seen["name"],]]
        if (seen["host"], seen["digest"]) not in right:
            # `weft fault` puts an old disk back by copying, which the watcher can see half done.
            if history.mode == EXTERNAL or not history.disk_lost(seen["host"], seen["began"], seen["time"]):
                yield "not the file that was sent there", seen


@checker(INJECTED)
def never_delivered_twice(history):
    first, consumed = {}, history.by("consumed", "name")
    for claim, transfer in saved_files(history):
        first.setdefault(claim["name"], (claim, transfer["receiver"]))
    for seen in chain(*map(history.all, ("sent", "appeared", "on disk", "sent other bytes"))):
        claim, receiver = first.get(seen["name"], (None, None))
        if not claim or seen["began"] < claim["time"]:
            continue
        if history.disk_lost(receiver, claim["began"], seen["time"]):
            continue
        if seen["inode"] and any(each["time"] < seen["began"] for each in consumed[seen["name"],]):
            yield "it is back after it was taken away", seen
        elif seen["inode"] not in (None, claim["inode"]):
            yield "it was written anew", seen
    for send in history.all("sent other bytes", status=OK):
        yield "other bytes were accepted under its identity", send


@checker(EXTERNAL)
def each_disk_gets_one_copy(history):
    """The same promise, for senders that cannot see the receiver's disk."""
    copies = defaultdict(set)
    for seen in sightings(history):
        copies[seen["name"], seen["disk"]].add((seen["inode"], seen["modified"]))
        if len(copies[seen["name"], seen["disk"]]) > 1:
            yield "it was written anew", seen


@checker(INJECTED)
def cancelling_is_final(history):
    for answer in history.all("cancelled", status=OK):
        if answer["state"] not in (FILE_CANCELLED, FILE_SAVED):
            yield "neither cancelled nor saved", answer
    cancelled = {each["name"] for each in history.all("cancelled", status=OK, state=FILE_CANCELLED)}
    for seen in sightings(history) + history.all("sent before cancel", status=OK):
        if seen["name"] in cancelled:
            yield "it was delivered, though cancelled", seen
    for send in history.all("sent after cancel"):
        if send["status"] not in (UNAVAILABLE, ABORTED if send["name"] in cancelled else OK):
            yield "a later send contradicts the answer", send
    for answer in history.all("asked", status=OK):
        if answer["name"] in cancelled and answer["state"] != FILE_CANCELLED:
            yield "it is no longer said to be cancelled", answer


@checker(INJECTED)
def the_later_send_wins(history):
    looks = [history.by(kind, "name") for kind in ("appeared", "on disk", "sent earlier")]
    digests = {each["identity"]: each["digest"] for each in history.all("transfer")}
    for send in history.all("sent later"):
        if send["status"] == OK:
            since = [each for kind in looks for each in kind[send["name"],]
                     if each["began"] > send["time"]]
            for seen in [send, *since]:
                if seen["digest"] != digests[send["identity"]]:
                    yield "the name does not hold the later file", seen
        # docs/files.md allows a refusal if the receiver restarts while the two sends overlap.
        elif send["status"] != UNAVAILABLE and not any(
                (fault["kind"], fault["target"]) == ("kill", f"host{send['receiver']}")
                for fault in history.faults(send["began"], send["time"])):
            yield "the later send failed", send
