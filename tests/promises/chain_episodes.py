"""Chains of calls, many more and larger than a storm has time for."""

import collections
import random
import time

import numpy as np

from api import Group, now
from chain_client import abort_within, has_succeeded, judge_chain, run_any_chain, run_chain
from episode import episode, needs_root, repeating
from fabric import Fabric
from hall import Hall
from tally import Tally

SECONDS = 20


def restart_any(fabric: Fabric, rng: random.Random) -> None:
    fabric.fault("kill", f"host{rng.randrange(fabric.hosts)}", "--for", "20ms")
    time.sleep(rng.uniform(0.1, 0.5))


@needs_root
def chains_shipped(checkout: str, rng: random.Random, tally: Tally) -> None:
    """On what ships, with jumbo packets, daemons restart under chains of uneven and rooted collectives and tagged messages."""
    with Hall(checkout, 2, 2, 2, is_jumbo=True) as fabric:
        records, (first, second) = [], (random.Random(rng.random()) for _ in range(2))

        def run(own: random.Random) -> None:
            records.append(run_any_chain(own, fabric.dir, fabric.hosts, 30, 8 << 20))

        with repeating(lambda: restart_any(fabric, rng), lambda: run(first), lambda: run(second)):
            time.sleep(SECONDS)
    for record in records:
        judge_chain(record, tally, {24, 106})
    tally.note(f"{len(records)} chains")


@episode
def failures_in_place(checkout: str, rng: random.Random, tally: Tally) -> None:
    """Calls in place, on several MiB of ordinary memory, are aborted, or their daemon stays dead or frozen, in mid-copy."""
    with Fabric(checkout, 2, 2, 2, "400Mbps", rng.choice([1, 3])) as fabric:
        failed: collections.Counter[str] = collections.Counter()
        end = now() + SECONDS
        while now() < end:
            hosts = rng.sample(range(fabric.hosts), rng.randint(2, 4))
            hosts += hosts[: rng.randrange(2)]
            how = rng.choice(["abort", "abort", "restart and abort", "restart and abort", "kill", "pause"])

            def spoil(groups: list[Group], how: str = how, victim: str = f"host{rng.choice(hosts)}") -> None:
                time.sleep(rng.uniform(0, 0.25))
                if how == "restart and abort":
                    fabric.fault("kill", victim, "--for", "20ms")
                if "abort" in how:
                    abort_within(rng, 0.3)(groups)
                else:
                    fabric.fault(how, victim, "--for", "3s")
                    time.sleep(3.3)  # A daemon that wakes must not write either.

            record = run_chain(fabric.dir, hosts, (rng.getrandbits(32), len(hosts), rng.randint(3, 12) << 20, True), 2, spoil)
            judge_chain(record, tally, set())
            failed[how] += not has_succeeded(record)
    assert failed.total(), "every call ended before its fault"
    tally.note(f"failed chains: {dict(failed)}")


@episode
def half_a_swap(checkout: str, rng: random.Random, tally: Tally) -> None:
    """A rank sends a buffer and receives into it. Its peer only sends, and then the group is aborted."""
    with Fabric(checkout, 2, 2, 1, "400Mbps") as fabric:
        for is_shared in False, True:
            rank, peer = fabric.group([0, 1], 30)
            ones = np.ones(rng.choice([4, 1 << 19]), np.int32)
            buffer = rank.client.share(ones) if is_shared else ones.copy()
            send, receive = rank.send(buffer, 1), rank.receive(buffer, 1)
            peers_send = peer.send(2 * ones, 0)
            peers_send.wait(2)
            peer.abort("on purpose")
            text = f"shared: {is_shared}; the send: {send.wait()}; the receive: {receive.wait()}"
            is_held = receive.status == "OK" and (buffer == 2).all()
            tally.hold(22, peers_send.wait() != "OK" or is_held, f"the peer's send succeeded; {text}")
