"""Links that fail, and the promises about time."""

import json
import signal
import statistics
import subprocess
import time

import numpy as np

from api import AUTO, RING, now
from episode import Sum, alone, episode, errors, is_ok, meet, needs_root, noise, repeating, summing
from fabric import FAILED, Fabric, until
from hall import Hall


@episode
def last_path(checkout, rng, tally):
    """With no controller and a timeout of 10 s, all ways between two leaves but one in each direction fail, after those two have been labelled failed."""
    for _ in range(3):
        lanes, spines = rng.choice([1, 3]), rng.choice([3, 4, 6])
        with Fabric(checkout, 3, spines, 2, "40Mbps", lanes, ["--paths", rng.choice([2, spines])]) as fabric:
            fabric.fault("kill", "controller")
            out, back = rng.randrange(spines), rng.randrange(spines)
            faults = []
            alive = {f"leaf0>spine{out}", f"spine{out}>leaf1", f"leaf1>spine{back}", f"spine{back}>leaf0"}
            for link in rng.sample(sorted(alive), 2):
                faults.append(("blackhole", link, "--for", "1500ms"))
            for a, b, kept in ((0, 1, out), (1, 0, back)):
                for s in set(range(spines)) - {kept}:
                    kind, *options = rng.choice(
                        [
                            ("blackhole",),
                            ("blackhole", "--over", "1500B"),
                            ("blackhole", "--over", "150B"),
                            ("loss", "--share", 0.99, "--by-size"),
                            ("loss", "--share", 0.7),
                            ("degrade", "--share", 0.01),
                        ]
                    )
                    faults.append((kind, rng.choice([f"leaf{a}>spine{s}", f"spine{s}>leaf{b}"]), *options))
            faults += rng.choice([[], [("loss", f"leaf0>spine{out}", "--share", 0.05)]]) + rng.choice(
                [[], [("kill", "host2", "--after", "3s", "--for", "100ms", "--disk", "empty")]]
            )
            text, times = f"{lanes} lanes, {faults}", []
            with repeating(
                summing(rng, fabric, tally, 4, text, [0, 2], 1 << 16, times=times),
                summing(rng, fabric, tally, 4, text, [1, 3, 0], 1 << 16, alg=AUTO, times=times),
            ):
                time.sleep(0.3)
                [fabric.fault(*each) for each in faults]
                time.sleep(5)
                path, body = fabric.source("s", 100_000)
                request = fabric.client(0).send_file("f", 3, path, "f", 10)
                tally.hold(4, request.wait(100) == "OK", f"{text}: {request}")
            tally.note(
                f"the longest step took {max(each[1] for each in times):.1f} s, and the median {statistics.median(each[1] for each in times):.2f}"
            )


@episode
def wrong_labels(checkout, rng, tally):
    """A crawling link keeps probes from clearing a healed link, and from convicting a wrong MTU. Then a leaf stalls briefly while a crawling link is on probation."""
    for _ in range(3):
        with (
            Fabric(checkout, 4, 2, 2, "40Mbps") as fabric,
            repeating(summing(rng, fabric, tally, 4, "a healed path beside a wrong MTU and a crawl", [0, 2], 1 << 16)),
        ):
            time.sleep(0.3)
            fabric.fault("blackhole", "spine1>leaf1", "--for", "1500ms")
            time.sleep(0.6)
            fabric.fault("degrade", "leaf1>spine1", "--share", 0.01)
            fabric.fault("blackhole", "spine0>leaf1", "--over", "1500B")
            time.sleep(3)
    with Fabric(checkout, 3, 3, 2, "200Mbps") as fabric:

        def said(condition):
            return [each for each in fabric.verdicts() if each[2:] == ("spine1>leaf1", condition)]

        def stutter():
            fabric.signal("leaf1", signal.SIGSTOP)
            time.sleep(0.08)
            fabric.signal("leaf1", signal.SIGCONT)
            time.sleep(0.17)

        with repeating(summing(rng, fabric, tally, 25, "a crawl", [0, 2])):
            fabric.fault("degrade", "spine1>leaf1", "--share", 0.05)
            tally.hold(12, until(lambda: said("too slow"), 20, 0.2), "a crawl was not found")
        with repeating(stutter):
            tally.hold(
                3,
                not until(lambda: said("healthy"), 15, 0.2),
                "a link at 5% was put back in use, after its leaf had stalled for 80 ms",
            )


@episode
def crawling_last_path(checkout, rng, tally):
    """One spine is cut off, and the way by the other runs at 2%."""
    with Fabric(checkout, 3, 2, 3, "40Mbps") as fabric:
        once = summing(rng, fabric, tally, 4, "the last path runs at 2%", [0, 3], 1 << 15)
        once()
        fabric.fault("degrade", "spine0>leaf1", "--share", 0.02)
        fabric.fault("blackhole", "leaf0>spine1")
        once() and once() and once()


@episode
def missed_news(checkout, rng, tally):
    """A link fails and is found while a sender is dead, unplugged or frozen. The sender comes back seconds later."""
    for kind, target in ("kill", "host0"), ("down", "host0-leaf0"), ("pause", "host0"), ("pause", "host0"):
        with Fabric(checkout, 3, 3, 2, "100Mbps") as fabric:
            found = lambda: [each[0] for each in fabric.verdicts() if each[2] == "leaf0>spine1"]
            for a, b in fabric.group([0, 2], 20), fabric.group([1, 4], 20):
                a.send(a.client.alloc(1 << 25, np.int32), 1)
                b.receive(b.client.alloc(1 << 25, np.int32), 0)
            with fabric.capture([0]) as capture:
                time.sleep(0.5)
                fabric.fault(kind, target)
                fabric.fault("blackhole", "leaf0>spine1")
                is_found = until(found, 5)
                time.sleep(1)
                fabric.fault("heal", target)
                time.sleep(2)
            late = [p.time for p in capture.crossing("leaf0>spine1") if is_found and p.time > found()[0] + 0.5]
            if is_found:
                tally.hold(
                    13,
                    not late,
                    lambda: f"after {kind} {target}: {len(late)} data packets in {(late[-1] - late[0]) * 1e3:.0f} ms, {late[0] - found()[0]:.1f} s after the verdict",
                )


@episode
def flap(checkout, rng, tally):
    """A cable flaps for 12 s under steady sums, and then heals."""
    with Fabric(checkout, 3, 4, 2, "40Mbps", rng.choice([1, 3])) as fabric:
        period, times = rng.choice([5, 50, 300, 1000]), []
        with repeating(summing(rng, fabric, tally, 58, f"a period of {period} ms", times=times, timeout=2)):
            time.sleep(1)
            fabric.fault("flap", "leaf0-spine1", "--period", f"{period}ms", "--for", "12s")
            began = now()
            time.sleep(12)
            is_back = until(lambda: not fabric.failed(), 70, 0.5)
            back = now() - began - 12
        tally.hold(57, is_back, f"a period of {period} ms: still out after 70 s")
        verdicts = fabric.verdicts()
        wrong = [each for each in verdicts if each[3] in FAILED and set(each[2].split(">")) != {"leaf0", "spine1"}]
        tally.hold(56, not wrong, str(wrong))
        returns = [each for each in verdicts if each[3] == "healthy" and each[0] < began + 12]
        tally.hold(58, len(returns) <= 12, f"a period of {period} ms: taken back {len(returns)} times in 12 s")
        tally.note(
            f"a period of {period} ms: taken back {len(returns)} times while it flapped, and {back:.1f} s after; the worst step took {max(t[1] for t in times) / min(t[1] for t in times):.2f} times the best"
        )


@episode
def congestion(checkout, rng, tally):
    """Background traffic, duplicates, an incast, and hosts and switches that stall briefly. No link is at fault."""
    with Fabric(checkout, 3, 3, 2, "40Mbps", rng.choice([1, 3]), ["--stall-allowance", "400ms"]) as fabric:
        for link in "leaf0>spine0", "spine1>leaf0", "leaf1>spine2", "leaf0>host0":
            fabric.fault("background", link, "--share", rng.choice([0.5, 0.9]))
        for host in 2, 4:
            fabric.fault("duplicate", f"host{host}>{fabric.leaf(host)}", "--share", 0.1)
        with repeating(*[summing(rng, fabric, tally, 25, "congestion", [0, host], 1 << 16) for host in range(1, 6)]):
            for _ in range(14):
                node = rng.choice([f"host{rng.randrange(6)}", f"spine{rng.randrange(3)}", f"leaf{rng.randrange(3)}"])
                fabric.fault("pause", node, "--for", "600ms" if "host" in node else "150ms")
                time.sleep(0.9)
        blamed = [each for each in fabric.verdicts() if each[3] in FAILED]
        tally.hold(56, not blamed, str(blamed))


@alone
def unshaped(checkout, rng, tally):
    """Sound, unshaped links at full speed."""
    with Fabric(checkout, 2, 2, 4, "10Gbps", 1, ["--unshaped"]) as fabric:
        groups = fabric.group(list(range(8)), 10)
        count = 1 << 19
        xs = [group.client.share(noise(rng, 8 * count)) for group in groups]
        ys = [group.client.alloc(8 * count, np.int32) for group in groups]

        def exchange():
            return tally.hold(
                25,
                is_ok(requests := [group.alltoall(x, y, count) for group, x, y in zip(groups, xs, ys)]),
                str(errors(requests)),
            )

        with repeating(exchange, summing(rng, fabric, tally, 25, "unshaped", count=1 << 22, alg=AUTO)):
            time.sleep(12)
        blamed = sorted({each[2:] for each in fabric.verdicts() if each[3] in FAILED})
        tally.hold(56, not blamed, f"with no fault: {blamed}")


@alone
def reaction(checkout, rng, tally):
    """From the first verdict in any log to the last data packet that a capture shows on that link, with no controller."""
    delays = []
    for kind, *options in [
        ("blackhole",),
        ("loss", "--share", 0.02),
        ("corrupt", "--share", 0.02),
        ("blackhole", "--over", "1500B"),
        ("degrade", "--share", 0.05),
    ]:
        with Fabric(checkout, 3, 3, 2, "200Mbps", rng.choice([1, 3])) as fabric:
            fabric.fault("kill", "controller")
            link = rng.choice(["spine1>leaf1", "leaf1>spine1"])
            found = lambda: [each for each in fabric.verdicts() if each[3] in FAILED]
            with (
                fabric.capture(range(6)) as capture,
                repeating(summing(rng, fabric, tally, [7, 25], kind, count=1 << 22, alg=RING)),
            ):
                time.sleep(0.4)
                fabric.fault(kind, link, *options)
                until(found, 20, 0.1)
                time.sleep(0.7)
            if not tally.hold(12, {each[2] for each in found()} == {link}, f"{kind} {options} on {link}: {found()}"):
                continue
            delays.append(round((capture.crossing(link)[-1].time - found()[0][0]) * 1e3, 1))
            tally.hold(3, delays[-1] <= 5, f"{kind} {options} on {link}: data {delays[-1]} ms after the verdict")
    tally.note(f"from the verdict to the last data, in ms: {delays}")


@alone
def steady(checkout, rng, tally):
    """Steps against their ideal by our own clock: with four failed links, and then with a host's cable at half rate. The overload is by the switches' own meter."""
    lanes = rng.choice([1, 3])
    with Fabric(checkout, 4, 4, 2, "100Mbps", lanes) as fabric:
        groups, count = fabric.group(fabric.striped(), 10), 1 << 20
        meet(groups)
        ideal = 2 * 7 / 8 * count * 32 / 100e6
        step = Sum(rng, groups, count, RING)

        def slowdowns(n):
            return [step.start().finish(tally, 25) and round(step.seconds / ideal, 2) for _ in range(n)]

        for kind, link, *options in [
            ("down", "leaf0-spine0"),
            ("blackhole", "leaf1>spine0"),
            ("loss", "spine2>leaf2", "--share", 0.02),
            ("corrupt", "leaf3>spine3", "--share", 0.02),
        ]:
            fabric.fault(kind, link, *options)
        first, later = slowdowns(2), slowdowns(10)
        tally.note(f"{lanes} lanes, four failed links: {first} as they fail, then {later}")
        tally.hold(5, max(later) <= 1.3, str(later))
        fabric.fault("heal")
        fabric.fault("degrade", "host3-leaf1", "--share", 0.5)
        step.alg = AUTO
        ideal = count * 32 / 50e6
        slowdowns(3)
        later, status = slowdowns(4), fabric.cli("status").stdout
        tally.note(f"a cable at half rate: {later}")
        tally.hold(61, statistics.median(later) <= 1.3 and "host3" in status, f"{lanes} lanes: {later} {status}")
        fabric.fault("heal")
        slowdowns(4)
        tally.hold(
            61,
            until(lambda: fabric.cli("status").returncode == 0 or not slowdowns(1), 20),
            lambda: fabric.cli("status").stdout,
        )
        with open(fabric.root + "/s.toml", "w") as file:
            file.write(
                '[fabric]\nleaves=2\nspines=3\nhosts_per_leaf=2\nlink_rate="600Mbps"\n[[job]]\nkind="allreduce"\nalgorithm="ring"\nplacement="striped"\nsize="32MiB"\nsteps=6\n'
                '[[fault]]\nkind="down"\nlink="leaf0-spine1"\nat="700ms"\n[[fault]]\nkind="blackhole"\nlink="spine2>leaf1"\nat="1800ms"\n'
            )
        fabric.cli("down")
        subprocess.run(
            [fabric.weft, "run", fabric.root + "/s.toml", "--json", fabric.root + "/r.json"], capture_output=True
        )
        overload = json.load(open(fabric.root + "/r.json"))["overload_ms"]
        tally.note(f"the longest overload at 600 Mb/s: {overload} ms")
        if overload is not None:
            tally.hold(6, overload <= 2, f"{overload} ms")


@alone
def faint_loss(checkout, rng, tally):
    """Under steady sums, one link loses 0.5% one way, and a cable elsewhere 0.5% both ways."""
    with Fabric(checkout, 4, 4, 2, "200Mbps") as fabric:
        times, ideal = [], 2 * 7 / 8 * (1 << 21) * 32 / 200e6

        def named(*ends):
            return [each for each in fabric.verdicts() if set(each[2].split(">")) == set(ends)]

        with repeating(summing(rng, fabric, tally, 59, "faint loss", count=1 << 21, times=times)):
            fabric.fault("loss", "leaf0>spine0", "--share", 0.005)
            fabric.fault("loss", "leaf2-spine2", "--share", 0.005)
            began = now()
            until(lambda: named("leaf0", "spine0") and named("leaf2", "spine2"), 45, 0.5)
        for ends, what in (("leaf0", "spine0"), "one way"), (("leaf2", "spine2"), "both ways"):
            if tally.hold(59, bool(named(*ends)), f"0.5% {what}: nothing was said in 45 s"):
                tally.note(f"{what}: called {named(*ends)[0][3]} after {named(*ends)[0][0] - began:.0f} s")
        median = statistics.median(each[1] for each in times) / ideal
        tally.hold(59, median <= 1.3, f"the median step took {median:.2f}")


@alone
@needs_root
def herding(checkout, rng, tally):
    """Four equal, idle spines must share the load evenly in every quarter of a second, by a leaf's own counters."""
    with Hall(checkout, 2, 4, 1, "10Gbps") as fabric:

        def sent():
            return np.array(
                [
                    each["bytes"]
                    for each in json.loads(fabric.shell("leaf0", "tc -stats -json qdisc show"))
                    if "spine" in each["dev"] and each.get("parent") == "1:3"
                ]
            )

        groups = fabric.group([0, 1], 10)
        tensors = [group.client.alloc(4_000_000, np.int32) for group in groups]
        with repeating(
            lambda: tally.hold(25, is_ok([group.allreduce(x, x) for group, x in zip(groups, tensors)]), "with no fault")
        ):
            time.sleep(1.5)
            growth = np.diff([time.sleep(0.25) or sent() for _ in range(21)], axis=0)
        busiest = statistics.median(growth.max(1) / growth.sum(1))
        tally.note(f"the busiest spine's median share: {busiest:.0%}")
        tally.hold(11, busiest < 0.4, f"the busiest of four spines took {busiest:.0%}")
