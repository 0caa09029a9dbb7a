"""Full load on what ships, with two planes and lanes on threads, while hosts are starved, killed, paused and cut off."""

import collections
import ctypes
import itertools
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from api import AUTO, KINDS, MAX, NAMES, TYPES, Buffer, Call, Group, Int, array_of, buffer_of, now
from chain_client import abort_within, judge_chain, run_chain
from episode import meet, needs_root, repeating, summing
from fabric import Fabric, until
from hall import Hall
from tally import Tally

SECONDS = 30
PATIENT = 40


def harass(fabric: Fabric, rng: random.Random) -> None:
    """One fault, which the next ones overlap."""
    host, kind = rng.randrange(fabric.hosts), rng.choice(["starve", "starve", "kill", "kill", "pause", "cut", "port"])
    length = f"{rng.randint(20, 1500)}ms"
    if kind == "starve":
        nodes = ",".join(f"host{each}" for each in rng.sample(range(fabric.hosts), rng.randint(1, fabric.hosts)))
        fabric.fault(kind, nodes, "--share", rng.choice([0.1, 0.5]), "--freeze", f"{rng.choice([2, 20, 200])}ms", "--for", "2s")
    elif kind in ("kill", "pause"):
        fabric.fault(kind, f"host{host}", "--for", length)
    else:
        for plane in rng.sample(range(fabric.planes), fabric.planes if kind == "cut" else 1):
            fabric.fault("down", fabric.port(host, plane), "--for", length)
    time.sleep(rng.uniform(0.3, 2))


@needs_root
def peak_shipped(checkout: str, rng: random.Random, tally: Tally) -> None:
    """Eight ranks a host sum 8 MiB again and again. Others run chains of calls on 4 to 12 MiB, and abort those in place."""
    with Hall(checkout, 2, 2, 2, "400Gbps", planes=2, is_jumbo=True) as fabric:
        assert fabric.lanes > 1, "no lane has a thread of its own"
        records, (plain, aborted) = [], (random.Random(rng.random()) for _ in range(2))

        def run(own: random.Random, is_in_place: bool) -> None:
            hosts = own.sample(range(fabric.hosts), own.randint(2, 3)) * 8
            chain = own.getrandbits(32), len(hosts), own.randint(4 << 20, 12 << 20), is_in_place
            records.append(run_chain(fabric.dir, hosts, chain, PATIENT, abort_within(own, 4) if is_in_place else None))

        sums = summing(rng, fabric, tally, [24, 25], "eight ranks a host", [0, 2, 3] * 8, 2 << 20, PATIENT, AUTO)
        with repeating(lambda: harass(fabric, rng), sums, lambda: run(plain, False), lambda: run(aborted, True)):
            time.sleep(SECONDS)
    for record in records:
        judge_chain(record, tally, {24, 25})
    statuses = collections.Counter(status for record in records for rank in record["ranks"] for status in rank["st"])
    tally.note(f"{len(records)} chains: {dict(statuses)}")


def step_of_maximum(group: Group, source: np.ndarray, target: np.ndarray) -> str:
    call = Call(KINDS.index("allreduce"), TYPES[source.dtype.name], num_inputs=1, num_outputs=1, reduction=MAX)
    call.inputs, call.outputs = (array_of(Buffer, [buffer_of(each[None])]) for each in (source, target))
    return NAMES[group.library.weft_step(group.handle, ctypes.byref(call), 1, ctypes.byref(Int()), (Int * group.size)())]


def read_without_asking(group: Group, writers: Group, seed: int, count: int, leaves_at: float) -> list[tuple[str, str, bool]]:
    """Until a rank is lost. For each turn: how the writer and the reader ended, and whether the reader's result is right."""
    rng, turns = random.Random(seed), []
    values, written, read = (group.client.alloc(count, np.int64) if group.rank % 2 else np.zeros(count, np.int64) for _ in range(3))
    for turn in itertools.count(1):
        between, is_step = rng.choice(["nothing", "polling", "step", "step"]), rng.random() < 0.5
        values[:], written[:] = turn << 8 * group.rank, -1
        writer = writers.allreduce(values, written)
        if writer.status != "PENDING":
            break
        if now() > leaves_at:
            time.sleep(rng.uniform(0, 0.002))
            writers.abort("on purpose")
            writer.wait()
            break
        if between == "polling" or writers is not group:
            until(lambda writer=writer: NAMES[group.library.weft_peek(writer.handle)] != "PENDING", 2 * PATIENT, 0.002)
        if between == "step" and step_of_maximum(group, np.zeros(1, np.int64), np.zeros(1, np.int64)) != "OK":
            writer.wait()
            break
        reader = step_of_maximum(group, written, read) if is_step else group.allreduce(written, read, MAX).wait()
        turns.append((writer.wait(), reader, bool((read == sum(turn << 8 * each for each in range(group.size))).all())))
        if turns[-1] != ("OK", "OK", True) or group.library.weft_group_size(group.handle) < group.size:
            break
    group.client.close()
    return turns


@needs_root
def spoilt_outputs_shipped(checkout: str, rng: random.Random, tally: Tally) -> None:
    """Calls and steps read a sum about which nobody has asked, after polling or other steps, and one rank leaves meanwhile."""
    with Hall(checkout, 2, 2, 2, "400Gbps", planes=2) as fabric, ThreadPoolExecutor(fabric.hosts) as pool:
        endings: collections.Counter[tuple[bool, bool]] = collections.Counter()
        own, end = random.Random(rng.random()), now() + SECONDS
        with repeating(lambda: harass(fabric, own)):
            while now() < end:
                meet(groups := fabric.group(list(range(fabric.hosts)), 5))
                writers = rng.choice([groups, groups, [each.subset(list(range(each.size))) for each in groups]])
                seed, count, leaver = rng.getrandbits(32), rng.choice([5_000, 500_000]), rng.choice(groups)
                times = [now() + rng.uniform(0, 0.1) if each is leaver else math.inf for each in groups]
                ranks = [pool.submit(read_without_asking, a, b, seed, count, at) for a, b, at in zip(groups, writers, times)]
                for writer, reader, is_right in (turn for rank in ranks for turn in rank.result()):
                    endings[writer == "OK", reader == "OK"] += 1
                    tally.hold([1, 103], reader != "OK" or is_right, f"a call read the output of one that gave {writer}")
    assert endings[False, False] + endings[False, True], "no writer failed"
    tally.note(f"whether the writer and the reader succeeded: {dict(endings)}")
