"""Daemons and hosts that freeze, restart or are cut off."""

import signal
import threading
import time

import numpy as np

from api import AUTO, FIXED, digest, now, wait_all
from episode import (
    Sum,
    also_on_kernel,
    episode,
    errors,
    is_ok,
    leave,
    meet,
    needs_root,
    noise,
    repeating,
    start_collective,
)
from fabric import Fabric, look, until
from hall import Hall


@episode
def long_pause(checkout, rng, tally):
    """Daemons are frozen, or cut off, for 36 to 70 s of a timeout of 90: longer than the wire's clocks take to wrap."""
    with Fabric(checkout, 4, 2, 2, "40Mbps", rng.choice([1, 3])) as fabric:
        steps = [Sum(rng, fabric.group(hosts, 90), 1 << 20).start() for hosts in ([0, 2], [1, 4], [3, 6], [5, 7])]
        time.sleep(0.4)
        began = now()
        outages = [
            ("pause", "host0", rng.uniform(35, 40)),
            ("down", "host4-leaf2", rng.uniform(41, 50)),
            ("kill", "host6", rng.uniform(51, 60)),
            ("pause", "host7", rng.uniform(66, 70)),
        ]
        for kind, target, length in outages:
            fabric.fault(kind, target, "--for", f"{length:.1f}s")
        for step, (kind, target, length) in zip(steps, outages):
            if step.finish(tally, 25, f"{kind} {target} for {length:.0f} s"):
                tally.note(f"{kind} {target} for {length:.0f} s: ended {now() - began - length:.1f} s after it")


@also_on_kernel
def outage(checkout, rng, tally):
    """A host, its cable, its leaf or all spines are out for 60% of the timeout, in the middle of a sum, a message and a file."""
    lanes = rng.choice([1, 3])
    with Fabric(checkout, 3, 3, 2, "40Mbps", lanes) as fabric:
        path, body = fabric.source("s", 600_000)
        lags = []
        kinds = [
            ("kill", ["host2"]),
            ("pause", ["host2"]),
            ("down", ["host2-leaf1"]),
            ("blackhole", ["host2>leaf1"]),
            ("blackhole", ["leaf1>host2"]),
            ("kill", ["leaf1"]),
            ("pause", ["leaf1"]),
            ("kill", ["spine0", "spine1", "spine2"]),
            ("blackhole", [f"leaf1>spine{i}" for i in range(3)]),
        ]
        if fabric.is_kernel:
            kinds = [each for each in kinds if each[0] != "pause"]
        for i, (kind, targets) in enumerate(rng.sample(kinds, len(kinds))):
            timeout = rng.choice([2, 5])
            groups = fabric.group([0, 2, 4, 3], timeout)
            meet(groups)
            a, b = rng.sample([0, 2], 2)
            client = fabric.client(a)
            step, file = Sum(rng, groups, 1 << 19).start(), client.send_file(f"f{i}", b, path, f"f{i}", timeout)
            message = [groups[1].send(step.inputs[1], 0), groups[0].receive(np.zeros(1 << 19, np.int32), 1)]
            time.sleep(rng.uniform(0.02, 0.2))
            for target in targets:
                fabric.fault(kind, target, "--for", f"{timeout * .6:.2f}s")
            text, back = (
                f"{fabric.lanes} lanes, {kind} {targets} for {timeout * .6:.1f} s of {timeout}",
                now() + timeout * 0.6,
            )
            step.finish(tally, 24 if kind == "kill" and "host" in targets[0] else 25, text)
            lags.append(round(now() - back, 1))
            if not tally.hold(
                26,
                until(
                    lambda: not any("has not answered" in each["text"] for each in fabric.json("status")["problems"]),
                    10,
                    0.5,
                ),
                f"{text}: a daemon no longer answers",
            ):
                return
            tally.hold(25, is_ok(message), lambda: f"{text}: {errors(message)}")
            tally.hold(49, file.wait(60) == "OK", f"{text}: {file}") and tally.hold(
                41, look(fabric.received(b, f"f{i}")) == body
            )
            leave(groups)
            client.close()
            time.sleep(max(0, back - now()))
            until(lambda: not fabric.failed(), 10, 0.3)
        tally.note(f"sums ended this long after the outage: {lags}")


@also_on_kernel
def frozen(checkout, rng, tally):
    """A daemon is frozen past its client's timeout, at a random moment of a sum and two messages. The client reuses its buffers, and the daemon wakes."""
    with Fabric(checkout, 2, 2, 2, "100Mbps", rng.choice([1, 3])) as fabric:
        for _ in range(10):
            hosts, count = rng.sample(range(4), rng.randint(2, 4)), rng.choice([100, 1 << 14, 1 << 18])
            groups = fabric.group(hosts, 3)
            meet(groups)
            groups[0].timeout(1)
            a, b = groups[:2]
            step = Sum(rng, groups, count)
            sent = [group.client.share(noise(rng, count)) for group in (a, b)]
            right = list(map(digest, sent))
            got = [group.client.alloc(count, np.int32) for group in (b, a)]
            messages = [(a.send(sent[0], 1), b.receive(got[0], 0)), (b.send(sent[1], 0), a.receive(got[1], 1))]
            step.start()
            time.sleep(rng.uniform(0, 0.004 + count * 7e-7))
            fabric.signal(f"host{hosts[0]}", signal.SIGSTOP)
            began = now()
            try:
                own = wait_all([messages[0][0], messages[1][1], step.requests[0]], 10)
                text = f"hosts {hosts}, {count} elements: {own}"
                tally.hold(
                    [26, 28],
                    set(own) <= {"OK", "UNAVAILABLE"} and now() - began < 3.5,
                    f"{text} after {now() - began:.1f} s",
                )
                results = digest(got[1]), digest(step.outputs[0])
                tally.hold(16, digest(sent[0]) == right[0], text)
                given_back = [sent[0], got[1], step.inputs[0], step.outputs[0]]
                for each in given_back:
                    each[::2048] = 77
                before = list(map(digest, given_back))
            finally:
                fabric.signal(f"host{hosts[0]}", signal.SIGCONT)
            others = [messages[0][1], messages[1][0], *step.requests[1:]]
            tally.hold(26, "PENDING" not in wait_all(others, 15), text)
            time.sleep(0.2)
            tally.hold(17, before == list(map(digest, given_back)), text)
            for (send, receive), result, want in zip(messages, (digest(got[0]), results[0]), right):
                tally.hold(
                    [22, 23], send.status != "OK" or receive.status == "OK", f"{text}: send {send}, receive {receive}"
                )
                tally.hold(1, receive.status != "OK" or result == want, text)
            for request, result in zip(step.requests, [results[1], *map(digest, step.outputs[1:])]):
                tally.hold([1, 23], request.status != "OK" or result == digest(step.right), text)
            leave(groups)
            groups = fabric.group(hosts, 5)
            Sum(rng, groups, 1000).start().finish(tally, [28, 35], "a new group")
            leave(groups)


@also_on_kernel
def early_leavers(checkout, rng, tally):
    """Short groups whose ranks disconnect the moment that they finish, over lossy cables, while daemons restart."""
    with Fabric(checkout, 2, 2, 2, "200Mbps", rng.choice([1, 3]), ["--payload", "1360B"]) as fabric:
        for host in range(4):
            fabric.fault("loss", f"host{host}-{fabric.leaf(host)}", "--share", 0.04)

        def bounce():
            fabric.fault("kill", f"host{rng.randrange(4)}", "--for", "5ms")
            time.sleep(rng.uniform(0, 0.3))

        def job():
            hosts = [host for host in rng.sample(range(4), rng.randint(2, 4)) for _ in range(rng.choice([1, 1, 2]))]
            n, count = len(hosts), rng.choice([1, 300, 60_000])
            kind, calls, groups = (
                rng.choice(["sum", "broadcast", "message"]),
                rng.randint(1, 3),
                fabric.group(hosts, 10),
            )
            xs, outcomes = [noise(rng, count) for _ in hosts], []

            def rank(group):
                for _ in range(calls):
                    y = xs[0].copy() if group.rank == 0 else np.zeros(count, np.int32)
                    if kind == "message":
                        requests = (
                            [group.send(y, to) for to in range(1, n)] if group.rank == 0 else [group.receive(y, 0)]
                        )
                    else:
                        requests = [group.allreduce(xs[group.rank], y) if kind == "sum" else group.broadcast(y, 0)]
                    if not is_ok(requests):
                        outcomes.append(errors(requests))
                        break
                    tally.hold(1, np.array_equal(y, sum(xs) if kind == "sum" else xs[0]), f"{kind} on {hosts}")
                group.client.close()

            threads = [threading.Thread(target=rank, args=(group,)) for group in groups]
            [t.start() for t in threads]
            [t.join() for t in threads]
            tally.hold(
                [24, 34], not outcomes, f"{fabric.lanes} lanes, {calls} of {kind} of {count} on {hosts}: {outcomes[:2]}"
            )

        with repeating(bounce, job, job, job, job):
            time.sleep(25)


@also_on_kernel
def slow_cable(checkout, rng, tally):
    """A host's cable slows and heals under sums of floats by `auto`, while daemons restart."""
    lanes = rng.choice([1, 1, 3])
    with Fabric(checkout, 3, 3, 2, "50Mbps", lanes) as fabric:
        hosts = rng.sample(range(6), rng.randint(3, 6))
        hosts += rng.sample(hosts, 1)
        groups, count = fabric.group(hosts, 10), 1 << 18

        def floats():
            return [(np.abs(noise(rng, count)) / 7 + 1).astype(np.float32) for _ in hosts]

        fixed = Sum(rng, groups, count, FIXED, floats())
        fixed.start().finish(tally, 25)
        bits = fixed.bits
        plans = set()
        steps = [Sum(rng, groups, count, AUTO, floats()) for _ in range(2)]
        for _ in range(5):
            slow = rng.sample(sorted(set(hosts)), rng.randint(1, 2))
            end = now() + 6
            for host in slow:
                fabric.fault(
                    "degrade",
                    rng.choice(
                        [
                            f"host{host}-{fabric.leaf(host)}",
                            f"host{host}>{fabric.leaf(host)}",
                            f"{fabric.leaf(host)}>host{host}",
                        ]
                    ),
                    "--share",
                    rng.uniform(0.2, 0.6),
                    "--after",
                    f"{rng.randint(0, 500)}ms",
                    "--for",
                    "4s",
                )
            while now() < end:
                fabric.fault(
                    "kill",
                    f"host{rng.choice(hosts + slow)}",
                    "--after",
                    f"{rng.randint(0, 900)}ms",
                    "--for",
                    f"{rng.randint(10, 200)}ms",
                    *rng.choice([[], [], ["--disk", "empty"]]),
                )
                [each.start() for each in steps]
                if not all(
                    [
                        each.finish(tally, [24, 62], f"{fabric.lanes} lanes, hosts {hosts}, slow {slow}")
                        for each in steps
                    ]
                ):
                    return
                tally.hold(62, all(len(each.bits) == 1 for each in steps))
                plans |= steps[0].bits
                if rng.random() < 0.2:
                    fixed.start().finish(tally, 24)
                    tally.hold(15, fixed.bits == bits, "auto-fixed changed its bits")
        tally.note(f"`auto` gave {len(plans)} different roundings, so it had as many plans")


@episode
def crawl_restart(checkout, rng, tally):
    """The sender restarts while the receiver's cable runs at 5%, with a timeout of 2 s. First the same without the restart."""
    for lanes in 1, 3:
        for restarts in False, True:
            with Fabric(checkout, 2, 2, 2, "20Mbps", lanes) as fabric:
                a, b = groups = fabric.group([0, 2], 2)
                meet(groups)
                fabric.fault("degrade", "leaf1>host2", "--share", 0.05)
                x, y = noise(rng, 100_000), np.zeros(100_000, np.int32)
                requests = [a.send(x, 1), b.receive(y, 0)]
                if restarts:
                    time.sleep(0.5)
                    fabric.fault("kill", "host0", "--for", "200ms")
                if tally.hold(
                    [4, 24] if restarts else [4, 27],
                    is_ok(requests),
                    f"{lanes} lanes, restart {restarts}: {errors(requests)}",
                ):
                    tally.hold(1, np.array_equal(x, y))


@episode
def small_tensors(checkout, rng, tally):
    """Thousands of sums of one packet, singly and 1,000 at once, over links that lose, repeat and delay, while daemons restart."""
    with Fabric(checkout, 2, 2, 2, "100Mbps", rng.choice([1, 3])) as fabric:
        for kind, link, *options in [
            ("loss", "host0-leaf0", "--share", 0.03),
            ("duplicate", "host2-leaf1", "--share", 0.5),
            ("reorder", "leaf0-spine0", "--share", 0.2, "--delay", "40ms"),
        ]:
            fabric.fault(kind, link, *options)

        def bounce():
            fabric.fault("kill", f"host{rng.randrange(4)}", "--for", "10ms", *rng.choice([[], ["--disk", "empty"]]))
            time.sleep(rng.uniform(0.05, 0.6))

        total = 0
        with repeating(bounce):
            for hosts in [0, 2], [0, 1, 2, 3], [0, 0, 2, 3, 3]:
                groups, end, count = fabric.group(hosts, 10), now() + 8, rng.choice([1, 256, 1000])
                while now() < end:
                    xs = noise(
                        rng, (depth := rng.choice([1] * 200 + [2] * 20 + [20] * 4 + [1000])) * len(hosts) * count
                    ).reshape(depth, len(hosts), count)
                    ys = np.zeros_like(xs)
                    order = rng.sample(groups, len(groups))
                    requests = [
                        group.allreduce(xs[i, group.rank], ys[i, group.rank]) for group in order for i in range(depth)
                    ]
                    total += depth
                    if not tally.hold(
                        [24] + [37] * (depth == 1000),
                        is_ok(requests),
                        f"{depth} at once on {hosts}: {errors(requests)}",
                    ):
                        break
                    tally.hold(1, (ys == xs.sum(1, np.int32)[:, None]).all(), f"{depth} at once on {hosts}")
                leave(groups)
        groups = fabric.group([1, 3], 20)
        fabric.fault("heal")
        meet(groups)
        xs = noise(rng, 2048).reshape(2, 1024, 1)
        ys = np.zeros_like(xs)
        requests = [group.allreduce(xs[group.rank, i], ys[group.rank, i]) for group in groups for i in range(1024)]
        tally.hold(37, is_ok(requests) and (ys == xs.sum(0)).all(), f"1,024 at once: {errors(requests)}")
        tally.note(f"{total} sums")


@episode
def resume(checkout, rng, tally):
    """Either end dies in the middle of a message or a file, under a capture."""
    with Fabric(checkout, 2, 2, 1, "60Mbps", rng.choice([1, 3])) as fabric:
        for host in 0, 1:
            fabric.fault("kill", f"host{host}", "--application", "--for", "10ms")
        for i, (is_file, victim) in enumerate([(False, 0), (False, 1), (True, 0), (True, 1)]):
            with fabric.capture([0, 1]) as capture:
                if is_file:
                    path, body = fabric.source(f"s{i}", 4 << 20)
                    client = fabric.client(0)
                    client.send_file(f"f{i}", 1, path, f"f{i}", 10)
                    assert until(lambda: client.ask(f"f{i}", 1)[1] > 1 << 20, 20)
                    client.close()
                else:
                    a, b = fabric.group([0, 1], 10)
                    x, y = noise(rng, 2 << 20), b.client.alloc(2 << 20, np.int32)
                    requests = [a.send(x, 1), b.receive(y, 0)]
                    assert until(lambda: y[1 << 18 :][:100].any(), 20, 0.01)
                fabric.fault("kill", f"host{victim}", *["--application"] * is_file)
                time.sleep(0.7)
                restart = now()
                fabric.fault("heal")
                if is_file:
                    tally.hold(
                        [41, 48],
                        until(lambda: look(fabric.received(1, f"f{i}")) == body, 30),
                        f"after a power cut of host{victim}",
                    )
                else:
                    tally.hold([1, 24], is_ok(requests) and np.array_equal(x, y), str(errors(requests)))
            for lane in {p.lane for p in capture.data}:
                acknowledged = max(
                    [
                        p.offset * 4096
                        for p in capture.packets
                        if p.time < restart and (p.kind, p.source, p.lane) == (2, 1, lane)
                    ],
                    default=0,
                )
                sent = [p.offset for p in capture.data if p.time > restart and (p.source, p.lane) == (0, lane)]
                if sent and acknowledged:
                    tally.hold(
                        10 if is_file else 9,
                        min(sent) >= acknowledged,
                        f"host{victim}, lane {lane}: resumed at {min(sent)}, below {acknowledged}",
                    )


@also_on_kernel
def restart_loop(checkout, rng, tally):
    """Work that can get nowhere must time out, although one daemon keeps restarting."""
    with Fabric(checkout, 2, 2, 2, "100Mbps", rng.choice([1, 3])) as fabric:
        path = fabric.source("s", 100_000)[0]
        for trouble, victim in (
            ("a rank stays away", 1),
            ("a rank stays away", 3),
            ("host1 is cut off", 1),
            ("host1 is cut off", 0),
        ):
            groups, sender = fabric.group([0, 1, 2, 3], 2), fabric.client(0)
            meet(groups)
            is_cut = "cut" in trouble
            if is_cut:
                fabric.fault("blackhole", "host1-leaf0")
            requests = [start_collective(group, "allreduce", 100_000)[0] for group in groups[: 4 if is_cut else 3]]
            files = [sender.send_file(f"f{victim}", 1, path, "f", 2)] if is_cut else []

            def bounce():
                time.sleep(rng.uniform(0.5, 1.2))
                fabric.fault("kill", f"host{victim}", "--for", "100ms")

            with repeating(bounce):
                outcomes = wait_all(requests + files, 12)
            tally.hold(
                [2, 26],
                not {"PENDING", "OK"} & set(outcomes),
                f"{trouble} while host{victim} keeps restarting: after six timeouts, {outcomes}",
            )
            fabric.fault("heal")
            leave(groups)
            sender.close()
            until(lambda: fabric.cli("status").returncode == 0, 10, 0.3)


@needs_root
def outage_shipped(checkout, rng, tally):
    """On what ships, a host is dead, frozen or cut off for 4.5 s of the default timeout of 10, in the middle of a message and a sum.

    These are large enough for every lane to be at work when the fault comes, which few of a storm's are."""
    with Hall(checkout, rate=rng.choice(["25Gbps", "100Gbps"])) as fabric:
        receiver, sender = groups = fabric.group([0, 2], 10)
        meet(groups)
        step, sent = Sum(rng, groups, 1 << 22), sender.client.share(np.arange(1, 1 + (1 << 25), dtype=np.int32))
        received = receiver.client.alloc(sent.size, np.int32)
        for kind, target in ("kill", "host2"), ("pause", "host2"), ("blackhole", "host2-leaf1"), ("kill", "host0"):
            received[:], text = 0, f"{kind} {target}, {fabric.lanes} lanes"
            message = [receiver.receive(received, 1), sender.send(sent, 0)]
            step.start()
            until(lambda: received[1 << 18], 10, 0.001)
            fabric.fault(kind, target, "--for", "4.5s")
            if not step.finish(tally, [24 if kind == "kill" else 25, 74], text):
                return
            if not tally.hold([25, 26], is_ok(message), lambda: f"{text}: {errors(message)}"):
                return
            tally.hold(1, np.array_equal(received, sent), text)
