"""A storm: clients work while nodes and links fail, and an operator changes things. judge.py reads what they recorded."""

import glob
import json
import os
import pathlib
import random
import re
import signal
import subprocess
import sys
import threading
import time

from api import now
from fabric import Fabric, look, until
from hall import Hall
from plane_faults import draw_plane_fault


class Nemesis:
    """Waves of overlapping faults. Long ones keep off one spine, so that a path is always back within seconds."""

    def __init__(self, fabric, seed, until, is_kernel):
        self.fabric, self.rng, self.until, self.is_kernel, self.records = (
            fabric,
            random.Random(seed),
            until,
            is_kernel,
            [],
        )
        self.safe, self.fragile = self.rng.randrange(fabric.spines), self.rng.sample(
            range(fabric.hosts), max(1, fabric.hosts // 3)
        )
        self.hung, self.unsafe = [], [f"spine{each}" for each in range(fabric.spines) if each != self.safe]
        self.plane_rng = random.Random(f"{seed} planes")
        self.safe_plane = self.plane_rng.randrange(fabric.planes)

    def note(self, kind, target, began, until, **more):
        self.records.append(dict(more, e="fault", kind=kind, target=target, t=began, until=until))

    def inject(self, kind, target, length, *options, after=0):
        began = now()
        result = self.fabric.cli(
            "fault",
            kind,
            target,
            "--after",
            f"{after * 1000:.0f}ms",
            "--for",
            f"{max(1, length * 1000):.0f}ms",
            *options,
        )
        self.note(
            kind,
            target,
            began,
            now() + after + length,
            nodes=self.fabric.nodes_of(target),
            options=list(map(str, options)),
            refused=result.stderr if result.returncode else None,
        )

    def link_fault(self, link, length):
        rng = self.rng
        share = rng.choice([0.005, 0.02, 0.1, 0.5])
        cable = link.replace(">", "-")
        kinds = [
            ("down", cable),
            ("blackhole", link),
            ("blackhole", link),
            ("flap", cable, "--period", f"{rng.choice([3, 30, 300])}ms"),
            ("loss", link, "--share", share),
            ("degrade", link, "--share", rng.choice([0.05, 0.3, 0.5, 0.8])),
        ]
        if not self.is_kernel:
            kinds += [
                ("corrupt", link, "--share", share),
                ("duplicate", link, "--share", rng.choice([0.1, 0.9])),
                ("loss", link, "--share", share, "--by-size"),
                ("loss", link, "--share", share, "--burst", "10ms"),
                ("blackhole", link, "--over", rng.choice(["150B", "900B"])),
                ("reorder", link, "--share", rng.choice([0.05, 0.5]), "--delay", f"{rng.choice([2, 30, 400, 1500])}ms"),
                ("background", link, "--share", rng.choice([0.5, 0.9])),
            ]
        kind, target, *options = rng.choice(kinds)
        self.inject(kind, target, length, *options)

    def operator(self):
        """Rotates the key, recables and drains, all the while."""
        fabric, rng = self.fabric, random.Random(self.rng.random())
        whole, path = fabric.cli("cabling", "show").stdout, fabric.root + "/plan.dot"

        def run(what, *command):
            began = now()
            result = fabric.cli(*command, "--timeout", "20s")
            self.records.append(
                dict(
                    e="operator",
                    what=what,
                    began=began,
                    t=now(),
                    code=result.returncode,
                    text=(result.stdout + result.stderr)[-300:],
                )
            )
            return result.returncode == 0

        def insist(what, *command):
            end = now() + 60
            while now() < end:
                if run(what, *command) or self.hung:
                    return
                time.sleep(0.5)
            self.records.append(dict(e="operator gave up", what=what, text=self.records[-1].get("text"), t=now()))

        def recable(plan):
            with open(path, "w") as file:
                file.write(plan)
            fabric.cli("cabling", "update", path)
            insist("recable", "cabling", "apply", "--force")

        while now() < self.until - 5 and not self.hung:
            time.sleep(rng.uniform(2, 8))
            what, spine = rng.choice(["key", "recable", "drain"]), rng.choice(self.unsafe)
            if what == "key":
                insist("key", "key", "rotate")
            elif what == "recable":
                gone = rng.choice([rf'"{spine}"', rf'"leaf{rng.randrange(fabric.leaves)}".* -- "{spine}"'])
                recable(re.sub(rf".*{gone}.*\n", "", whole))
                time.sleep(rng.uniform(0, 3))
                recable(whole)
            else:
                target = rng.choice([f"spine{rng.randrange(fabric.spines)}", f"leaf0-spine{self.safe}"])
                run("drain", "drain", target, "--force")
                time.sleep(rng.uniform(0, 3))
                insist("undrain", "undrain", target)

    def find_hung(self):
        """Called between waves. Hosts that stay silent for 20 s with no fault on them end the storm."""

        def silent():
            return {
                each["subject"]
                for each in self.fabric.json("status").get("problems", [])
                if "has not answered" in each["text"] and "host" in each["subject"]
            }

        nodes, end = silent(), now() + 20
        while nodes and now() < end:
            time.sleep(1)
            nodes &= silent()
        if nodes:
            self.hung = sorted(nodes)
            self.records.append(dict(e="hung", nodes=self.hung, t=now()))
        return nodes

    def restarts(self):
        """Several kills, power cuts and short freezes of daemons in each second, while two cables lose a little."""
        fabric, rng = self.fabric, self.rng
        for host_number in rng.sample(range(fabric.hosts), 2):
            self.inject("loss", f"host{host_number}-{fabric.leaf(host_number)}", self.until - now(), "--share", 0.03)
        while now() < self.until:
            host_number = rng.randrange(fabric.hosts)
            how = rng.choice(
                [[], [], ["--application"], ["--application"], None]
                + [["--disk", rng.choice(["old", "empty"])]] * (host_number in self.fragile)
            )
            if how is not None:
                self.inject("kill", f"host{host_number}", rng.uniform(0.001, 0.05), *how, after=rng.uniform(0, 0.1))
            elif not self.is_kernel:
                self.inject("pause", f"host{host_number}", rng.uniform(0.01, 0.2))
            time.sleep(rng.choice([rng.uniform(0, 0.05), rng.uniform(0, 0.5)]))

    def plane_faults(self, length: float) -> None:
        """Long ones keep off one plane."""
        fabric, rng = self.fabric, self.plane_rng
        for _ in range(rng.randint(1, 3)):
            plane = rng.randrange(fabric.planes)
            kind, target, *options = draw_plane_fault(fabric, rng, plane)
            self.inject(kind, target, length if plane == self.safe_plane else rng.uniform(0.1, 12), *options)

    def play(self):
        fabric, rng = self.fabric, self.rng
        operator = threading.Thread(target=self.operator)
        operator.start()

        def both_ways(a, b):
            return rng.choice([f"{a}>{b}", f"{b}>{a}", f"{a}-{b}"])

        def host():
            return f"host{rng.randrange(fabric.hosts)}"

        def node():
            return rng.choice(
                [host()] * 5
                + ["controller"]
                + [f"leaf{rng.randrange(fabric.leaves)}", f"spine{rng.randrange(fabric.spines)}"]
            )

        def stop(target, length):
            if pid := fabric.signal(target, signal.SIGSTOP):
                began = now()
                time.sleep(length)
                try:
                    os.kill(pid, signal.SIGCONT)
                except ProcessLookupError:
                    pass
                self.note("SIGSTOP", target, began, now())

        def bounce(target, times, gap):
            for _ in range(times):
                self.inject("kill", target, 0.02)
                time.sleep(gap)

        while now() < self.until:
            length, threads, hit = rng.uniform(0.1, 3.5), [], set()

            def beside(function, *arguments):
                threads.append(threading.Thread(target=function, args=arguments))
                threads[-1].start()

            if fabric.planes > 1:
                self.plane_faults(length)
            for _ in range(rng.randint(1, 6)):
                kind = rng.choice(
                    ["link"] * 3
                    + ["long link", "slow cable"]
                    + ["cable", "kill -9", "stop", "disk", "power"] * 2
                    + ["bounce"] * 3
                    + ["kill"]
                )
                target, host_number = node(), rng.randrange(fabric.hosts)
                if kind == "disk":
                    target = rng.choice([f"host{rng.choice(self.fragile)}"] * 2 + ["controller"])
                if kind == "power":
                    target = host()
                if kind == "link":
                    self.link_fault(
                        both_ways(f"leaf{rng.randrange(fabric.leaves)}", f"spine{rng.randrange(fabric.spines)}"), length
                    )
                elif kind == "long link":
                    self.link_fault(
                        both_ways(f"leaf{rng.randrange(fabric.leaves)}", rng.choice(self.unsafe)), rng.uniform(3, 12)
                    )
                elif kind == "cable":
                    self.link_fault(both_ways(f"host{host_number}", fabric.leaf(host_number)), length)
                elif kind == "slow cable":
                    self.inject(
                        "degrade",
                        both_ways(f"host{host_number}", fabric.leaf(host_number)),
                        rng.uniform(2, 8),
                        "--share",
                        rng.uniform(0.3, 0.7),
                    )
                elif target in hit:
                    continue
                elif kind == "kill -9":
                    if fabric.signal(target, signal.SIGKILL):
                        self.note("SIGKILL", target, now(), now() + 1.5)
                elif kind == "stop":
                    beside(stop, target, length)
                elif kind == "bounce":
                    beside(bounce, target, rng.randint(1, 4), rng.uniform(0.03, 0.4))
                elif kind == "disk":
                    self.inject("kill", target, length / 2, "--disk", rng.choice(["old", "empty"]), after=length / 2)
                elif kind == "power":
                    self.inject("kill", target, length / 2, "--application", after=length / 2)
                else:
                    self.inject("kill", target, length)
                hit.add(target)
            time.sleep(length)
            [each.join() for each in threads]
            time.sleep(rng.choice([rng.uniform(0.5, 1.5), rng.uniform(1, 5)]))
            if self.find_hung():
                break
        operator.join()


def run_storm(
    checkout,
    seed,
    seconds,
    lanes,
    is_kernel=False,
    only_restarts=False,
    is_shipped=False,
    planes: int = 1,
    has_chains: bool = False,
):
    """Gives the history."""
    rng = random.Random(seed)
    leaves, per_leaf = rng.choice([(2, 3), (3, 2), (3, 3), (4, 2), (2, 4), (5, 1)])
    spines = rng.randint(2, 4)
    if only_restarts:
        leaves, per_leaf = 2, 2
    extra = [
        "--paths",
        rng.choice([min(2, spines), spines, spines]),
        "--payload",
        rng.choice(["1360B", "4096B", "8896B"]),
    ] + ["--switches", "kernel"] * is_kernel
    if is_shipped:
        leaves, rate = rng.choice([2, 3]), rng.choice(["25Gbps", "100Gbps", "400Gbps"])
        fabric = Hall(checkout, leaves, spines, 2, rate, planes=planes, is_jumbo=planes > 1)
    else:
        fabric = Fabric(
            checkout,
            leaves,
            spines,
            per_leaf,
            "200Mbps" if only_restarts else rng.choice(["40Mbps", "60Mbps"]),
            lanes,
            extra,
            planes,
        )
    with fabric:
        common = dict(
            checkout=checkout,
            dir=fabric.dir,
            hosts=fabric.hosts,
            until=now() + seconds,
            records=fabric.root + "/records",
            sources=fabric.root + "/sources",
        )
        os.mkdir(common["records"])
        os.mkdir(common["sources"])
        roles = [
            dict(role="job", hasty=False),
            dict(role="job", hasty=False),
            dict(role="job", hasty=True),
            dict(role="files", styles=["plain"]),
            dict(role="files", styles=["cancel", "orphan"]),
            dict(role="files", styles=["overwrite"]),
        ]
        roles = [dict(role, seed=rng.getrandbits(32)) for role in roles] + [dict(role="careless", seed=seed)]
        roles += [dict(role="chains", seed=seed + n) for n in range(2 * has_chains)]
        workers = [
            subprocess.Popen(
                [
                    sys.executable,
                    pathlib.Path(__file__).with_name("workload.py"),
                    json.dumps(dict(common, **role)),
                ],
                start_new_session=True,
            )
            for role in roles
        ]
        try:
            nemesis = Nemesis(fabric, rng.getrandbits(32), common["until"], is_kernel)
            nemesis.restarts() if only_restarts else nemesis.play()
            history = [
                dict(
                    e="setup",
                    seed=seed,
                    fabric=" ".join(map(str, fabric.arguments)),
                    per_leaf=fabric.per_leaf,
                    lanes=fabric.lanes,
                    planes=planes,
                )
            ] + nemesis.records
            if nemesis.hung:
                return history
            end = now() + 200
            for worker, role in zip(workers, roles):
                until(lambda: worker.poll() is not None, end - now())
                history.append(dict(e="worker", role=role, code=worker.poll()))
        finally:
            for worker in workers:
                if worker.poll() is None:
                    os.killpg(worker.pid, signal.SIGKILL)
        for path in glob.glob(common["records"] + "/*"):
            history += [json.loads(line) for line in open(path) if line.endswith("\n")]
        calm = max(each["until"] for each in nemesis.records if each["e"] == "fault")
        time.sleep(max(0, calm - now()))
        for each in history:
            if each["e"] in ("file", "careless"):
                each["at_end"] = look(fabric.received(each["to"], each["name"]))

        def problems(status):
            return [
                each for each in status.get("problems", [{}]) if "slow" not in each.get("kind", "")
            ]  # Only traffic clears those.

        until(lambda: not problems(fabric.json("status")), calm + 75 - now(), 0.5)
        status = fabric.json("status")
        history.append(
            dict(
                e="ending",
                seconds=now() - calm,
                failed=status.get("failed_links"),
                problems=problems(status),
                drains=status.get("drains"),
                keys=fabric.json("key"),
                controller=status.get("controller"),
                hosts=fabric.hosts,
            )
        )
        history += [
            dict(e="verdict", t=t, node=node, link=link, condition=condition)
            for t, node, link, condition in fabric.verdicts()
        ]
        history += [dict(e="crash", text=line) for line in fabric.crashes()]
    return history
