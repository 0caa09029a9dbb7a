"""What clients send, and what must come out. Both follow from names, so checkers derive them again."""
import functools
import hashlib
import random
import zlib
from dataclasses import dataclass, replace

import numpy as np

import c_api
from inexact import TYPES, Inexact

# In seconds. The long timeout outlasts every injected fault; the short one shows what errors say.
LONG_TIMEOUT, SHORT_TIMEOUT = 60, 3
# Across machines a new group forms this often by the clock, so that ranks meet without a scheduler.
GROUP_SECONDS = 5
LONGEST = 1 << 18
COLLECTIVES = ["allreduce", "allreduce", "inexact", "reduce_scatter", "allgather", "alltoall",
               "broadcast", "barrier"]
# Sums whose bits show the order of summation: by `auto`, and by `auto-fixed`.
INEXACT = ("inexact", "inexact fixed")
REDUCERS = {c_api.SUM: np.add, c_api.MIN: np.minimum, c_api.MAX: np.maximum}
NOISE = np.random.default_rng(0).integers(-50_000, 50_000, 8 * LONGEST, dtype=np.int32)


@dataclass(frozen=True)
class Step:
    """One operation, as all ranks see it. A message goes from each rank to the one `peer` after."""
    name: str
    kind: str
    count: int
    type: str
    reduction: int
    algorithm: int
    peer: int
    is_wide: bool = False  # Whether its values are such that only a wide reference can judge the result.

    def wide_data(self, size: int) -> Inexact:
        return Inexact(zlib.crc32(self.name.encode()), self.type, size, self.input_count(size),
                       self.reduction == c_api.AVERAGE, self.algorithm == c_api.AUTO)

    def input_count(self, size: int) -> int:
        return self.count * (size if self.kind in ("reduce_scatter", "alltoall") else 1)

    def input(self, rank, size):
        if self.is_wide:
            return self.wide_data(size).input(rank)
        count = self.input_count(size)
        salt = zlib.crc32(f"{self.name} {rank}".encode())
        start = salt % (len(NOISE) - count)
        values = (NOISE[start:start + count] + (salt >> 18)).astype(self.type)
        # Whole numbers add exactly in any order. Sevenths show the order of summation.
        return values / np.float32(7) if self.kind in INEXACT else values

    def output_count(self, size):
        return self.count * (size if self.kind in ("allgather", "alltoall") else 1)

    def outputs(self, size):
        """What each rank must get, by plain arithmetic."""
        inputs = [self.input(rank, size) for rank in range(size)]
        if self.kind == "message":
            return [inputs[(rank - self.peer) % size] for rank in range(size)]
        if self.kind == "broadcast":
            return [inputs[self.peer]] * size
        if self.kind == "allgather":
            return [np.concatenate(inputs)] * size
        if self.kind == "alltoall":
            return list(np.stack(inputs).reshape(size, size, -1).swapaxes(0, 1).reshape(size, -1))
        total = functools.reduce(REDUCERS[self.reduction], inputs)
        return np.split(total, size) if self.kind == "reduce_scatter" else [total] * size


def steps_of_round(seed, job, size, generation, number):
    """The operations that are in flight together."""
    name = f"{seed} {job} {generation} {number}"
    rng = random.Random(name)
    peer = rng.randrange(1, size)
    steps = []
    # The messages share a length and a peer, so nothing but their order tells them apart.
    for kind, repeats in (rng.choice(COLLECTIVES), 1), ("message", 3), (rng.choice(COLLECTIVES), 1):
        most = LONGEST if kind in ("allreduce", "broadcast") else LONGEST // size
        count = int(most ** rng.random() ** 0.4)
        details = (rng.choice(["float32", "float64", "int32", "int64"]),
                   rng.choice([c_api.SUM, c_api.SUM, c_api.MIN, c_api.MAX]),
                   rng.choice([c_api.AUTO, c_api.RING]), peer)
        for _ in range(repeats):
            steps.append(Step(job, kind, 70_001, "float32", c_api.SUM, c_api.AUTO, 0)
                         if kind == "inexact" else Step(f"{name} {len(steps)}", kind, count, *details))
    kind = rng.choice(["allreduce", "allreduce", "reduce_scatter"])
    algorithm = rng.choice([c_api.AUTO, c_api.RING]) if kind == "allreduce" else c_api.AUTO
    count = rng.randint(1, rng.choice([100, 20_000]) // (1 if kind == "allreduce" else size) + 1)
    steps.append(Step(f"{name} wide", kind, count, rng.choice(TYPES), rng.choice([c_api.SUM, c_api.AVERAGE]),
                      algorithm, peer, is_wide=True))
    return steps + [replace(step, kind="inexact fixed", algorithm=c_api.AUTO_FIXED)
                    for step in steps if step.kind == "inexact"][:1]


def file_contents(name, size):
    return np.random.default_rng(zlib.crc32(name.encode())).bytes(size)


def digest(data):
    view = memoryview(data)
    return f"{view.nbytes}:{hashlib.sha256(view).hexdigest()[:24]}"
