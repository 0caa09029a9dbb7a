"""The simulations behind docs/findings.md, study by study."""
import json
import random
import re
import tomllib
from dataclasses import dataclass, field
from itertools import product
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
POLICIES = ["weft", "rotate", "spray", "reps", "flowlet", "ecmp", "greedy"]
# Two rivals have a second setting, which wins in some conditions and loses in others.
GENTLE, DEEP = "rotate, gentle", "reps, deep"
VARIANTS = {GENTLE: ("rotate", {"deaf_target_delay": 0.1}), DEEP: ("reps", {"target_delay": 1})}
COLUMNS = [*POLICIES[:2], GENTLE, *POLICIES[2:]]
TARGET_COLUMNS = [*COLUMNS[:5], DEEP, *COLUMNS[5:]]
PLACEMENTS = ["random", "striped", "packed"]
REAL_FILES = ["run-healthy", "run-half-down", "run-four-faults", "run-timing"]
HTSIM_MICROSECONDS = {"healthy": 426, "dead": 585, "lossy": 460}
ECMP_FLOWS = [1, 2, 4, 8, 16, 32]  # For each pair of hosts. The default is 8: one for each accelerator.

# Cables of up to 500 m, and hosts that are up to 4 us late. Simulated clocks always drift.
ROUGH_FABRIC = {"link_delay_max": "2500ns", "host_jitter": "4us"}

# Other traffic takes this much of one in so many of every leaf's uplinks.
BACKGROUND_SHARE, UPLINKS_PER_BACKGROUND = 0.7, 8

CONDITIONS = {
    "healthy": "healthy",
    "down": "4 links down",
    "silent": "4 silent faults",
    "one-slow": "1 link at half speed",
    "slow": "4 links at quarter speed",
    "few": "few paths",
    "few-faults": "few paths, 4 mixed faults",
    "stale": "stale telemetry",
    "tenants": "uneven tenants",
    "background": "background traffic",
    "rough": "rough world",
    "rough-faults": "rough world, 4 faults",
}

# What is tried for each rival: its own settings, and the windows' that it shares with Weft.
WINDOW_SETTINGS = {"target_rise": [0.3, 4], "drop_cut": [0.1, 0.6], "largest_window": [1.5, 6]}
DEAF = {"deaf_target_delay": [0.1, 1, 4]}
OWN_SETTINGS = {
    "rotate": DEAF,
    "spray": DEAF,
    "reps": {"reps_mark": [0.2, 0.4, 0.9, 1.3], "target_delay": [0.03, 1, 2]},
    "flowlet": {"flowlet_gap": [1.1, 3, 30]} | DEAF,
    "ecmp": {"target_delay": [0.03, 1]},
    "greedy": {"report_period": [2, 32], "target_delay": [1], "greedy_paths": [2, 4, 8, 16]},
}

BYTES_PER_SECOND = 50e9
MEBIBYTE = 2**20


@dataclass
class Case:
    """One run. `labels` tell it from the others of its study, and go into its result."""
    labels: dict
    scenario: str | Path
    policy: str = "weft"
    seed: int = 1
    settings: dict = field(default_factory=dict)
    command: str = "sim"
    keeps_loads: bool = False
    is_judged: bool = False

    def __post_init__(self):
        if self.policy in VARIANTS:
            self.labels = self.labels | {"column": self.policy}
            self.policy, self.settings = VARIANTS[self.policy]

    def text(self):
        return self.scenario.read_text() if isinstance(self.scenario, Path) else self.scenario

    def packets(self):
        """Roughly, for sharing out the work."""
        scenario = tomllib.loads(self.text())
        hosts = scenario["fabric"]["leaves"] * scenario["fabric"]["hosts_per_leaf"]
        job = scenario["job"][0]
        number = job["size"].rstrip("KMGiB")
        size = float(number) * 1000 ** "BKMG".index(job["size"][len(number)])
        return hosts * size * job.get("steps", 1) * (2 if job["kind"] == "allreduce" else 1) / 4096


def default_of(setting):
    """As the program has it, so that a sweep's "x1" is always what ships."""
    header = (ROOT / "src/core/settings/settings.h").read_text()
    return float(re.search(rf"double {setting} =\s*([0-9.]+);", header)[1])


def shape_for(hosts):
    """Twice as many leaves as spines, and as many hosts on a leaf as it has uplinks."""
    spines = round((hosts / 2) ** 0.5)
    return {"leaves": 2 * spines, "spines": spines, "hosts_per_leaf": spines}


def background_for(leaves, spines):
    """As hashing would spread it: unevenly, and differently on each leaf."""
    draws = random.Random(1)
    return [{"kind": "background", "link": f"leaf{leaf}>spine{spine}", "share": BACKGROUND_SHARE}
            for leaf in range(leaves)
            for spine in draws.sample(range(spines), max(spines // UPLINKS_PER_BACKGROUND, 1))]


def faults_for(condition, spines, seconds):
    """Faults fall on one leaf, which is the hardest place for them, in the first half of a step."""
    def at(part):
        return f"{round(part * seconds * 1e6)}us"

    four = [spines * quarter // 4 + 1 for quarter in range(4)]
    if spines < 8:
        four = [0, 1, 1, 0]  # So that a path is left.
    blackhole = {"kind": "blackhole", "link": f"spine{four[0]}>leaf3", "at": at(0.1)}
    loss = {"kind": "loss", "link": f"leaf3>spine{four[1]}", "at": at(0.2), "share": 0.02}
    corrupt = {"kind": "corrupt", "link": f"spine{four[2]}>leaf3", "at": at(0.3), "share": 0.02}
    last = {"link": f"leaf3>spine{four[3]}", "at": at(0.4)}
    cables = [f"leaf3-spine{spine}" for spine in dict.fromkeys(four)]
    return {
        "down": [{"kind": "down", "link": cable, "at": at(0.1 * count)}
                 for count, cable in enumerate(cables, 1)],
        "silent": [blackhole, loss, corrupt, last | {"kind": "blackhole"}],
        "few-faults": [blackhole, loss, corrupt, last | {"kind": "down"}],
        "rough-faults": [blackhole | {"over": "1500B"}, loss | {"by_size": True},
                         corrupt | {"by_size": True}, last | {"kind": "down"}],
        "one-slow": [{"kind": "degrade", "link": cables[0], "share": 0.5}],
        "slow": [{"kind": "degrade", "link": cable, "share": 0.25} for cable in cables],
        "stale": [{"kind": "stale", "delay": "50ms"},
                  {"kind": "pause", "node": "spine1", "until": at(0.25)}],
        "blackhole": [{"kind": "blackhole", "link": "leaf3>spine1", "at": at(0.25)}],
        "loss": [loss | {"link": "leaf3>spine1", "at": at(0.25)}],
    }.get(condition, [])


def write_tables(tables):
    return "".join(title + "\n" + "".join(f"{key} = {json.dumps(value)}\n"
                                          for key, value in keys.items()) for title, keys in tables)


def scenario_for(hosts, work, mebibytes, condition, placement="random", **fabric):
    """`work` is an all-reduce algorithm, or "permutation": each host sends to one other, and sums nothing."""
    fabric = shape_for(hosts) | {"link_rate": "400Gbps"} | fabric
    if condition.startswith("few"):
        fabric.setdefault("paths", max(fabric["spines"] // 4, 2))
    if condition.startswith("rough"):
        fabric |= ROUGH_FABRIC
    kind = {"kind": work} if work == "permutation" else {"kind": "allreduce", "algorithm": work}
    jobs = [{"name": "train", **kind, "placement": placement, "size": f"{mebibytes}MiB"}]
    sent = mebibytes * MEBIBYTE * (1 if work == "permutation" else 2)
    if condition == "tenants":
        jobs[0]["hosts"] = f"0-{hosts - 2}/2"
        jobs.append({"name": "shuffle", "kind": "transfers", "hosts": f"1-{hosts - 1}/2",
                     "count": 2 * hosts, "zipf": 0.5, "min_size": "256KiB", "size": f"{sent // 2}B"})
    faults = faults_for(condition, fabric["spines"], sent / BYTES_PER_SECOND)
    if condition == "background":
        faults = background_for(fabric["leaves"], fabric["spines"])
    return write_tables([("[fabric]", fabric), *(("[[job]]", job) for job in jobs),
                         *(("[[fault]]", fault) for fault in faults)])


class Studies:
    """Each public method yields the cases of one study. The quick size only shows that all runs."""

    def __init__(self, quick, seeds):
        self._quick = quick
        self._seeds = range(1, 2 if quick else seeds + 1)

    def _case(self, hosts, work, mebibytes, condition, policy, seed, placement="random",
              fabric=None, **options):
        fabric = fabric or {}
        labels = {"hosts": hosts, "work": work, "condition": condition, "placement": placement}
        size = (32, 1) if self._quick else (hosts, mebibytes)
        scenario = scenario_for(size[0], work, size[1], condition, placement, **fabric)
        return Case(labels | fabric, scenario, policy, seed, **options)

    def _file(self, name, extra="", labels=None, **options):
        path = ROOT / "scenarios" / f"{name}.toml"
        scenario = path.read_text() + extra if extra else path
        if self._quick:
            scenario, options["is_judged"] = scenario_for(32, "permutation", 1, "silent"), False
        return Case({"file": path.stem} | (labels or {}), scenario, **options)

    def target(self):
        for (work, mebibytes), condition, policy, seed in product(
                [("permutation", 128), ("halving-doubling", 64)], CONDITIONS, TARGET_COLUMNS,
                self._seeds):
            yield self._case(2048, work, mebibytes, condition, policy, seed)

    def placement(self):
        for placement, condition, policy, seed in product(PLACEMENTS, CONDITIONS, COLUMNS,
                                                          self._seeds):
            yield self._case(512, "ring", 256, condition, policy, seed, placement)

    def paths(self):
        counts = [2, 4] if self._quick else [2, 4, 8, 16, 32]
        for paths, condition, policy, seed in product(counts, ["few", "few-faults"],
                                                      ["weft", "rotate", GENTLE, "reps"], self._seeds):
            yield self._case(2048, "permutation", 128, condition, policy, seed, fabric={"paths": paths})

    def flows(self):
        for flows, (work, mebibytes), seed in product(
                ECMP_FLOWS, [("permutation", 128), ("halving-doubling", 64)], self._seeds):
            case = self._case(2048, work, mebibytes, "healthy", "ecmp", seed,
                              settings={"ecmp_flows": flows})
            case.labels |= {"flows": flows}
            yield case

    def scale(self):
        for hosts, condition, policy, seed in product(
                [128, 512, 2048, 8192], ["silent", "slow"], [*COLUMNS[:5], "ecmp"], self._seeds):
            yield self._case(hosts, "permutation", 64, condition, policy, seed)

    def stability(self):
        """Both gains at once against the feedback's age and the hosts, then each gain alone."""
        factors = [1, 4] if self._quick else [0.25, 0.5, 1, 1.5, 2, 3, 4, 8]
        ages = [0, 4] if self._quick else [0, 0.5, 1, 2, 4, 8]
        points = {(512, factor, factor, age) for factor, age in product(factors, ages)}
        for hosts in (128, 2048, 8192):
            points |= {(hosts, factor, factor, 0) for factor in factors if factor >= 1}
            points |= {(hosts, 1, 1, age) for age in ages if hosts < 8192}
        for factor in [0, *factors]:
            points |= {(512, factor, 1, 0), (512, 1, factor, 0)}
        for (hosts, share, weight, age), condition, seed in product(
                sorted(points), ["healthy", "slow"], self._seeds):
            if hosts == 8192 and seed > 1:
                continue
            case = self._case(hosts, "permutation", 64, condition, "weft", seed, settings={
                "share_gain": share * default_of("share_gain"),
                "weight_gain": weight * default_of("weight_gain"),
                "feedback_age": age})
            case.labels |= {"share": share, "weight": weight, "age": age}
            yield case

    def rivals(self):
        """On a seed that no other study uses."""
        for policy in POLICIES[1:]:
            tried = OWN_SETTINGS[policy] | WINDOW_SETTINGS
            changes = [{}, *({name: value} for name in tried
                             for value in tried[name][:1 if self._quick else None])]
            for settings, (work, mebibytes), condition in product(
                    changes, [("permutation", 64), ("halving-doubling", 32)], ["healthy", "slow", "few"]):
                yield self._case(512, work, mebibytes, condition, policy, 9, settings=settings)

    def pictures(self):
        for policy in ("weft", "greedy"):
            yield self._case(2048, "permutation", 256, "healthy", policy, 1, keeps_loads=True)
        for condition in ("blackhole", "loss"):
            yield self._case(2048, "permutation", 64, condition, "weft", 1, keeps_loads=True)

    def tail(self):
        slow_link = write_tables([("[[fault]]", {"kind": "degrade", "link": "leaf7-spine3",
                                                 "share": 0.5})])
        for policy, extra in product(COLUMNS, ["", slow_link]):
            yield self._file("sim-tail", extra, {"slow_link": bool(extra)}, policy=policy)

    def htsim(self):
        for name, policy, seed in product(HTSIM_MICROSECONDS, ["weft", "rotate"], self._seeds):
            yield self._file(f"wider/sim-permutation-{name}", policy=policy, seed=seed)

    def judged(self):
        """On seeds that nothing was debugged on."""
        for path, seed in product(sorted(ROOT.glob("scenarios/sim-*.toml")), self._seeds):
            if path.stem != "sim-planes-full-size":  # One seed of it needs a whole large machine.
                yield self._file(path.stem, seed=810 + seed, is_judged=True)
        for policy in ("rotate", GENTLE):
            yield self._file("sim-full-size", policy=policy, is_judged=True)

    def simulated(self):
        for name, seed in product(REAL_FILES, self._seeds):
            yield self._file(name, seed=seed)

    def real(self):
        """Needs 32 quiet cores, so it runs only when it is named."""
        for name, seed in product(REAL_FILES, self._seeds):
            yield self._file(name, seed=seed, command="run")


STUDIES = [name for name in vars(Studies) if not name.startswith("_")]
