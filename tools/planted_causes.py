#!/usr/bin/env python3
"""Checks that the account of a call says why it was slow: planted_causes.py WEFT FIRST_SEED COUNT

Each seed draws a small fabric and a job of two steps, and plants one cause in the second, or
none. It passes if the first cause that the account gives for that step is the planted one, with its
culprit, in 95% of the seeds, and if no step before it, and none of a healthy run, is given any.
"""
import argparse
import collections
import dataclasses
import json
import os
import random
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LEAST_NAMED = 0.95
PACKETS_IN_A_STEP = 60_000


def table(header: str, **keys: object) -> str:
    return f"{header}\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def time(seconds: float) -> str:
    return f"{round(seconds * 1e9)}ns"


class World:
    """A fabric and its job. Steps are far apart, so that a cause can be aimed at the second."""

    def __init__(self, seed: int) -> None:
        self.seed = seed
        self.draw = draw = random.Random(seed)
        self.leaves, self.spines = draw.randint(3, 6), draw.randint(4, 8)
        self.rack = draw.randint(2, 4)
        self.planes = draw.choice([1, 1, 2])
        self.hosts = self.leaves * self.rack
        gigabits = draw.choice([25, 100, 400])
        self.fabric = {"leaves": self.leaves, "spines": self.spines, "hosts_per_leaf": self.rack,
                       "planes": self.planes, "lanes": draw.choice([1, 1, 2, 3]),
                       "link_rate": f"{gigabits}Gbps"}
        self.moved = moved = PACKETS_IN_A_STEP * 4096 * draw.uniform(0.7, 1.5) / self.hosts * self.planes
        algorithm = draw.choice(["auto", "auto", "ring", "halving-doubling", None])
        if algorithm == "halving-doubling" and self.hosts & (self.hosts - 1):
            algorithm = "auto"
        size = moved / 2 / (1 - 1 / self.hosts) if algorithm else moved
        self.step = moved * 8 / (gigabits * 1e9 * self.planes)
        self.job: dict[str, object] = {
            "name": "train", "kind": "allreduce" if algorithm else "alltoall",
            "size": f"{int(size) // 4096 * 4096}B", "steps": 2, "gap": time(self.step),
            "placement": draw.choice(["packed", "striped", "random"])}
        if algorithm:
            self.job |= {"algorithm": algorithm, "ranks_per_host": draw.choice([1, 2])}
        self.extra = ""

    def host(self) -> int:
        return self.draw.randrange(self.hosts)

    def fault(self, kind: str, lasts: float = 1000, **keys: object) -> None:
        """It begins early in the second step, and lasts for so many steps' time."""
        at = self.step * self.draw.uniform(2.2, 2.4)
        self.extra += table("[[fault]]", kind=kind, at=time(at), until=time(at + lasts * self.step),
                            **keys)

    def cable_of(self, host: int) -> tuple[str, str]:
        return f"host{host}", f"leaf{self.draw.randrange(self.planes) * self.leaves + host // self.rack}"

    def uplink(self) -> tuple[str, str]:
        plane = self.draw.randrange(self.planes)
        return (f"leaf{plane * self.leaves + self.draw.randrange(self.leaves)}",
                f"spine{plane * self.spines + self.draw.randrange(self.spines)}")

    def text(self) -> str:
        return (f"seed = {self.seed}\n" + table("[fabric]", **self.fabric) +
                table("[[job]]", **self.job) + self.extra)


@dataclasses.dataclass
class Planted:
    kind: str | None
    culprits: list[str] = dataclasses.field(default_factory=list)
    spares_first_step: bool = True


def ways_to_name(ends: tuple[str, str]) -> list[str]:
    return ["-".join(ends), ">".join(ends), ">".join(reversed(ends))]


def healthy(world: World) -> Planted:
    # In these some hosts hear from few others, so their clocks are hard to compare.
    kind = world.draw.choice([None, None, "incast", "permutation"])
    if kind:
        moved = world.moved / (world.hosts - 1) if kind == "incast" else world.moved
        world.job |= {"kind": kind, "size": f"{int(moved)}B"}
        for key in "algorithm", "ranks_per_host":
            world.job.pop(key, None)
    world.job["skew"] = time(world.step * world.draw.choice([0, 0.03]))
    return Planted(None)


def late_rank(world: World) -> Planted:
    host = world.host()
    world.job |= {"late": str(host), "skew": time(world.step * world.draw.uniform(0.3, 3))}
    return Planted("late_rank", [f"host{host}"], spares_first_step=False)


def starve(world: World, nodes: str) -> None:
    world.fault("starve", nodes=nodes, share=world.draw.uniform(0.1, 0.6),
                freeze=time(world.step * world.draw.uniform(0.03, 0.5)))


def starved_host(world: World) -> Planted:
    host = f"host{world.host()}"
    starve(world, host)
    return Planted("starved_host", [host])


def starved_rack(world: World) -> Planted:
    rack = world.draw.randrange(world.leaves)
    starve(world, f"rack{rack}")
    return Planted("starved_rack", [f"leaf{rack}"])


def slow_cable(world: World) -> Planted:
    ends = world.cable_of(world.host())
    world.fault("degrade", link=world.draw.choice(ways_to_name(ends)),
                share=world.draw.uniform(0.05, 0.5))
    return Planted("slow_cable", [*ways_to_name(ends), ends[0]])


def broken_link(world: World) -> Planted:
    ends = world.uplink()
    kind = world.draw.choice(["down", "blackhole", "loss", "corrupt"])
    link = "-".join(ends) if kind == "down" else world.draw.choice(ways_to_name(ends))
    share = {"share": world.draw.uniform(0.05, 0.5)} if kind in ("loss", "corrupt") else {}
    world.fault(kind, link=link, **share)
    return Planted("fault", ways_to_name(ends))


def dead_node(world: World) -> Planted:
    node = world.draw.choice([f"host{world.host()}", world.uplink()[1]])
    world.fault("kill", lasts=world.draw.uniform(0.5, 2), node=node)
    return Planted("fault", [node])


def competing_job(world: World) -> Planted:
    first = world.draw.randrange(world.hosts - 1)
    last = world.draw.randrange(first + 1, world.hosts)
    world.extra += table("[[job]]", name="rival", hosts=f"{first}-{last}", size=world.job["size"],
                         kind=world.draw.choice(["allreduce", "alltoall"]), steps=2,
                         start=time(world.step * world.draw.uniform(1.9, 2.3)))
    return Planted("competing_job", ["rival"])


PLANTERS: list[Callable[[World], Planted]] = [healthy, late_rank, starved_host, starved_rack,
                                              slow_cable, broken_link, dead_node, competing_job]


def draw(seed: int) -> tuple[str, Planted]:
    world = World(seed)
    planted = PLANTERS[seed % len(PLANTERS)](world)
    return world.text(), planted


def judge(program: Path, seed: int) -> tuple[str, str] | None:
    """What is wrong, if anything: "missed" or "false", and the details."""
    text, planted = draw(seed)
    with tempfile.TemporaryDirectory() as folder:
        scenario, result = Path(folder, "scenario.toml"), Path(folder, "result.json")
        scenario.write_text(text)
        done = subprocess.run([program, "sim", scenario, "--threads", "1", "--json", result],
                              capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise RuntimeError(f"seed {seed} ended with status {done.returncode}: {done.stdout}{done.stderr}")
        first, second = json.loads(result.read_text())["jobs"][0]["steps"]
    sound = [first, second] if planted.kind is None else [first] * planted.spares_first_step
    for step in sound:
        if step["causes"]:
            return "false", step["causes"][0]["text"]
    named = [(cause["kind"], cause["culprit"]) for cause in second["causes"]]
    if planted.kind is None or (named and named[0][0] == planted.kind and named[0][1] in planted.culprits):
        return None
    return "missed", f"{planted.culprits[0]}, at {second['seconds'] / first['seconds']:.2f} times the first step: {named}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--show", action="store_true", help="only print the scenarios")
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.count)
    if options.show:
        print("\n".join(draw(seed)[0] for seed in seeds))
        return 0

    with ThreadPoolExecutor(options.jobs) as pool:
        findings = list(pool.map(lambda seed: judge(options.program, seed), seeds))
    names = [PLANTERS[seed % len(PLANTERS)].__name__ for seed in seeds]
    for seed, name, finding in zip(seeds, names, findings):
        if finding:
            print(f"seed {seed}, {name}: {finding[0]}: {finding[1]}")
    right = collections.Counter(name for name, finding in zip(names, findings) if not finding)
    for name, drawn in collections.Counter(names).items():
        print(f"{name}: {right[name]} of {drawn}")
    planted = len(names) - names.count("healthy")
    named = right.total() - right["healthy"]
    false = sum(finding[0] == "false" for finding in findings if finding)
    print(f"named {named} of {planted} planted causes; {false} runs had a cause in a healthy step")
    return 0 if named >= LEAST_NAMED * planted and false == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
