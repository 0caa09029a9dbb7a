"""Ranks that leave, come back, disagree or wait, and what a daemon keeps of them."""

import itertools
import os
import pathlib
import re
import signal
import subprocess
import sys
import threading
import time

import numpy as np

from api import AUTO, Client, FIXED, HALVING, MAX, RING, SUM, WeftError, now, second_library, wait_all
from episode import Sum, also_on_kernel, episode, errors, is_ok, leave, meet, noise, repeating, start_collective
from fabric import FAILED, Fabric, footprint, until


@also_on_kernel
def rejoin(checkout, rng, tally):
    """Some hosts lose some or all of their ranks with their daemons, and new ranks with other data come back under the old group id."""
    with Fabric(checkout, 3, 2, 2, "100Mbps", rng.choice([1, 3])) as fabric:
        for _ in range(24):
            members = rng.sample(range(6), rng.choice([2, 2, 3, 4, 5, 6]))
            hosts = [host for host in members for _ in range(rng.choice([1, 2, 2, 3]))]
            n = len(hosts)
            lost, gid, count = (
                rng.sample(members, rng.randint(1, len(members) - 1)),
                os.urandom(16),
                rng.choice([1, 500, 1 << 16]),
            )
            kind, done, is_in_flight = (
                rng.choice(["sum", "sum", "broadcast", "gather", "ring"]),
                rng.randint(0, 3),
                rng.random() < 0.5,
            )
            groups = fabric.group(hosts, 1.5, gid)
            root, alg = rng.randrange(n), rng.choice([AUTO, RING])

            def call(group, x):
                out = np.zeros(count * (n if kind == "gather" else 1), np.int32)
                if kind == "broadcast" and group.rank == root:
                    out[:] = x
                return (
                    out,
                    dict(
                        sum=lambda: [group.allreduce(x, out, SUM, alg)],
                        gather=lambda: [group.allgather(x, out)],
                        broadcast=lambda: [group.broadcast(out, root)],
                        ring=lambda: [group.receive(out, (group.rank - 1) % n), group.send(x, (group.rank + 1) % n)],
                    )[kind](),
                )

            def right(xs, rank):
                return dict(sum=sum(xs), gather=np.concatenate(xs), broadcast=xs[root], ring=xs[rank - 1])[kind]

            for _ in range(done):
                assert is_ok([request for group in groups for request in call(group, noise(rng, count))[1]])
            old, calls = [noise(rng, count) for _ in hosts], {}
            if is_in_flight:
                calls = {group.rank: call(group, old[group.rank]) for group in groups if rng.random() < 0.8}
                time.sleep(rng.uniform(0, 0.02))
            disk = rng.choice([[], ["--disk", "empty"]])
            [fabric.fault("kill", f"host{host}", *disk) for host in lost]
            new = list(old)
            gone = [rank for rank in range(n) if hosts[rank] in lost]
            gone = rng.choice([gone, rng.sample(gone, rng.randint(1, len(gone)))])
            leave([groups[rank] for rank in gone])
            fabric.fault("heal")
            for rank in gone:
                calls.pop(rank, None)
                new[rank] = noise(rng, count)
                try:
                    groups[rank] = fabric.client(hosts[rank], second_library()).join(gid, rank, hosts, 1.5)
                except WeftError:
                    groups[rank] = None
            for group in filter(None, groups):
                if group.rank not in calls:
                    calls[group.rank] = call(group, new[group.rank])
            text = f"{kind} of {count} on {hosts} after {done} (in flight: {is_in_flight}), lost ranks {gone} {disk}"
            outcomes = set()
            for rank, (out, requests) in calls.items():
                tally.hold(26, "PENDING" not in wait_all(requests, 15), text)
                if requests[0].status != "OK":
                    continue
                is_new, is_old = (np.array_equal(out, right(xs, rank)) for xs in (new, old))
                outcomes |= {"new"} if not is_old else {"old"} if not is_new else set()
                is_among_new = kind == "ring" and (rank - 1) % n in gone
                tally.hold(
                    [1, 30],
                    (is_new and (not done or is_among_new)) if rank in gone else is_old or (is_new and not done),
                    f"{text}: rank {rank} succeeded; new {is_new}, old {is_old}",
                )
            tally.hold(30, kind == "ring" or len(outcomes) < 2, f"{text}: ranks succeeded with different results")
            leave(filter(None, groups))


@episode
def rejoin_otherwise(checkout, rng, tally):
    """A rank is lost with its daemon after one kind of operation, and comes back under the old id with the other kind."""
    with Fabric(checkout, 2, 2, 2, "100Mbps", rng.choice([1, 3])) as fabric:
        for hosts, first in itertools.product([[0, 2], [0, 1, 2]], ["message", "sum"]):

            def call(kind, groups):
                if kind == "sum":
                    return [start_collective(group, "allreduce", 500)[0] for group in groups]
                receives = [group.receive(np.zeros(9, np.int32), len(hosts) - 1) for group in groups[:-1]]
                return receives + [groups[-1].send(noise(rng, 9), group.rank) for group in groups[:-1]]

            gid = os.urandom(16)
            groups = fabric.group(hosts, 1.5, gid)
            assert is_ok(call(first, groups))
            fabric.fault("kill", "host2")
            groups[-1].client.close()
            fabric.fault("heal")
            try:
                groups[-1] = fabric.client(2, second_library()).join(gid, len(hosts) - 1, hosts, 1.5)
            except WeftError:
                tally.hold(30, True)
                continue
            requests = call("sum" if first == "message" else "message", groups)
            tally.hold(
                30,
                wait_all(requests, 15)[-1] in ("PEER_LOST", "MISMATCH"),
                f"on {hosts} after a {first}, the rank that came back got: {requests[-1]}",
            )
            leave(groups)


@episode
def departing_ranks(checkout, rng, tally):
    """A rank leaves its group, disconnects or aborts between two operations. The others, whose timeout is a minute, call the next."""
    with Fabric(checkout, 3, 2, 2, "100Mbps", rng.choice([1, 3])) as fabric:
        for how, is_early in itertools.product(["leaves", "disconnects", "aborts"], [True, False]):
            hosts = rng.sample(range(6), rng.randint(2, 5))
            groups = fabric.group(hosts, 60)
            meet(groups)
            time.sleep(0.2)
            gone = groups.pop(rng.randrange(len(hosts)))

            def add():
                return [start_collective(group, "allreduce", 5000)[0] for group in groups]

            requests = add() if is_early else None
            dict(leaves=gone.close, disconnects=gone.client.close, aborts=lambda: gone.abort("no more"))[how]()
            time.sleep(0.2)
            requests = requests or add()
            tally.hold(
                [29, 33],
                set(wait_all(requests, 5)) <= {"ABORTED", "PEER_LOST"},
                f"rank {gone.rank} of {hosts} {how} {'while the others wait' if is_early else 'before they call'}: after 5 s: {errors(requests)}",
            )
            leave(groups + [gone])


@episode
def slow_receiver(checkout, rng, tally):
    """With a timeout of 1.5 s: a receiver takes one of many waiting messages every half second, and then its daemon runs a tenth of the time."""
    with Fabric(checkout, 2, 2, 2, "100Mbps", rng.choice([1, 3])) as fabric:
        for hosts in [0, 2], [1, 1]:
            a, b = groups = fabric.group(hosts, 1.5)
            meet(groups)
            xs = [noise(rng, rng.choice([1, 900, 100_000])) for _ in range(200)]
            sends = [a.send(x, 1) for x in xs]
            for i, x in enumerate(xs):
                time.sleep(0.5 * (i < 8))
                y = np.zeros_like(x)
                if i < 8:
                    tally.hold(38, b.find_sender() == 0, "a waiting send was not found")
                request = b.receive(y, 0)
                if not tally.hold(27, request.wait() == "OK", f"hosts {hosts}, message {i}: {request}"):
                    break
                tally.hold(21, np.array_equal(x, y))
            else:
                tally.hold(27, is_ok(sends), str(errors(sends)))
                tally.hold(38, b.find_sender() is None, "found a send that was received")
            leave(groups)

        def stutter():
            fabric.signal("host2", signal.SIGSTOP)
            time.sleep(0.45)
            fabric.signal("host2", signal.SIGCONT)
            time.sleep(0.05)

        groups = fabric.group([0, 2, 3], 1.5)
        meet(groups)
        path, body = fabric.source("s", 1 << 20)
        with repeating(stutter):
            file = fabric.client(1).send_file("f", 2, path, "f", 1.5)
            Sum(rng, groups, 1 << 18).start().finish(tally, 27, "a daemon that runs a tenth of the time")
            tally.hold(49, file.wait(100) == "OK", f"a daemon that runs a tenth of the time: {file}")
        blamed = [each for each in fabric.verdicts() if each[3] in FAILED]
        tally.hold(56, not blamed, f"a starved host: {blamed}")


@also_on_kernel
def errors_are_told(checkout, rng, tally):
    """Ranks die, stay away, disagree, abort, leave and misuse the API, and daemons stay down."""
    with Fabric(checkout, 3, 2, 2, "100Mbps", rng.choice([1, 3])) as fabric:
        hosts, x = [0, 2, 2, 4, 5], noise(rng, 5000)

        def add(group, count=5000, red=SUM):
            return group.allreduce(x[:count], np.zeros(count, np.int32), red)

        def told(promises, requests, statuses, words, seconds, text):
            began = now()
            got = set(wait_all(requests, 20))
            tally.hold(
                promises,
                got <= statuses
                and all(re.search(words, request.msg) for request in requests)
                and now() - began < seconds,
                f"{text}: after {now() - began:.1f} s: {errors(requests)} {got}",
            )

        for victim in 0, 1:
            gid = os.urandom(16)
            code = f"import api, time; api.load({checkout!r}); api.Client({fabric.sock(hosts[victim])!r}).join({gid!r}, {victim}, {hosts}, 10).barrier().wait(); time.sleep(60)"
            child = subprocess.Popen([sys.executable, "-c", code], cwd=os.path.dirname(__file__))
            try:
                groups = [fabric.client(host).join(gid, i, hosts, 10) for i, host in enumerate(hosts) if i != victim]
                meet(groups)
                requests = [add(group) for group in groups[1:]]
            finally:
                child.kill()
                child.wait()
            told([2, 29], requests, {"PEER_LOST"}, f"rank {victim} ", 1, "a rank dies")
            told([29, 35], [add(group) for group in groups], {"PEER_LOST"}, f"rank {victim} ", 1, "later calls")
            leave(groups)
        for victim in 1, 3:
            groups = fabric.group(hosts, 1.5)
            told(
                [26, 31],
                [add(group) for group in groups if group.rank != victim],
                {"TIMED_OUT"},
                rf"ranks? {victim}\b",
                2.5,
                f"rank {victim} stays away",
            )
            leave(groups)
        for kind, target in ("kill", "host4"), ("blackhole", "leaf2>host4"), ("blackhole", "host4>leaf2"):
            groups = fabric.group(hosts, 1.5)
            meet(groups)
            fabric.fault(kind, target)
            requests = [add(group) for group in groups]
            told([26, 31], requests[:3] + requests[4:], {"TIMED_OUT"}, "host4", 2.5, f"{kind} {target}")
            told(
                [26, 28],
                requests[3:4],
                {"UNAVAILABLE" if kind == "kill" else "TIMED_OUT"},
                "",
                1,
                f"{kind} {target}, on that host",
            )
            fabric.fault("heal")
            until(lambda: fabric.cli("status").returncode == 0, 10, 0.2)
            gid = os.urandom(16)
            again = [group.client.join(gid, group.rank, hosts, 5) for group in groups]
            Sum(rng, again, 1000).start().finish(tally, [28, 35], "a new group of the same clients")
            leave(groups)
        for odd in (
            (lambda group: add(group, 4999)),
            (lambda group: add(group, red=MAX)),
            (lambda group: group.barrier()),
            (lambda group: group.allreduce(x.view(np.float32), np.zeros(5000, np.float32))),
        ):
            groups, victim = fabric.group(hosts, 1.5), rng.randrange(5)
            meet(groups)
            told(
                32,
                [odd(group) if group.rank == victim else add(group) for group in groups],
                {"MISMATCH", "TIMED_OUT"},
                "",
                2.5,
                "ranks disagree",
            )
            leave(groups)
        for aborts in True, False:
            groups = fabric.group(hosts, 10)
            meet(groups)
            parts = [group.subset([0, 1, 3]) for group in groups if group.rank in (0, 1, 3)]
            requests = [add(group) for group in groups[1:]]
            groups[4].abort("no more") if aborts else groups[4].close()
            told(33, requests[:3], {"ABORTED"}, "rank 4.*" + "no more" * aborts, 1, "a rank gives up")
            Sum(rng, parts, 1000).start().finish(tally, 35, "a subset of a failed group")
            leave(groups)
        groups = fabric.group(hosts, 5)
        group, y = groups[0], np.zeros(5000, np.int32)
        freed = group.client.alloc(5000, np.int32)
        group.client.free(freed)
        wrong = [
            group.send(x, 5),
            group.receive(y, -1),
            group.broadcast(y, 9),
            group.allreduce(x, y, 9),
            group.allreduce(x, y, 0, 9),
            group.allreduce(x, freed),
        ]
        tally.hold(36, set(wait_all(wrong, 1)) == {"INVALID"}, str([request.status for request in wrong]))
        Sum(rng, groups, 1000).start().finish(tally, 36, "after wrong calls")
        gid, client = os.urandom(16), fabric.client(1, second_library())
        fabric.client(1).join(gid, 0, [1], 5).close()
        try:
            tally.hold(30, client.join(gid, 0, [1], 5).barrier().wait() != "OK", "an id formed a second group")
        except WeftError:
            tally.hold(30, True)
        clients, gids = [fabric.client(0), fabric.client(3)], [os.urandom(16) for _ in range(4)]
        pairs = [Sum(rng, [c.join(gid, i, [0, 3], 5) for i, c in enumerate(clients)], 3000) for gid in gids]
        with repeating(
            *[lambda step=step: step.start().finish(tally, 39, "threads that share a client") for step in pairs]
        ):
            time.sleep(2)
        tally.hold(73, fabric.signal("host1", signal.SIGKILL) and fabric.client(1) is not None)
        pids = [fabric.pid(f"host{host}") for host in range(6)]
    tally.hold(
        73,
        until(lambda: not any(os.path.exists(f"/proc/{pid}/fd/0") for pid in pids), 3),
        "a node outlived `weft down`",
    )


@episode
def same_bits(checkout, rng, tally):
    """The same sums of floats, on fabrics of 1, 3 and 8 lanes."""
    inputs, bits = [(np.abs(noise(rng, 600_011)) / 7 + 1).astype(np.float32) for _ in range(5)], {}
    for lanes in 1, 3, 8:
        with Fabric(checkout, 2, 2, 2, "200Mbps", lanes) as fabric:
            groups = fabric.group([0, 2, 1, 3, 3], 10)
            for alg in AUTO, RING, HALVING, FIXED:
                for count in 600_011, 50_001:
                    step = Sum(rng, groups, count, alg, [x[:count] for x in inputs])
                    step.start().finish(tally, 74)
                    if alg != AUTO:
                        tally.hold(
                            [15, 74],
                            bits.setdefault((alg, count), step.bits) == step.bits,
                            f"algorithm {alg}, {count} elements, {lanes} lanes",
                        )


def sweep_sizes(rng, fabric, tally, odd, text):
    """Hosts plan otherwise only for some sizes, so this tries them all. Returns how many ranks succeeded."""
    hosts, successes = list(range(fabric.hosts)), 0
    for kind, size in itertools.product(["allreduce", "reduce_scatter"], np.geomspace(100, 30_000, 30)):
        # An id that Weft draws carries a measured round trip, which replaces some of the settings in a plan.
        gid = os.urandom(16) if rng.random() < 0.6 else None
        groups, count, calls = fabric.group(hosts, 0.5, gid), int(size * rng.uniform(0.9, 1.1)), []
        wait_all([start_collective(group, "reduce_scatter", 40_000)[0] for group in groups])
        for group in sorted(groups, key=lambda group: group.rank == odd):
            time.sleep(0.05 * (group.rank == odd and kind != "allreduce"))
            calls.append(start_collective(group, kind, count))
        for request, out, right in calls:
            tally.hold(26, request.wait(30) != "PENDING", f"{kind} of {count}, {text}")
            if request.status == "OK":
                successes += 1
                tally.hold([1, 32], np.array_equal(out, right), f"{kind} of {count}, {text}: a wrong success")
        leave(groups)
    return successes


@episode
def mixed_settings(checkout, rng, tally):
    """A daemon restarts with other settings than its peers', and so may plan otherwise. Any rank that succeeds must be right."""
    drawn = rng.choice([("quiet_hop_delay", '"20us"'), ("packet_cost", '"300us"'), ("auto_measures", "false")])
    cases = [
        ((2, 2, 2), "100Mbps", ["--hop-delay", "1ms"], ("hop_delay", '"200us"')),
        ((2, 3, 3), "20Mbps", [], ("link_rate", '"40Mbps"')),
        (rng.choice([(3, 2, 3), (2, 2, 4), (4, 2, 2)]), "100Mbps", [], drawn),
    ]
    for shape, rate, options, (key, value) in cases:
        with Fabric(checkout, *shape, rate, 1, options) as fabric:
            path, odd = pathlib.Path(fabric.dir, "cluster.toml"), rng.randrange(fabric.hosts)
            others = re.sub(rf"(?m)^{key} = .*\n", "", path.read_text())
            path.write_text(others.replace("[fabric]\n", f"[fabric]\n{key} = {value}\n"))
            fabric.fault("kill", f"host{odd}", "--for", "10ms")
            time.sleep(1.5)
            text = f"{fabric.hosts} hosts, host{odd} with {key} = {value}"
            tally.note(f"{text}: {sweep_sizes(rng, fabric, tally, odd, text)} successes were checked")


def beside_a_bystander(rng, fabric, tally, text):
    step = Sum(rng, fabric.group([0, 1], 2), 100)
    return repeating(lambda: time.sleep(0.05) or step.start().finish(tally, 77, f"another job, beside {text}"))


@also_on_kernel
def many_waiting(checkout, rng, tally):
    """Each of 16 ranks has 500 receives waiting for 6 s of a timeout of 10. Then 300 large sums wait for a late peer. Another job runs beside."""
    with Fabric(checkout, 2, 2, 1, "1Gbps", rng.choice([1, 3])) as fabric:
        groups, sent = fabric.group([0] * 8 + [1] * 8, 10), noise(rng, 16 * 500 * 2).reshape(16, 500, 2)
        meet(groups)
        sources, targets = (
            [group.client.share(sent[group.rank].ravel() * keep).reshape(500, 2) for group in groups] for keep in (1, 0)
        )
        with beside_a_bystander(rng, fabric, tally, "8,000 waiting receives"):
            began = now()
            requests = [group.receive(targets[group.rank][i], group.rank ^ 8) for i in range(500) for group in groups]
            time.sleep(max(0, began + 6 - now()))
            requests += [group.send(sources[group.rank][i], group.rank ^ 8) for i in range(500) for group in groups]
            if tally.hold(37, is_ok(requests), lambda: f"8,000 waiting receives: {errors(requests)}"):
                tally.hold([1, 21], all(np.array_equal(targets[i], sent[i ^ 8]) for i in range(16)))
        leave(groups)
        groups = fabric.group([0, 1], 10)
        meet(groups)
        rows = [group.client.share(np.ones(300 * 150_000, np.int32)).reshape(300, -1) for group in groups]
        with beside_a_bystander(rng, fabric, tally, "300 large sums"):
            requests = [groups[0].allreduce(row, row) for row in rows[0]]
            time.sleep(4)
            requests += [groups[1].allreduce(row, row) for row in rows[1]]
            if tally.hold(
                [37, 74], is_ok(requests), lambda: f"300 large sums, {fabric.lanes} lanes: {errors(requests)}"
            ):
                tally.hold(1, all((each == 2).all() for each in rows))


@episode
def bad_neighbours(checkout, rng, tally):
    """Beside a job, clients die in mid-operation with much memory, and others plan for a group of 1,001 ranks."""
    with (
        Fabric(checkout, 2, 2, 1, "200Mbps", rng.choice([1, 3])) as fabric,
        beside_a_bystander(rng, fabric, tally, "clients that die or plan"),
    ):
        for _ in range(3):
            code = (
                f"import api, os, time; api.load({checkout!r}); client = api.Client({fabric.sock(0)!r}); x = client.alloc(1 << 27, 'int32'); x[:] = 1\n"
                "client.join(os.urandom(16), 0, [0], 10).allreduce(x, x); time.sleep(.2); os.kill(os.getpid(), 9)"
            )
            assert subprocess.run([sys.executable, "-c", code], cwd=os.path.dirname(__file__)).returncode == -9
            client = fabric.client(0)
            group = client.join(os.urandom(16), 0, [0] + [1] * 1000, 1)
            x = client.alloc(1001 * 1024, np.int32)
            tally.hold(
                26, group.alltoall(x, x, 1024).wait(20) != "PENDING", "a large group whose other ranks never come"
            )
            client.close()


@episode
def leaks(checkout, rng, tally):
    """Clients, groups, operations and files come and go, many of them failing, while one peer keeps restarting. The others' footprints must level off.

    A daemon remembers its last 65,536 groups, so more than that come and go first."""
    with Fabric(checkout, 2, 2, 2, "200Mbps", rng.choice([1, 3])) as fabric:
        path, rounds, marks = fabric.source("s", 20_000)[0], [0], []
        lasting = fabric.group([0, 1, 2], 10)
        steady = Sum(rng, lasting, 100)
        pair = [fabric.client(0), fabric.client(2)]
        for _ in range(140):
            groups = [
                client.join(gid, rank, [0, 2], 30)
                for gid in [os.urandom(16) for _ in range(500)]
                for rank, client in enumerate(pair)
            ]
            meet(groups)
            for group in groups:
                group.close()

        def churn():
            rounds[0] += 1
            i = rounds[0]
            clients = [Client(fabric.sock(host)) for host in (0, 0, 2, 3)]
            gid = os.urandom(16)
            name = gid.hex()
            groups = [c.join(gid, rank, [0, 0, 2, 3], 10) for rank, c in enumerate(clients)]
            step = Sum(rng, groups, rng.choice([10, 3000])).start()
            request = clients[0].send_file(name, 2, path, f"d{i % 50}/{name}", 10)
            if i % 3 == 0:
                groups[rng.randrange(4)].abort("enough")
                clients[1].ask(name, 2, 10, True)
                wait_all(step.requests)
            elif i % 3 == 1:
                step.finish(tally, 24, "churn")
            if i % 2:
                request.wait()
            [c.close() for c in clients]

        def bounce():
            fabric.fault("kill", "host3", "--for", "10ms")
            fabric.cli("status")
            time.sleep(1)

        for _ in range(3):
            with repeating(churn, churn, churn, bounce, lambda: steady.start().finish(tally, 25, "beside churn")):
                time.sleep(20)
            time.sleep(3)
            marks.append((rounds[0], {node: footprint(fabric, node) for node in ("host0", "host2", "controller")}))
        for node in marks[0][1]:
            a, b, c = (mark[1][node] for mark in marks)
            text = f"{node} after {[mark[0] for mark in marks]} rounds: " + ", ".join(
                f"{key} {a[key]} {b[key]} {c[key]}" for key in a
            )
            tally.note(text)
            tally.hold(
                76,
                all(
                    min(b[key] - a[key], c[key] - b[key]) <= slack
                    for key, slack in dict(kib=3000, descriptors=4, threads=4, maps=20).items()
                ),
                text,
            )


@episode
def python_ranks(checkout, rng, tally):
    """Ranks use the NumPy API, and PyTorch if `./dev python` has installed it, while links fail and daemons restart. In the end one exits."""
    torch_python = pathlib.Path(
        os.environ.get("XDG_CACHE_HOME") or pathlib.Path.home() / ".cache", "weft/torch/bin/python"
    )
    with Fabric(checkout, 2, 3, 2, "100Mbps", rng.choice([1, 3])) as fabric:
        hosts = [0, 2, 3]

        def harm():
            fabric.fault(
                *rng.choice([("kill", f"host{rng.choice(hosts)}"), ("blackhole", f"leaf0>spine{rng.randrange(2)}")]),
                "--for",
                "200ms",
            )
            time.sleep(rng.uniform(0.3, 1))

        for library, python in ("numpy", sys.executable), ("torch", torch_python):
            if not os.path.exists(python):
                tally.note("PyTorch is not installed")
                continue
            meeting = os.urandom(16).hex() if library == "numpy" else f"file://{fabric.root}/store"
            ranks = [
                subprocess.Popen(
                    [
                        python,
                        pathlib.Path(__file__).with_name("python_rank.py"),
                        library,
                        meeting,
                        str(rank),
                        *map(str, hosts),
                    ],
                    stdout=subprocess.PIPE,
                    text=True,
                    # A backend that is linked to build/'s library would not load beside a wheel's.
                    env=fabric.python_environment(host) | {"TORCH_EXTENSIONS_DIR": f"{checkout}/build/extensions"},
                )
                for rank, host in enumerate(hosts)
            ]
            watchdog = threading.Timer(120, lambda: [each.kill() for each in ranks])
            watchdog.start()
            try:
                assert [each.stdout.readline() for each in ranks] == ["joined\n"] * 3
                with repeating(harm):
                    said = [each.stdout.readline().strip() for each in ranks]
                promises = [84] + [108] * (library == "torch")
                if not tally.hold(promises, said == ["right"] * 3, f"{library} under faults: {said}"):
                    continue
                until(lambda: None not in [each.poll() for each in ranks], 15)
            finally:
                watchdog.cancel()
                for each in ranks:
                    each.kill()
            said = [each.stdout.read().strip() for each in ranks[:-1]]
            tally.hold(
                [29, 84],
                all(re.search("rank 2", each) for each in said),
                f"{library}: 15 s after rank 2 exited, the others say {said}",
            )
