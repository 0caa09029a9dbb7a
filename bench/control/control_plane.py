#!/usr/bin/env python3
"""Times the real controller and the operators' commands against stand-in hosts on loopback.

A fabric is LEAVESxSPINESxHOSTS_PER_LEAF:NAMES, with four planes. NAMES is `short`, `long` (63
letters, as in DNS) or `random` (63 that do not compress). Hosts start with nothing, and are sent
the whole plan; with random names they have the controller's cabling.toml, as real hosts do.

Exit status: 1 if a limit is missed or an answer is wrong.
"""
import argparse
import contextlib
import json
import os
import random
import re
import string
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

PLANES = 4
PORT = 17000
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))

# The unit, the limit and the aim.
LIMITS = {
    "first plan": ("s", 20, 5),
    "restart": ("s", 10, 2),
    "restart with an empty disk": ("s", 10, 2),
    "drain": ("s", 10, 2),
    "one cable removed": ("s", 10, 2),
    "one host renamed": ("s", 10, 2),
    "status": ("s", 2, 0.5),
    "page": ("s", 1, 0.25),
    "explain": ("s", 5, 2),
    "explain with a timeline": ("s", 10, 5),
    "largest scrape": ("s", 1, 0.25),
    "memory": ("MB", 2000, 500),
    "packet thread held by a spine": ("ms", 5, 1),
    "packet thread held by a plane": ("ms", 5, 1),
    "packet thread held by a cabling": ("ms", 5, 1),
}


class Wrong(Exception):
    pass


def check(holds: object, complaint: str) -> None:
    if not holds:
        raise Wrong(complaint)


def host_name(names: str, rack: int, place: int) -> str:
    if names == "random":
        return "".join(random.Random(f"{rack} {place}").choices(string.ascii_letters + string.digits, k=63))
    name = f"gpu-r{rack:03}-n{place:03}"
    return name if names == "short" else f"{name}.hall-b.training.us-east-12.datacenter.example.com"


class Fabric:
    def __init__(self, build: Path, folder: Path, description: str, stack: contextlib.ExitStack) -> None:
        shape, self.names = description.split(":")
        self.leaves, self.spines, self.hosts_per_leaf = map(int, shape.split("x"))
        self.hosts = self.leaves * self.hosts_per_leaf
        self.build, self.directory, self.drawing, self.stack = build, folder / "fabric", folder / "plan.dot", stack
        self.network = f"127.{random.randrange(1, 255)}"
        self.draw()
        self.weft("init", "--switches", "external", "--cabling", self.drawing, "--link-rate", "200Gbps",
                  "--lanes", 4, "--port", PORT, f"{self.network}.0.1")

    def draw(self) -> None:
        lines = []
        for rack in range(self.leaves):
            for place in range(self.hosts_per_leaf):
                name = host_name(self.names, rack, place)
                high, low = divmod(rack * self.hosts_per_leaf + place, 250)
                lines.append(f'"{name}" [function="host" mgmt_ip="{self.network}.{high + 1}.{low + 1}"]')
                lines += [f'"leaf-{plane}-{rack}":"swp{place}" -- "{name}":"eth{plane}"' for plane in range(PLANES)]
            lines += [f'"leaf-{plane}-{rack}":"up{spine}" -- "spine-{plane}-{spine}":"swp{rack}"'
                      for plane in range(PLANES) for spine in range(self.spines)]
        self.drawing.write_text("\n".join(["graph hall {", *lines, "}"]))

    def redraw(self, *changes: tuple[str, str]) -> None:
        for old, new in changes:
            self.drawing.write_text(self.drawing.read_text().replace(old, new))
        self.weft("cabling", "update", self.drawing)

    def weft(self, *arguments: object, status: int = 0) -> str:
        done = subprocess.run([self.build / "weft", *map(str, arguments), "--fabric", self.directory],
                              capture_output=True, text=True)
        check(done.returncode == status, f"weft {arguments[0]} exited with {done.returncode}: {done.stdout}{done.stderr}")
        return done.stdout

    def spawn(self, *command: object, **options: Any) -> subprocess.Popen[str]:
        process = self.stack.enter_context(subprocess.Popen(list(map(str, command)), text=True, **options))
        self.stack.callback(process.kill)
        return process

    def start_hosts(self, failed_cables: int) -> None:
        threads = max(1, min(len(os.sched_getaffinity(0)) * 3 // 4, self.hosts // 512))
        self.stand_ins = self.spawn(
            self.build / "stand_in_hosts", self.directory, "--failed-cables", failed_cables, "--threads", threads,
            *["--with-plan"] * (self.names == "random"), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.stand_ins.stdout
        check(self.stand_ins.stdout.readline() == "ready\n", "the stand-ins did not start")

    def ask_hosts(self, line: str) -> str:
        assert self.stand_ins.stdout
        print(line, file=self.stand_ins.stdin, flush=True)
        return self.stand_ins.stdout.readline()

    def longest_turn(self) -> float:
        return 1000 * float(self.ask_hosts("turn"))

    def get(self, path: str) -> str:
        return HTTP.open(f"http://{self.network}.0.1:{PORT + 1}/{path}", timeout=60).read().decode()

    def wait_for(self, path: str, holds: Callable[[Any], object], pause: float) -> None:
        limit = time.monotonic() + 200
        while time.monotonic() < limit and self.controller.poll() is None:
            with contextlib.suppress(OSError):
                if holds(json.loads(self.get(path))):
                    return
            time.sleep(pause)
        raise Wrong(f"waited in vain for {path}")

    def start_controller(self) -> None:
        self.controller = self.spawn(self.build / "weft-controller", "--fabric", self.directory, "controller",
                                     stderr=subprocess.DEVNULL)
        self.wait_for("api/controller", lambda state: state["hosts_in_sync"] == self.hosts, 0.02)

    def kill_controller(self) -> float:
        """Returns the most memory that it has had, in MB."""
        peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{self.controller.pid}/status").read_text())
        self.controller.kill()
        self.controller.wait()
        return int(peak[0]) * 1024 / 1e6


class Run:
    """One fabric, and the worst of each figure."""

    def __init__(self, fabric: Fabric, failed_cables: int) -> None:
        self.fabric, self.failed_cables = fabric, failed_cables
        self.figures: dict[str, float] = {}

    def note(self, what: str, value: float) -> None:
        self.figures[what] = max(value, self.figures.get(what, 0))

    def time(self, what: str, action: Callable[..., Any], *arguments: object, **options: object) -> Any:
        began = time.monotonic()
        outcome = action(*arguments, **options)
        self.note(what, time.monotonic() - began)
        return outcome

    def ask_for_status(self) -> None:
        fabric = self.fabric
        text = self.time("status", fabric.weft, "status", status=1)
        check(f" {fabric.hosts} of {fabric.hosts} hosts answer" in text, f"live hosts are called silent:\n{text}")
        status = json.loads(self.time("page", fabric.get, "api/status?first_leaf=0&leaves=32"))
        kinds = [problem["kind"] for problem in status["problems"]]
        check(kinds == ["failed_link"] * 2 * self.failed_cables, f"{len(kinds)} problems are listed:\n{text}")

    def ask_for_explanation(self) -> None:
        fabric = self.fabric
        calls = json.loads(self.time("explain", fabric.weft, "explain", "llama-405b", "--json"))["calls"]
        late = host_name(fabric.names, *divmod(70, fabric.hosts_per_leaf))
        found = [(call["hosts_heard"], [cause["culprit"] for cause in call["causes"]]) for call in calls]
        check(found == [(fabric.hosts - 1, [late])] * 5, f"the slow calls are explained as {found}")
        file = fabric.directory / "timeline.json"
        self.time("explain with a timeline", fabric.weft, "explain", "llama-405b", "--timeline", file)
        hosts = [event["args"]["name"] for event in json.loads(file.read_text())["traceEvents"] if event["name"] == "process_name"]
        check(late in hosts and len(hosts) >= min(fabric.hosts - 1, 2040), f"the timeline has {len(hosts)} hosts")

    def restart(self, what: str, loses_disk: bool = False) -> None:
        self.note("memory", self.fabric.kill_controller())
        for file in self.fabric.directory.glob("controller/state/controller.sqlite*") if loses_disk else []:
            file.unlink()
        self.time(what, self.fabric.start_controller)

    def give_orders(self) -> None:
        fabric = self.fabric
        fabric.longest_turn()  # No packet waits for a host's first config.
        for verb, target, kind in ("drain", "spine-0-1", "spine"), ("drain", "plane2", "plane"), ("undrain", "plane2", "plane"):
            self.time("drain", fabric.weft, verb, target, "--timeout", "100s")
            self.note(f"packet thread held by a {kind}", fabric.longest_turn())

        fabric.redraw(('"leaf-3-1":"up1" -- "spine-3-1":"swp1"', ""))
        self.time("one cable removed", fabric.weft, "cabling", "apply", "--timeout", "100s")
        name = host_name(fabric.names, 1, 1)
        fabric.redraw((name, "renamed"), ('"renamed" [', f'"renamed" [formerly="{name}" '))
        self.time("one host renamed", fabric.weft, "cabling", "apply", "--timeout", "100s")
        self.note("packet thread held by a cabling", fabric.longest_turn())

        self.restart("restart")
        self.restart("restart with an empty disk", loses_disk=True)
        status = json.loads(fabric.weft("status", "--json", status=1))
        check((status["drains"], status["fabric"]["cabling_version"]) == (["spine-0-1"], 3), "an order is forgotten")

    def watch_the_job(self) -> None:
        """The controller holds most once every host has reported twice. That takes two minutes unless it is hurried."""
        fabric = self.fabric
        file = fabric.directory / "cluster.toml"
        file.write_text(file.read_text().replace('telemetry_period = "1s"', 'telemetry_period = "100ms"'))
        self.restart("restart")
        fabric.wait_for("api/status?leaves=0", lambda status: status["load_summary"]["hosts_uncounted"] == 0, 0.5)
        self.ask_for_status()
        load = json.loads(fabric.get("api/status?leaves=0"))["load_summary"]
        true = 0.5 * fabric.hosts_per_leaf / fabric.spines
        print(f"  links at {true:.0%} load: the median is shown at {load['median']:.0%}, the busiest at {load['busiest']:.0%}")
        check(abs(load["median"] / true - 1) < 0.1, "the load is wrong")
        scrapes = [self.time("largest scrape", fabric.get, f"metrics{query}")
                   for query in ["", *(f"?part={part}" for part in range(16))]]
        print(f"  the largest scrape has {max(map(len, scrapes)) / 1e6:.1f} MB")
        links = PLANES * (2 * fabric.leaves * fabric.spines + fabric.hosts) - 2
        for series, count in ("link_sent_bytes_total", links), ("host_sent_bytes_total", fabric.hosts):
            check(sum(text.count(f"weft_{series}{{") for text in scrapes) == count, f"some {series} are missing")

    def lose_a_plane(self) -> None:
        """Not timed: each stand-in looks through all the plane's links for its share."""
        self.fabric.ask_hosts("plane")
        self.fabric.wait_for("api/status?leaves=0", lambda status: len(status["failed_links"]) >= 2 * (
            self.fabric.hosts + self.failed_cables), 0.5)
        status = json.loads(self.fabric.get("api/status?leaves=0"))
        others = [problem["subject"] for problem in status["problems"] if "spine" not in problem["subject"]]
        check(others == ["plane1"], f"a dead plane is {len(others)} problems")
        events = [event["text"] for event in status["events"] if "spine" not in event["text"]]
        check(events == ["the links of plane1 lose every packet"], f"a dead plane is {len(events)} events")

    def measure(self) -> None:
        self.fabric.start_hosts(self.failed_cables)
        self.time("first plan", self.fabric.start_controller)
        self.ask_for_status()
        self.ask_for_explanation()
        self.give_orders()
        self.watch_the_job()
        self.lose_a_plane()
        self.note("memory", self.fabric.kill_controller())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fabrics", nargs="*", default=["256x64x64:long", "64x256x256:long", "128x128x128:random"],
                        help="default: %(default)s")
    parser.add_argument("--failed-cables", type=int, default=200, help="default: %(default)s")
    parser.add_argument("--build", type=Path, default=Path("build"), help="where the programs are")
    parser.add_argument("--untimed", action="store_true", help="let only wrong answers fail, as on a busy machine")
    arguments = parser.parse_args()
    has_failed = False
    for description in arguments.fabrics:
        print(description, flush=True)
        figures: dict[str, float] = {}
        with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
            try:
                run = Run(Fabric(arguments.build, Path(folder), description, stack), arguments.failed_cables)
                figures = run.figures
                run.measure()
            except Wrong as wrong:
                print(f"  WRONG: {wrong}")
                has_failed = True
        for what, (unit, limit, aim) in LIMITS.items():
            if what in figures:
                verdict = "MISSED" if figures[what] > limit else "over the aim" if figures[what] > aim else ""
                print(f"  {what:32}{figures[what]:8.2f} {unit:3} limit {limit:<5} aim {aim:<5}{verdict}", flush=True)
                has_failed |= figures[what] > limit and not arguments.untimed
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
