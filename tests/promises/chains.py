"""Chains of calls that read and overwrite each other's memory, and what they would leave there if each ran to its end in turn."""

import functools
import random
from dataclasses import dataclass, field

import numpy as np

from api import AND, MAX, MIN, OR, PRODUCT, SUM, XOR, digest

REDUCTIONS = {
    SUM: np.add,
    PRODUCT: np.multiply,
    MIN: np.minimum,
    MAX: np.maximum,
    AND: np.bitwise_and,
    OR: np.bitwise_or,
    XOR: np.bitwise_xor,
}
INTEGERS = ["int8", "uint8", "int16", "int32", "uint32", "int64", "uint64"]
COLLECTIVES = ["allreduce", "allreduce", "reduce", "broadcast", "reduce_scatter", "allgather", "gather", "scatter", "alltoall"]
TAGS = [0, 1, 7, -1, 2**31 - 1, 1 - 2**31]
ORDINARY, SHARED = range(2)


@dataclass(frozen=True)
class Piece:
    """Rows of elements in one of a rank's two heaps."""

    heap: int
    start: int
    count: int
    rows: int = 1
    stride: int = 0

    def view(self, heaps: list[np.ndarray]) -> np.ndarray:
        heap, size = heaps[self.heap], heaps[self.heap].itemsize
        return np.ndarray((self.rows, self.count), heap.dtype, heap, self.start * size, (self.stride * size, size))


@dataclass
class Call:
    """One rank's."""

    kind: str
    inputs: list[Piece] = field(default_factory=list)
    outputs: list[Piece] = field(default_factory=list)
    input_counts: list[int] | None = None
    output_counts: list[int] | None = None
    reduction: int = SUM
    rank: int = 0
    tag: int = 0


Step = list[list[Call]]  # By rank. All its calls read before any writes.


class Chain:
    """With `is_in_place`, each call overwrites its whole input: several MiB of ordinary memory."""

    def __init__(self, seed: int, ranks: int, size: int, is_in_place: bool) -> None:
        self.seed, self.ranks, self.rng = seed, ranks, random.Random(seed)
        self.type = np.dtype(self.rng.choice(INTEGERS))
        self.most = size // self.type.itemsize
        self.heap_count = self.most + 64 if is_in_place else 3 * self.most + 64
        self.last_outputs: list[list[Piece]] = [[] for _ in range(ranks)]
        if is_in_place:
            self.steps = [self.in_place() for _ in range(self.rng.randint(1, 3))]
        else:
            draws = [self.collective] * 5 + [self.tagged_messages, self.shift]
            self.steps = [self.rng.choice(draws)() for _ in range(self.rng.randint(2, 60 if size < 1 << 15 else 8))]

    def heaps(self, rank: int) -> list[np.ndarray]:
        bits = np.random.default_rng([self.seed, rank]).bytes(2 * self.heap_count * self.type.itemsize)
        return list(np.frombuffer(bits, self.type).reshape(2, -1).copy())

    def place(self, count: int) -> list[Piece]:
        rng, pieces = self.rng, []
        start = rng.choice([0, rng.randrange(8), rng.randint(0, self.most)])
        for length in self.split(count, rng.choice([1, 1, 1, 3])):
            heap, row = rng.choice([ORDINARY, SHARED]), rng.choice([1, 5, 1000])
            if rng.random() < 0.15 and length >= row:
                pieces.append(Piece(heap, start, row, length // row, row + 1))
                start, length = start + length // row * (row + 1), length % row
            pieces.append(Piece(heap, start, length))
            start += length + rng.randrange(3)
        return rng.sample(pieces, len(pieces))

    def input(self, rank: int, count: int) -> list[Piece]:
        last = self.last_outputs[rank]
        return last if count_of(last) == count and self.rng.random() < 0.7 else self.place(count)

    def output(self, rank: int, count: int) -> list[Piece]:
        self.last_outputs[rank] = self.input(rank, count) if self.rng.random() < 0.5 else self.place(count)
        return self.last_outputs[rank]

    def split(self, count: int, parts: int) -> list[int]:
        cuts = sorted(self.rng.choice([0, *(self.rng.randint(0, count) for _ in range(5))]) for _ in range(parts - 1))
        return [b - a for a, b in zip([0, *cuts], [*cuts, count])]

    def count(self) -> int:
        return self.rng.choice([self.most, self.most, self.rng.randint(0, self.most), self.rng.randint(0, 8)])

    def collective(self) -> Step:
        rng, n, total = self.rng, self.ranks, self.count()
        kind, root, reduction = rng.choice(COLLECTIVES), rng.randrange(n), rng.choice([SUM, XOR] * 4 + [*REDUCTIONS])
        table = [self.split(total // n, n) for _ in range(n)]
        parts, step = self.split(total, n), []
        for rank in range(n):
            is_root = rank == root
            # Each side is a count, a count for each rank, or absent.
            reads, writes = dict(
                allreduce=(total, total),
                reduce=(total, total if is_root else None),
                broadcast=(total, None) if is_root else (None, total),
                reduce_scatter=(parts, parts[rank]),
                allgather=(parts[rank], parts),
                gather=(parts[rank], parts if is_root else None),
                scatter=(parts if is_root else None, parts[rank]),
                alltoall=(table[rank], [row[rank] for row in table]),
            )[kind]
            inputs = [] if reads is None else self.input(rank, int(np.sum(reads)))
            outputs = [] if writes is None else self.output(rank, int(np.sum(writes)))
            counts = [each if isinstance(each, list) else None for each in (reads, writes)]
            step.append([Call(kind, inputs, outputs, *counts, reduction, root)])
        return step

    def tagged_messages(self) -> Step:
        """They have one size, so a receive that meets another tag's send gets wrong bytes and no error."""
        source, to = self.rng.sample(range(self.ranks), 2)
        tags = self.rng.choices(TAGS, k=self.rng.randint(2, 6))
        count, step = self.count() // len(tags), [[] for _ in range(self.ranks)]
        step[source] = [Call("send", inputs=self.place(count), rank=to, tag=tag) for tag in tags]
        self.rng.shuffle(tags)
        step[to] = [Call("receive", outputs=self.place(count), rank=source, tag=tag) for tag in tags]
        return step

    def shift(self) -> Step:
        n, count, by, tag = self.ranks, self.count(), self.rng.randrange(1, self.ranks), self.rng.choice(TAGS)
        return [
            [
                Call("send", inputs=self.input(rank, count), rank=(rank + by) % n, tag=tag),
                Call("receive", outputs=self.output(rank, count), rank=(rank - by) % n, tag=tag),
            ]
            for rank in range(n)
        ]

    def in_place(self) -> Step:
        kind, count = self.rng.choice(["allreduce", "allreduce", "alltoall"]), self.most // self.ranks * self.ranks
        tensor = [Piece(ORDINARY, self.rng.randrange(8), count)]
        return [[Call(kind, tensor, tensor)] for _ in range(self.ranks)]

    def calls(self, rank: int) -> list[Call]:
        return [call for step in self.steps for call in step[rank]]


def count_of(pieces: list[Piece]) -> int:
    return sum(each.count * each.rows for each in pieces)


def read(pieces: list[Piece], heaps: list[np.ndarray]) -> np.ndarray:
    return np.concatenate([heaps[0][:0], *(each.view(heaps).ravel() for each in pieces)])


def write(pieces: list[Piece], heaps: list[np.ndarray], values: np.ndarray) -> None:
    for view in (each.view(heaps) for each in pieces):
        view[:], values = values[: view.size].reshape(view.shape), values[view.size :]


def collective_result(step: Step, inputs: list[np.ndarray], rank: int) -> np.ndarray:
    def part(source: int) -> np.ndarray:
        counts = step[source][0].input_counts
        return np.split(inputs[source], np.cumsum(counts) if counts else len(step))[rank]

    call = step[rank][0]
    sources = [call.rank] if call.kind in ("broadcast", "scatter") else range(len(step))
    values = [part(each) if call.kind in ("reduce_scatter", "scatter", "alltoall") else inputs[each] for each in sources]
    return functools.reduce(REDUCTIONS[call.reduction], values) if "reduce" in call.kind else np.concatenate(values)


def apply(step: Step, memory: list[list[np.ndarray]]) -> None:
    inputs = [[read(call.inputs, heaps) for call in calls] for calls, heaps in zip(step, memory)]
    messages: dict[tuple[int, int, int], list[np.ndarray]] = {}
    for rank, calls in enumerate(step):
        for call, values in zip(calls, inputs[rank]):
            if call.kind == "send":
                messages.setdefault((rank, call.rank, call.tag), []).append(values)
    for rank, calls in enumerate(step):
        for call in calls:
            if call.kind == "receive":
                write(call.outputs, memory[rank], messages[call.rank, rank, call.tag].pop(0))
            elif call.outputs:
                write(call.outputs, memory[rank], collective_result(step, [each[0] for each in inputs], rank))


def digest_heaps(heaps: list[np.ndarray]) -> str:
    return " ".join(map(digest, heaps))


@functools.cache
def states(seed: int, ranks: int, size: int, is_in_place: bool) -> list[list[str]]:
    """Digests of each rank's memory: at the end, and for a chain in place also before each step."""
    chain, found = Chain(seed, ranks, size, is_in_place), []
    memory = [chain.heaps(rank) for rank in range(ranks)]
    for step in chain.steps:
        if is_in_place:
            found.append([*map(digest_heaps, memory)])
        apply(step, memory)
    return [*found, [*map(digest_heaps, memory)]]
