"""The clients of a storm, each a process that records every call and answer.

Patient work has a timeout that outlasts every fault, and must never fail. Hasty work has a short one, and its ranks are also killed.
A record's kind is its `e`, its time `t`, its group `g`, its operation `k` and its statuses `st`.
"""

import glob
import json
import math
import os
import random
import signal
import sys
import time
from typing import Any

import numpy as np

from api import AUTO, AVERAGE, Client, FIXED, HALVING, MAX, MIN, PRODUCT, RING, SUM, WeftError, digest, load, now
from careless_sender import careless_main
from chain_client import chains_main
from fabric import look
from inexact import TYPES, Inexact

PATIENT = 30
MOST_RANKS = 12
GUARD, POISON = 0xC3, 0x5A


def plan(seed, hosts):
    """Batches of operations that are in flight together."""
    rng, n, batches, k = random.Random(seed), len(hosts), [], 0
    subset = rng.sample(range(n), rng.randint(1, n))
    same = dict(
        kind="allreduce",
        dt=rng.choice(["float32", "float32", "float64", "float16"]),
        red=SUM,
        inexact=True,
        members=None,
        count=int(2 ** rng.uniform(4, 17.5)),
        alg=rng.choice([RING, FIXED, FIXED]),
        salt=-1,
    )
    for _ in range(rng.randint(3, 10)):
        batch, style = [], rng.random()
        for _ in range(rng.randint(10, 60) if style < 0.2 else rng.choice([1, 1, 2, 5])):
            members = subset if rng.random() < 0.15 else None
            m, spread = len(members or hosts), len({hosts[i] for i in members or range(n)})
            kind = rng.choice(
                ["allreduce"] * 5 + ["reduce_scatter", "allgather", "alltoall", "broadcast", "barrier", "p2p", "p2p"]
            )
            dt = rng.choice(["float32", "float32", "float64", "int32", "int64", "uint8", "float16", "uint16"])
            size = (
                rng.randint(0, 3000)
                if style < 0.2
                else rng.choice([0, rng.randint(1, 9000), int(2 ** rng.uniform(10, 19)), int(2 ** rng.uniform(17, 21))])
            )
            if kind in ("reduce_scatter", "allgather", "alltoall", "p2p"):
                size //= max(1, m // 2)
            is_int = dt in ("int32", "int64", "uint8")
            op = dict(
                kind=kind,
                dt=dt,
                count=size // np.dtype(dt).itemsize,
                members=members,
                salt=k,
                root=rng.randrange(m),
                shift=rng.randrange(m),
                red=rng.choice(
                    [SUM] * 3 + [MIN, MAX] + [PRODUCT] * is_int + [AVERAGE] * (dt in ("float32", "float64"))
                ),
                alg=rng.choice([AUTO] * 3 + [RING, FIXED] + [HALVING] * (spread & (spread - 1) == 0)),
            )
            op["inexact"] = kind == "allreduce" and dt == "float32" and op["red"] == SUM
            if batch and rng.random() < (0.8 if style < 0.1 else 0.6 if batch[-1]["kind"] == "p2p" else 0):
                op = dict(batch[-1], salt=k)
            elif style >= 0.2 and rng.random() < 0.15:
                op = dict(same)
            batch.append(dict(op, k=k, memory=rng.getrandbits(32)))
            k += 1
        batches.append(batch)
    add_wide_reductions(random.Random(f"{seed} wide"), batches, hosts, k)
    return subset, batches


def add_wide_reductions(rng: random.Random, batches: list[list[dict[str, Any]]], hosts: list[int], k: int) -> None:
    """Sums and averages of every type, with extreme values among them, which only a wide reference can judge."""
    spread = len(set(hosts))
    for batch in batches:
        for _ in range(rng.choice([0, 1, 1, 2])):
            kind, dt = rng.choice(["allreduce", "allreduce", "reduce_scatter"]), rng.choice(TYPES)
            size = int(2 ** rng.uniform(rng.choice([3, 14]), 19)) // (len(hosts) if kind == "reduce_scatter" else 1)
            alg = rng.choice([AUTO] * 3 + [RING, FIXED] + [HALVING] * (spread & (spread - 1) == 0))
            op = dict(
                kind=kind, dt=dt, count=size // np.dtype(dt).itemsize, red=rng.choice([SUM, AVERAGE]), members=None
            )
            op |= dict(alg=alg if kind == "allreduce" else AUTO, inexact=True, is_wide=True)
            batch.append(dict(op, salt=k, k=k, memory=rng.getrandbits(32)))
            k += 1


def wide_data(seed: int, op: dict[str, Any], n: int) -> Inexact:
    count = op["count"] * (n if op["kind"] == "reduce_scatter" else 1)
    return Inexact(seed + op["salt"], op["dt"], n, count, op["red"] == AVERAGE, op["alg"] in (AUTO, FIXED))


def values(seed, op, rank, n):
    """Floats are small whole numbers, which add exactly in any order, unless the operation is `inexact`."""
    if op.get("is_wide"):
        return wide_data(seed, op, n).input(rank)
    count = 0 if op["kind"] == "barrier" else op["count"] * (n if op["kind"] in ("reduce_scatter", "alltoall") else 1)
    g, dt = np.random.default_rng([seed, op["salt"] + 1, rank]), np.dtype(op["dt"])
    if op["inexact"]:
        return (g.random(count, np.float32) + 1).astype(dt)
    if op["dt"] == "uint16":
        return g.integers(-8, 8, count, dtype=np.int32).astype(np.float32)
    if dt.kind == "f" and op["red"] == AVERAGE and op["kind"] in ("allreduce", "reduce_scatter"):
        # The mean of any of the ranks is whole too, so the result is exact whether means or sums are passed on.
        most = 400 if dt == np.float32 else 100000
        return (g.integers(-most, most, count) * math.lcm(*range(1, MOST_RANKS + 1))).astype(dt)
    if dt.kind == "f":
        return g.integers(*((-60, 60) if dt.itemsize == 2 else (-100000, 100000)), count, dtype=np.int32).astype(dt)
    return np.frombuffer(g.bytes(count * dt.itemsize), dt)


def stored(op, x):
    """As Weft is given it: bfloat16 is the upper half of float32."""
    return (x.view(np.uint32) >> 16).astype(np.uint16) if op["dt"] == "uint16" and x.dtype == np.float32 else x


def rank_main(job, rank):
    """One rank: runs the plan's batches, and records each call, its answer, and what became of its buffers."""
    log = open(f"{job['records']}/g{job['g']}.{rank}", "a", buffering=1)

    def record(e, **more):
        log.write(json.dumps(dict(more, e=e, g=job["g"], rank=rank, t=now())) + "\n")

    hosts, seed = job["hosts"], job["g"]
    subset, batches = plan(seed, hosts)
    try:
        client = Client(f"{job['dir']}/host{hosts[rank]}/socket", PATIENT)
        whole = client.join(bytes.fromhex(job["gid"]), rank, hosts, job["timeout"])
        whole.weight(job["weight"])
        part = whole.subset(subset) if rank in subset else None
    except WeftError as error:
        return record("unjoined", st=[error.name], msg=error.msg)
    watched, has_failed = [], False

    def inspect():
        for k, raw, is_shared in watched:
            record("watched", k=k, is_untouched=bool((raw == POISON).all()))
            if is_shared and not has_failed:
                client.free(raw)
        watched.clear()

    for batch in batches:
        live = []
        for op in batch:
            group, n, kind = part if op["members"] else whole, len(op["members"] or hosts), op["kind"]
            if not group:
                continue
            rng, x, raws = random.Random(op["memory"] * 1000 + rank), stored(op, values(seed, op, group.rank, n)), []

            def buffer(count):
                is_shared, before, size = rng.random() < 0.7, rng.randrange(1, 5) * 8, count * x.itemsize
                raw = (
                    client.alloc(before + size + 16, np.uint8) if is_shared else np.empty(before + size + 16, np.uint8)
                )
                raw[:] = GUARD
                raws.append((raw, is_shared, before, size))
                return raw[before : before + size].view(x.dtype)

            m = {"allgather": op["count"] * n, "reduce_scatter": op["count"]}.get(kind, x.size)
            overlaps = kind == "broadcast" or (kind != "p2p" and rng.random() < 0.4)
            if overlaps:
                i, o = (0, 0) if kind == "broadcast" else rng.choice([(0, 0), (0, 0), (3, 0), (0, 5)])
                both = buffer(max(m + o, x.size + i))
                a, b = both[i : i + x.size], both[o : o + m]
            else:
                a, b = buffer(x.size), buffer(m)
            a[:] = x
            record("invoke", k=op["k"], sent=digest(a))
            requests = dict(
                allreduce=lambda: [group.allreduce(a, b, op["red"], op["alg"])],
                reduce_scatter=lambda: [group.reduce_scatter(a, b, op["red"])],
                allgather=lambda: [group.allgather(a, b)],
                alltoall=lambda: [group.alltoall(a, b, op["count"])],
                barrier=lambda: [group.barrier()],
                broadcast=lambda: [group.broadcast(a, op["root"])],
                p2p=lambda: [
                    group.receive(b, (group.rank - op["shift"]) % n),
                    group.send(a, (group.rank + op["shift"]) % n),
                ],
            )[kind]()
            live.append((op, n, group, requests, a, b, overlaps, raws))
        random.Random(seed + rank).shuffle(live)
        released = []
        for op, n, group, requests, a, b, overlaps, raws in live:
            statuses = [each.wait() for each in requests]
            is_ok = statuses[0] == "OK"
            more = {}
            if is_ok and op.get("is_wide"):
                more["flaws"] = wide_data(seed, op, n).flaws(b, group.rank * b.size * (op["kind"] == "reduce_scatter"))
            elif is_ok and op["inexact"] and (op["k"] + rank) % 3 == 0:
                right = sum(values(seed, op, i, n).astype(np.float64) for i in range(n))
                more["is_close"] = bool(np.allclose(b, right, rtol=n * np.finfo(b.dtype).eps, atol=0))
            is_written = (is_ok and overlaps) or (op["kind"] == "broadcast" and op["root"] != group.rank)
            record(
                "done",
                k=op["k"],
                st=statuses,
                msg=" ".join(each.msg for each in requests),
                ended=requests[-1].ended,
                got=digest(b) if is_ok else None,
                bytes=b.nbytes,
                input_after=None if is_written else digest(a),
                **more,
                guards=all(
                    (raw[:before] == GUARD).all() and (raw[before + size :] == GUARD).all()
                    for raw, _, before, size in raws
                ),
            )
            for raw, is_shared, *_ in raws:
                raw[:] = POISON
                released.append((op["k"], raw, is_shared))
            has_failed |= set(statuses) != {"OK"}
        inspect()
        watched += released
        if has_failed:
            record("lingers")
            time.sleep(1.5)
            break
    inspect()
    record("end")
    client.close()


def job_main(job):
    """Forms one group after another. Each rank is a process, which this one may stop or kill."""
    rng, log = random.Random(job["seed"]), open(f"{job['records']}/job{job['seed']}", "a", buffering=1)

    def record(e, **more):
        log.write(json.dumps(dict(more, e=e, t=now())) + "\n")

    while now() < job["until"]:
        members = rng.sample(range(job["hosts"]), min(job["hosts"], rng.choice([1, 2, 3, 3, 4, 4, 5, 6, 7, 99])))
        hosts = [host_number for host_number in members for _ in range(rng.choice([1, 1, 1, 1, 2, 3]))][:MOST_RANKS]
        rng.shuffle(hosts)
        g = dict(
            g=rng.getrandbits(40),
            hosts=hosts,
            gid=os.urandom(16).hex(),
            timeout=rng.choice([1, 2, 3]) if job["hasty"] else rng.choice([PATIENT, 1800]),
            weight=rng.choice([16, 16, 16, 1, 256]),
        )
        record("group", **g)
        pids = {}
        for rank in range(len(hosts)):
            if (pid := os.fork()) == 0:
                try:
                    rank_main({**job, **g}, rank)
                    os._exit(0)
                except BaseException:
                    import traceback

                    traceback.print_exc()
                    os._exit(9)
            pids[pid] = rank
        began, wake, blow = now(), None, now() + rng.expovariate(1 / 12)
        while pids:
            time.sleep(0.03)
            for pid in list(pids):
                done, status = os.waitpid(pid, os.WNOHANG)
                if done:
                    record("exit", g=g["g"], rank=pids.pop(pid), code=os.waitstatus_to_exitcode(status))
            if wake and now() > wake[0]:
                if wake[1] in pids:
                    os.kill(wake[1], signal.SIGCONT)
                wake = None
            if pids and not wake and now() > blow:
                pid, blow, length = rng.choice(list(pids)), now() + rng.expovariate(1 / 12), rng.uniform(0.05, 3)
                if job["hasty"] and rng.random() < 0.5:
                    record("rank fault", g=g["g"], rank=pids[pid], kind="kill", until=now())
                    os.kill(pid, signal.SIGKILL)
                else:
                    record("rank fault", g=g["g"], rank=pids[pid], kind="stop", until=now() + length)
                    os.kill(pid, signal.SIGSTOP)
                    wake = (now() + length, pid)
            if (
                pids
                and now() - max([began] + [os.path.getmtime(p) for p in glob.glob(f"{job['records']}/g{g['g']}.*")])
                > min(g["timeout"], PATIENT) + 75
            ):
                record("hang", g=g["g"], ranks=sorted(pids.values()))
                began = now()
                for pid in pids:
                    os.kill(pid, signal.SIGKILL)


def files_main(job):
    """Sends, retries, cancels, abandons and overwrites files, and records what it is told and what it sees at the receiver."""
    rng, log, serial = random.Random(job["seed"]), open(f"{job['records']}/files{job['seed']}", "a", buffering=1), 0
    while now() < job["until"]:
        serial += 1
        a, b = rng.sample(range(job["hosts"]), 2)
        stem = f"t{job['seed']}-{serial}"
        name, style, steps, bodies = f"d{serial % 3}/{stem}", rng.choice(job["styles"]), [], {}
        target, began = f"{job['dir']}/host{b}/state/received/{name}", now()

        def step(what, **more):
            steps.append(dict(more, what=what, t=now()))
            return steps[-1]

        def connect():
            return Client(f"{job['dir']}/host{a}/socket", PATIENT)

        def make(i):
            body = b"%d" % i * (style == "overwrite") + os.urandom(
                rng.choice([0, rng.randint(1, 9000), int(2 ** rng.uniform(12, 19)), int(2 ** rng.uniform(17, 20.5))])
            )
            with open(f"{job['sources']}/{stem}.{i}", "wb") as file:
                file.write(body)
            bodies[i] = digest(body)

        def see():
            t, seen = now(), look(target)
            if not steps or steps[-1].get("seen", 0) != seen:
                step("look", seen=seen, began=t)

        def start(client, i, timeout):
            return client.send_file(f"{stem}.{i}", b, f"{job['sources']}/{stem}.{i}", name, timeout)

        def finish(request, i, timeout):
            while request.wait(0.1) == "PENDING" and now() < request.began + 150:
                see()
            step("send", i=i, st=request.status, msg=request.msg, began=request.began, timeout=timeout)
            see()
            return request.status

        def send(i, timeout):
            client = connect()
            status = finish(start(client, i, timeout), i, timeout)
            client.close()
            return status

        def ask(i, cancel=False, timeout=PATIENT):
            client, t = connect(), now()
            state, saved = client.ask(f"{stem}.{i}", b, timeout, cancel)
            client.close()
            step("cancel" if cancel else "ask", i=i, state=state, saved=saved, began=t, timeout=timeout)
            see()
            return state, saved

        def consume():
            try:
                os.rename(target, f"{job['sources']}/{stem}.taken")
                step("consume", seen_then=look(f"{job['sources']}/{stem}.taken"))
            except OSError:
                pass

        make(0)
        try:
            if style == "plain":
                for timeout in [rng.choice([0.3, 1, 2, PATIENT])] * 3 + [PATIENT]:
                    if send(0, timeout) == "OK":
                        break
                    ask(0)
                if rng.random() < 0.6:
                    consume()
                    send(0, PATIENT)
                ask(0)
            elif style == "cancel":
                client = connect()
                request = start(client, 0, PATIENT)
                time.sleep(rng.choice([0, rng.uniform(0, 0.05), rng.uniform(0, 0.6)]))
                for timeout in rng.choice([0.3, PATIENT]), PATIENT:
                    if ask(0, True, timeout)[0] in ("SAVED", "CANCELLED"):
                        break
                finish(request, 0, PATIENT)
                client.close()
                send(0, PATIENT)
                ask(0)
            elif style == "orphan":
                client = connect()
                request = start(client, 0, PATIENT)
                end = now() + 100
                while (state := ask(0)[0]) == "UNKNOWN" and now() < end and request.wait(0) == "PENDING":
                    time.sleep(0.01)
                client.close()
                step("orphaned", state=state)
                last, moved = 0, now()
                while (answer := ask(0))[0] in ("PARTIAL", "UNKNOWN") and now() < moved + 60:
                    time.sleep(0.2)
                    if answer[1] != last:
                        last, moved = answer[1], now()
            else:
                last = rng.randint(1, 3)
                for i in range(last + 1):
                    if i:
                        make(i)
                    if (
                        send(i, PATIENT if i == last else rng.choice([0.02, 0.05, 0.3, 1])) == "OK"
                        and rng.random() < 0.5
                    ):
                        consume()
                for i in rng.sample(range(last), last):
                    if ask(i)[0] in ("PARTIAL", "SAVED", "CANCELLED"):
                        send(i, PATIENT)
        except WeftError as error:
            step("error", msg=str(error))
        log.write(
            json.dumps(
                dict(
                    e="file",
                    id=stem,
                    style=style,
                    source=a,
                    to=b,
                    name=name,
                    bodies=bodies,
                    steps=steps,
                    began=began,
                    t=now(),
                )
            )
            + "\n"
        )
        for path in glob.glob(f"{job['sources']}/{stem}.*"):
            os.unlink(path)


if __name__ == "__main__":
    job = json.loads(sys.argv[1])
    load(job["checkout"])
    dict(
        job=job_main,
        files=files_main,
        careless=lambda job: careless_main(job, PATIENT),
        chains=lambda job: chains_main(job, PATIENT),
    )[job["role"]](job)
