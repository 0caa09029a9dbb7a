"""Hosts with several ports. Here faults outlast the calls' timeouts, which a storm's do not."""

import json
import random
import time

import numpy as np

from api import AUTO, FIXED, RING
from episode import Sum, episode, meet, needs_root, repeating, summing
from fabric import Capture, Fabric, look, until
from hall import Hall
from inexact_episodes import reduce_amid_restarts
from plane_faults import draw_outage, draw_plane_fault
from tally import Tally


def bytes_sent(hall: Hall, host: int) -> np.ndarray:
    links = {each["ifname"]: each for each in json.loads(hall.shell(f"host{host}", "ip -json -statistics link"))}
    return np.array([links[hall.leaf(host, plane)]["stats64"]["tx"]["bytes"] for plane in range(hall.planes)])


def share_of_port(fabric: Fabric, host: int, plane: int) -> float:
    """Of the data that the host sends to other racks in half a second, or NaN if it sends none.

    A Hall has no captures, so there it is the share of all bytes, by the interfaces' counters.
    """
    if isinstance(fabric, Hall):
        before = bytes_sent(fabric, host)
        time.sleep(0.5)
        sent = bytes_sent(fabric, host) - before
        return sent[plane] / sent.sum()
    with Capture(fabric, [f"host{host}>{fabric.leaf(host, each)}" for each in range(fabric.planes)]) as capture:
        time.sleep(0.5)
    planes = [each.spine // fabric.spines for each in capture.data if each.spine is not None]
    return planes.count(plane) / len(planes) if planes else float("nan")


def is_in_use(fabric: Fabric, host: int, plane: int) -> bool:
    return share_of_port(fabric, host, plane) > 0.5 / fabric.planes


def subjects(fabric: Fabric) -> set[str]:
    return {each["subject"] for each in fabric.json("status")["problems"] if "slow" not in each["kind"]}


def die_and_heal(fabric: Fabric, rng: random.Random, tally: Tally, share_of_probes: float) -> None:
    with repeating(summing(rng, fabric, tally, [95], "a job", alg=rng.choice([RING, AUTO]))):
        for what in rng.sample(["port", "leaf", "plane"], 3):
            host, plane = rng.randrange(fabric.hosts), rng.randrange(fabric.planes)
            # Only its own traffic is sure to leave the rack.
            pair = summing(rng, fabric, tally, [95], "a pair", [host, (host + 2) % fabric.hosts])
            leaf = fabric.leaf(host, plane)
            target = dict(port=fabric.port(host, plane), leaf=leaf, plane=f"plane{plane}")[what]
            named = {f"host{host}>{leaf}", f"{leaf}>host{host}"} if what == "port" else {target}
            with repeating(pair):
                tally.hold(94, until(lambda: is_in_use(fabric, host, plane), 10), f"{target} is idle")
                fabric.fault("down" if what == "port" else "kill", target)
                is_named = until(lambda: subjects(fabric) == named, 20, 0.3)
                tally.hold(99, is_named, lambda: f"{target} is dead, and status names {subjects(fabric)}")
                fabric.fault("heal")
                is_back = until(lambda: not subjects(fabric) and is_in_use(fabric, host, plane), 65)
                tally.hold(96, is_back, lambda: f"{target} has healed, and is idle; status names {subjects(fabric)}")
                fabric.must("drain", target, "--timeout", "60s")
                share = share_of_port(fabric, host, plane)
                tally.hold(100, not share > share_of_probes, f"{target} is drained, and carries {share:.0%}")
                fabric.must("undrain", target, "--timeout", "60s")


@episode
def planes_die_and_heal(checkout: str, rng: random.Random, tally: Tally) -> None:
    """Under a job, a port, a leaf and a plane each die, are named, heal, carry data again, and are drained."""
    with Fabric(checkout, 2, 2, 2, "30Mbps", rng.choice([1, 3]), planes=rng.choice([2, 3, 4])) as fabric:
        die_and_heal(fabric, rng, tally, share_of_probes=0)


@needs_root
def planes_die_and_heal_shipped(checkout: str, rng: random.Random, tally: Tally) -> None:
    """The same on what ships, with jumbo packets."""
    with Hall(checkout, 2, 2, 2, planes=rng.choice([2, 3]), is_jumbo=True) as fabric:
        die_and_heal(fabric, rng, tally, share_of_probes=0.05)


def outlive_all_planes_but_one(fabric: Fabric, rng: random.Random, tally: Tally, size: int) -> None:
    host, peer = rng.sample(range(fabric.hosts), 2)
    groups = [fabric.group(fabric.striped(), 30) for _ in range(3)]
    sums = [Sum(rng, each, size // 4, algorithm) for each, algorithm in zip(groups, [AUTO, RING, FIXED])]
    path, body = fabric.source("checkpoint", size)
    faults = [draw_outage(fabric, rng, plane, host) for plane in rng.sample(range(fabric.planes), fabric.planes - 1)]
    faults = [("kill", "controller", "--for", "600s"), *((*each, "--for", "600s") for each in faults)]
    faults += [("kill", f"host{host}", "--for", "50ms"), ("pause", f"host{peer}", "--for", "500ms")]
    faults += [("kill", f"host{peer}", "--for", "50ms")]
    for number, fault in enumerate(faults):
        text, name = f"{fabric.planes} planes, after {faults[: number + 1]}", f"file{number}"
        source, to = rng.sample([host, peer], 2)
        send = fabric.client(source).send_file(name, to, path, name, 30)
        for each in sums:
            each.start()
        fabric.fault(*fault)
        are_done = [each.finish(tally, [7, 95], text) for each in sums]
        if not (tally.hold([7, 95], send.wait(90) == "OK", lambda: f"{text}: {send}") and all(are_done)):
            return
        tally.hold([1, 41], look(fabric.received(to, name)) == body, text)


@episode
def last_plane(checkout: str, rng: random.Random, tally: Tally) -> None:
    """With the controller down, a host loses all planes but one for good, under sums and files. Then daemons restart and freeze."""
    planes = rng.choice([2, 3, 5, 8])
    with Fabric(checkout, rng.choice([2, 3]), 2, 2, "30Mbps", rng.choice([1, 3]), planes=planes) as fabric:
        outlive_all_planes_but_one(fabric, rng, tally, 1 << 20)


@needs_root
def last_plane_shipped(checkout: str, rng: random.Random, tally: Tally) -> None:
    """The same on what ships, with jumbo packets."""
    with Hall(checkout, 2, 2, 2, planes=3, is_jumbo=True) as fabric:
        outlive_all_planes_but_one(fabric, rng, tally, 8 << 20)


@episode
def no_plane_in_common(checkout: str, rng: random.Random, tally: Tally) -> None:
    """Two hosts have lost each other's planes, and join others in sums of every size, also after a restart."""
    with Fabric(checkout, 3, 2, 2, "30Mbps", rng.choice([1, 3]), planes=2) as fabric:
        hosts = rng.sample(range(fabric.hosts), rng.randint(3, fabric.hosts))
        apart = rng.sample(hosts, 2)
        for plane, host in enumerate(apart):
            fabric.fault("down", fabric.port(host, plane))
        assert until(lambda: len(fabric.failed()) >= 4, 60), "the ports were not named"
        time.sleep(1)
        for when in "at first", "after a restart":
            groups = fabric.group(hosts, 10)
            for count in rng.sample([1, 300, 20_000, 400_000], 4):
                if not Sum(rng, groups, count).start().finish(tally, [98], f"{when}, {count} on {hosts}, {apart} apart"):
                    return
            fabric.fault("kill", f"host{rng.choice(apart)}", "--for", "50ms")
            time.sleep(2)


def reduce_amid_plane_faults(fabric: Fabric, rng: random.Random, tally: Tally, size: int, rounds: int) -> None:
    own, others = random.Random(rng.random()), rng.sample(range(fabric.planes), fabric.planes - 1)
    meet(fabric.group(fabric.striped(), 30))

    def harm() -> None:
        fabric.fault(*draw_plane_fault(fabric, own, own.choice(others)), "--for", f"{own.randint(300, 3000)}ms")
        time.sleep(own.uniform(0.3, 2))

    with repeating(harm):
        reduce_amid_restarts(fabric, rng, tally, size, rounds)
    tally.hold(97, not any(tally.broken.values()), "see the other promises of this part")
    tally.note(f"{fabric.count_in_logs('event=relief')} changes of plan")


@episode
def inexact_planes(checkout: str, rng: random.Random, tally: Tally) -> None:
    """Ports, leaves and planes fail and heal, and daemons restart, amid overlapping sums and averages of every type."""
    with Fabric(checkout, 3, 2, 3, "50Mbps", rng.choice([1, 3]), planes=rng.choice([2, 3])) as fabric:
        reduce_amid_plane_faults(fabric, rng, tally, 4 << 20, rounds=2)


@needs_root
def inexact_planes_shipped(checkout: str, rng: random.Random, tally: Tally) -> None:
    """The same on what ships, with jumbo packets."""
    with Hall(checkout, 2, 2, 3, planes=rng.choice([2, 3]), is_jumbo=True) as fabric:
        reduce_amid_plane_faults(fabric, rng, tally, 8 << 20, rounds=3)
