"""A client that starts whole chains of calls without waiting, and the judge of what it records."""

import json
import random
import time
from collections.abc import Callable

import numpy as np

from api import Client, Group, now
from careless_sender import Record
from chains import SHARED, Chain, digest_heaps, states
from fabric import until
from tally import Tally


class Rank:
    def __init__(self, chain: Chain, group: Group) -> None:
        self.chain, self.group, self.heaps = chain, group, chain.heaps(group.rank)
        self.heaps[SHARED] = group.client.share(self.heaps[SHARED])
        self.told: list[tuple[int, str]] = []

    def start(self) -> None:
        self.requests = []
        for number, call in enumerate(self.chain.calls(self.group.rank)):
            views = {side: [each.view(self.heaps) for each in getattr(call, side)] for side in ("inputs", "outputs")}
            self.requests.append(self.group.start(dtype=self.chain.type, **vars(call) | views))
            if self.requests[-1].status == "PENDING":
                self.requests[-1].notify(lambda status, number=number: self.told.append((number, status)))
        self.started = [number for number, each in enumerate(self.requests) if each.status == "PENDING"]

    def is_told(self) -> bool:
        return len(self.told) >= len(self.started)

    def finish(self) -> Record:
        """The memory is read before any wait, since a notification says that the output is in place."""
        record = dict(has_ended=self.is_told(), memory=digest_heaps(self.heaps), started=self.started, told=self.told)
        statuses = [each.wait(0) for each in self.requests]
        return record | dict(st=statuses, msg=next((each.msg for each in self.requests if each.msg), ""))


def run_chain(
    directory: str,
    hosts: list[int],
    chain: tuple[int, int, int, bool],
    timeout: float,
    spoil: Callable[[list[Group]], None] | None = None,
) -> Record:
    """`chain` has the arguments of Chain. `spoil` may make the group fail, once all calls have been started."""
    began, clients = now(), [Client(f"{directory}/host{host}/socket", 60) for host in hosts]
    identity, calls = np.random.default_rng().bytes(16), Chain(*chain)
    ranks = [Rank(calls, client.join(identity, rank, hosts, timeout)) for rank, client in enumerate(clients)]
    for rank in ranks:
        rank.start()
    if spoil:
        spoil([rank.group for rank in ranks])
    until(lambda: all(rank.is_told() for rank in ranks), timeout + 120, 0.002)
    outcomes = [rank.finish() for rank in ranks]
    for client in clients:
        client.close()
    return dict(e="chain", chain=chain, hosts=hosts, is_spoilt=bool(spoil), ranks=outcomes, began=began, t=now())


def abort_within(rng: random.Random, seconds: float) -> Callable[[list[Group]], None]:
    def abort(groups: list[Group]) -> None:
        time.sleep(seconds * 2 ** rng.uniform(-7, 0))
        rng.choice(groups).abort("on purpose")

    return abort


def run_any_chain(rng: random.Random, directory: str, num_hosts: int, timeout: float, largest: int) -> Record:
    is_in_place = rng.random() < 0.25
    members = rng.sample(range(num_hosts), min(num_hosts, rng.choice([1, 2, 3, 3, 4, 5])))
    hosts = members + rng.choices(members, k=rng.choice([0, 0, 1, 2]) + (len(members) == 1))
    rng.shuffle(hosts)
    is_large = is_in_place or rng.random() < 0.15
    size = rng.randint(largest // 2, largest) if is_large else int(2 ** rng.uniform(6, 19))
    spoil = abort_within(rng, 2) if is_in_place and rng.random() < 0.7 else None
    return run_chain(directory, hosts, (rng.getrandbits(32), len(hosts), size, is_in_place), timeout, spoil)


def chains_main(job: Record, timeout: float) -> None:
    rng = random.Random(job["seed"])
    with open(f"{job['records']}/chains{job['seed']}", "a", buffering=1) as log:
        while now() < job["until"]:
            log.write(json.dumps(run_any_chain(rng, job["dir"], job["hosts"], timeout, 4 << 20)) + "\n")


def has_succeeded(record: Record) -> bool:
    return all(set(rank["st"]) <= {"OK"} for rank in record["ranks"])


def judge_chain(record: Record, tally: Tally, survival: set[int]) -> None:
    """`survival` has the promises by which the faults of that time cost only time."""
    chain, expected, is_in_place = Chain(*record["chain"]), states(*record["chain"]), record["chain"][3]
    for rank, outcome in enumerate(record["ranks"]):
        calls, statuses = chain.calls(rank), outcome["st"]
        text = f"Chain{tuple(record['chain'])} on {record['hosts']} until {record['t'] % 1000:.1f}, rank {rank}: "
        text += f"{statuses.count('OK')} of {len(calls)} calls succeeded. {outcome['msg']}"
        tally.hold([26, 104], outcome["has_ended"], text)
        if not outcome["has_ended"]:
            continue
        is_message = [call.kind in ("send", "receive") for call in calls]
        told = [tuple(each) for each in outcome["told"]]
        collectives = [number for number, _ in told if not is_message[number]]
        is_told_once = sorted(told) == [(number, statuses[number]) for number in outcome["started"]]
        tally.hold(104, is_told_once and collectives == sorted(collectives), f"{text} Told of {told}")
        if not record["is_spoilt"]:
            tally.hold({4} | survival, set(statuses) <= {"OK"}, text)
        if set(statuses) <= {"OK"}:
            promises = [105] if is_in_place else [37, 103] + [101] * (not all(is_message)) + [102] * any(is_message)
            tally.hold([1, *promises], outcome["memory"] == expected[-1][rank], "wrong bytes: " + text)
        elif is_in_place:
            done = statuses.count("OK")
            is_intact = "OK" not in statuses[done:] and outcome["memory"] == expected[done][rank]
            tally.hold([16, 105], is_intact, "a failed call's input has changed: " + text)
