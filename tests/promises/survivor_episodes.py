"""A job loses hosts in wave after wave, goes on, and takes them back. survivor_judge.py reads what its ranks recorded."""

import ctypes
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

import survivor_judge
from api import Int, now, raise_unless_ok
from episode import alone, episode, needs_root, repeating, summing
from fabric import Fabric, until
from hall import Hall
from plane_faults import draw_plane_fault
from survivor_rank import MEMBERS_PER_PROCESS, Record, publish
from tally import Tally

TIMEOUT = 10  # The default.
PATIENCE = 60


class Process:
    def __init__(self, history: list[Record], settings: Record) -> None:
        self.history, self.number, self.host = history, settings["process"], settings["host"]
        self.last_step: Record = dict(began=0, members=[], hosts=[])
        self.ticket: Record | None = None
        command = [sys.executable, str(Path(__file__).with_name("survivor_rank.py")), json.dumps(settings)]
        self.child = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.reader = threading.Thread(target=self.read)
        self.reader.start()

    def read(self) -> None:
        origin = dict(process=self.number, host=self.host)
        for line in self.child.stdout or []:
            event = json.loads(line) if line.startswith("{") else dict(origin, e="log", text=line, t=now())
            self.history.append(event)
            if event["e"] == "ticket":
                self.ticket = event
            elif survivor_judge.is_result(event):
                self.last_step = event
        self.history.append(dict(origin, e="exit", code=self.child.wait(), t=now()))


class Job:
    """Stands for a scheduler, which replaces dead processes, and for the store that carries tickets."""

    def __init__(self, checkout: str, fabric: Fabric, rng: random.Random, timeout: float, unreachable: float) -> None:
        self.fabric, self.admissions, self.started = fabric, 0, 0
        self.settings: Record = dict(checkout=checkout, folder=fabric.root, seed=rng.getrandbits(31))
        self.settings |= dict(timeout=timeout, unreachable=unreachable)
        self.history: list[Record] = [dict(self.settings, e="setup", fabric=" ".join(map(str, fabric.arguments)))]
        hosts = [*range(fabric.hosts), *rng.choices(range(fabric.hosts), k=3)]
        rng.shuffle(hosts)
        members = [rank * MEMBERS_PER_PROCESS for rank in range(len(hosts))]
        founding = [fabric.client(0).draw().hex(), members, hosts]
        self.processes = [self.start(host, founding=founding) for host in hosts]

    def start(self, host: int, **more: object) -> Process:
        own = dict(more, process=self.started, host=host, socket=self.fabric.sock(host))
        self.started += 1
        return Process(self.history, self.settings | own)

    def on(self, host: int) -> list[Process]:
        return [each for each in self.processes if each.host == host]

    def replenish(self) -> None:
        for place, each in enumerate(self.processes):
            if not each.reader.is_alive():
                self.processes[place] = self.start(each.host)
        tickets = []
        for each in self.processes:
            if each.ticket and len(tickets) < 3:  # A group may double at most.
                tickets.append(each.ticket)
                each.ticket = None
        if tickets:
            content = [[each["member"] for each in tickets], "".join(each["ticket"] for each in tickets)]
            publish(Path(self.fabric.root, f"admission{self.admissions}"), content)
            self.admissions += 1

    def becomes_whole(self) -> bool:
        since = now()

        def is_whole() -> bool:
            self.replenish()
            steps = [each.last_step for each in self.processes]
            if any(each["began"] < since for each in steps):
                return False
            return all(set(each["members"]) == {step["member"] for step in steps} for each in steps)

        return bool(until(is_whole, PATIENCE))

    def goes_on_without(self, hosts: list[int]) -> bool:
        others = [each for each in self.processes if each.host not in hosts]
        return bool(until(lambda: not any(set(hosts) & set(each.last_step["hosts"]) for each in others), PATIENCE))

    def stop(self) -> None:
        for each in self.processes:
            each.child.send_signal(signal.SIGSTOP)  # So that none records the end of the others.
        for each in self.processes:
            each.child.kill()
            each.reader.join()


@dataclass
class Wave:
    at_risk: list[int]  # The hosts that may lose their places.
    faults: list[tuple[str, ...]] = field(default_factory=list)
    killed: list[Process] = field(default_factory=list)
    frozen: list[Process] = field(default_factory=list)
    doomed: dict[str, Process] = field(default_factory=dict)  # By the call in which each dies.
    seconds: float | None = None  # By default it lasts until the others have gone on.


def draw_waves(job: Job, rng: random.Random) -> dict[str, Wave]:
    fabric = job.fabric
    everyone, planes = list(range(fabric.hosts)), range(fabric.planes)
    first = job.processes[0].last_step["hosts"][0]
    host = rng.choice([first, rng.choice(everyone)])
    other = rng.choice([each for each in everyone if each != host])
    name, ranks, rank = f"host{host}", job.on(host), rng.choice(job.on(host))
    cut: list[tuple[str, ...]] = [("down", fabric.port(host, plane)) for plane in planes]
    # Of two racks, that of rank 0 goes on.
    far = rng.choice([each for each in everyone if fabric.leaves > 2 or fabric.leaf(each) != fabric.leaf(first)])
    rack = [each for each in everyone if fabric.leaf(each) == fabric.leaf(far)]
    spines = [(plane, spine) for plane in planes for spine in fabric.spines_of(plane)]
    return {
        "short faults": Wave([], seconds=3),
        "short cut": Wave([], cut, seconds=TIMEOUT / 3),
        "dead process": Wave([host], killed=[rank]),
        "two deaths": Wave([host, other], killed=[rank, rng.choice(job.on(other))]),
        "death in a step": Wave([host], doomed=dict(step=rank)),
        "death amid rejoining": Wave([host, other], killed=[rank], doomed=dict(admit=job.on(other)[0]), seconds=0),
        "reboot": Wave([host], [("kill", name)], killed=ranks, seconds=rng.uniform(0, 1)),
        "dead host": Wave([host], [("kill", name)], killed=ranks),
        "dead daemon": Wave([host], [("kill", name)]),
        "frozen host": Wave([host], [("pause", name)], frozen=ranks),
        "frozen daemon": Wave([host], [("pause", name)]),
        "stuck rank": Wave([host], frozen=[rank]),
        "cut off": Wave([host], cut),
        "cut for the timeout": Wave([host], cut, seconds=TIMEOUT * rng.uniform(0.95, 1.15)),
        "deaf": Wave([host], [("blackhole", f"{fabric.leaf(host, plane)}>{name}") for plane in planes]),
        "mute": Wave([host], [("blackhole", f"{name}>{fabric.leaf(host, plane)}") for plane in planes]),
        "split": Wave(rack, [("down", f"{fabric.leaf(far, plane)}-{spine}") for plane, spine in spines]),
        "no majority": Wave(everyone, [("kill", spine) for _, spine in spines], seconds=2.5 * TIMEOUT),
    }


def harass(job: Job, rng: random.Random, wave: Wave) -> None:
    """One short fault, which must cost only time. It leaves the first plane alone, and the daemon that the wave strikes."""
    fabric, seconds = job.fabric, rng.uniform(0.01, 0.5)
    names = sorted({f"host{host}" for host in range(fabric.hosts)} - {target for _, target in wave.faults})
    name = rng.choice(names)
    faults = [("kill", name), ("kill", name, "--disk", "empty"), ("pause", name), ("kill", "controller")]
    fault = rng.choice([*faults, ("kill", name), draw_plane_fault(fabric, rng, fabric.planes - 1)])
    job.history.append(dict(e="fault", words=fault, seconds=seconds, t=now()))
    fabric.fault(*fault, "--for", f"{seconds * 1000:.0f}ms")
    time.sleep(seconds + rng.uniform(0.2, 1))


def is_cut_off(fabric: Fabric, host: int) -> bool:
    client, answer = fabric.client(host), Int()
    raise_unless_ok(client.library, client.library.weft_is_cut_off(client.handle, PATIENCE, ctypes.byref(answer)))
    return bool(answer.value)


def play(job: Job, name: str, rng: random.Random, is_timed: bool) -> bool:
    """Gives whether the job is whole again."""
    wave, own = draw_waves(job, rng)[name], random.Random(rng.random())
    event: Record = dict(e="wave", name=name, at_risk=wave.at_risk, t=now())
    event["isolated"] = wave.at_risk if wave.faults else []
    with repeating(*[] if is_timed else [lambda: harass(job, own, wave)]):
        time.sleep(rng.uniform(0, 0.6))
        for fault in wave.faults:
            job.fabric.fault(*fault)
        for each in wave.frozen:
            each.child.send_signal(signal.SIGSTOP)
        for call, each in wave.doomed.items():
            Path(job.fabric.root, f"die-in-{call}{each.number}").touch()
        for each in wave.killed:
            each.child.kill()
            time.sleep(rng.uniform(0, 0.02))
        event["struck"] = now()
        if wave.seconds is None:
            event["has_gone_on"] = job.goes_on_without(wave.at_risk)
        else:
            time.sleep(wave.seconds)
        event["healed"] = now()
        if is_timed:
            event["waiters"] = [each.number for each in job.processes if each.host not in wave.at_risk]
        if is_timed and name in ("cut off", "deaf", "mute"):
            event["cut_off"] = [host for host in range(job.fabric.hosts) if is_cut_off(job.fabric, host)]
        if wave.faults:
            job.fabric.fault("heal")
        for each in wave.frozen:
            each.child.send_signal(signal.SIGCONT)
        event["is_whole"] = job.becomes_whole()
    job.history.append(dict(event, until=now()))
    return bool(event["is_whole"])


def survive(
    checkout: str, fabric: Fabric, rng: random.Random, tally: Tally, waves: list[str], unreachable: float = 0
) -> None:
    """With `unreachable` the job has PyTorch's timeout, there are no short faults, and times are judged too."""
    waves = rng.sample(waves, len(waves))
    job = Job(checkout, fabric, rng, 1800 if unreachable else TIMEOUT, unreachable)
    try:
        assert job.becomes_whole(), job.history[-20:]
        with repeating(summing(rng, fabric, tally, [25], "a job that waits", count=1 << 16, timeout=1800)):
            all(play(job, name, rng, is_timed=unreachable > 0) for name in waves)
    finally:
        job.stop()
    survivor_judge.judge(job.history, tally)
    is_broken = any(tally.broken.values())
    tried, missed = (0, []) if is_broken else survivor_judge.mutate(job.history)
    tally.note(f"{survivor_judge.summary(job.history)}; the checker caught {tried - len(missed)} of {tried} mutations")
    if is_broken or missed or os.environ.get("KEEP"):
        with tempfile.NamedTemporaryFile("w", prefix="weft-survivors-", suffix=".json", delete=False) as file:
            json.dump(job.history, file)
        tally.note(f"history: {file.name}")
    assert not missed, f"these mutations were not caught: {missed}"


def survive_as_shipped(checkout: str, rng: random.Random, tally: Tally, waves: list[str], unreachable: float = 0) -> None:
    with Hall(checkout, 3, 2, 2, planes=2, is_jumbo=True) as fabric:
        assert fabric.lanes > 1
        survive(checkout, fabric, rng, tally, waves, unreachable)


@needs_root
def survivors_shipped(checkout: str, rng: random.Random, tally: Tally) -> None:
    """On what ships, with two planes and amid restarts, a job loses processes and a host that is cut off, and takes them back."""
    waves = ["short faults", "dead process", "dead process", "reboot", "cut off"]
    survive_as_shipped(checkout, rng, tally, waves)


@needs_root
def survivors_of_deaths(checkout: str, rng: random.Random, tally: Tally) -> None:
    """The same with dozens of deaths, so that some fall in a step's barrier, in a vote, or in an admission."""
    survive_as_shipped(checkout, rng, tally, ["death in a step", "death amid rejoining", "two deaths", "reboot"] * 8)


@needs_root
def survivors_of_silence(checkout: str, rng: random.Random, tally: Tally) -> None:
    """The same with hosts, daemons and ranks that are dead or frozen for longer than the timeout."""
    waves = ["dead host", "dead daemon", "frozen host", "frozen daemon", "stuck rank", "short cut"]
    survive_as_shipped(checkout, rng, tally, waves)


@needs_root
def survivors_of_partitions(checkout: str, rng: random.Random, tally: Tally) -> None:
    """The same with hosts that only hear or only speak, a cut that ends as the vote begins, and splits in two and in three."""
    waves = ["deaf", "mute", "cut for the timeout", "split", "no majority"]
    survive_as_shipped(checkout, rng, tally, waves)


@episode
def survivors_dpdk(checkout: str, rng: random.Random, tally: Tally) -> None:
    """The same under DPDK, with a split into halves."""
    with Fabric(checkout, 2, 2, 3, "200Mbps", lanes=2, planes=2) as fabric:
        waves = ["dead process", "two deaths", "reboot", "frozen host", "cut for the timeout", "split"]
        survive(checkout, fabric, rng, tally, waves)


@alone
@needs_root
def unreachable_hosts(checkout: str, rng: random.Random, tally: Tally) -> None:
    """A job with a timeout of half an hour names each unreachable host in time, and gives it up when it has asked to."""
    waves = ["dead host", "frozen host", "cut off", "deaf", "mute"]
    survive_as_shipped(checkout, rng, tally, waves, unreachable=7)
