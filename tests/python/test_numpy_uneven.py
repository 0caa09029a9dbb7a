"""Uneven and rooted collectives, tags, and the rarer reductions, on a running fabric."""
from typing import Any, Callable

import numpy as np
import pytest

import weft
from fabrics import wait_for
from test_numpy import SIZE, clients, form, groups, on_all, samples  # noqa: F401

# ruff: noqa: F811

Groups = list[weft.Group]
same = np.testing.assert_array_equal


@pytest.mark.parametrize("scale", [1, 40_000])
@pytest.mark.parametrize("dtype", ["int32", "complex64"])
def test_uneven_parts_reach_their_ranks(groups: Groups, scale: int, dtype: str) -> None:
    counts = np.random.default_rng(2).integers(0, 4, (SIZE, SIZE)) * scale
    parts = [[np.arange(count).astype(dtype) + 10 * sender + receiver for receiver, count in enumerate(row)]
             for sender, row in enumerate(counts)]
    rows = [np.concatenate(row) for row in parts]
    columns = [np.concatenate(column) for column in zip(*parts)]

    results = on_all(groups, lambda g: g.alltoall(rows[g.rank], counts=counts[g.rank], out_counts=counts[:, g.rank]))
    np.testing.assert_equal(results, columns)
    results = on_all(groups, lambda g: g.allgather(parts[g.rank][0], counts=counts[:, 0]))
    np.testing.assert_equal(results, [columns[0]] * SIZE)
    results = on_all(groups, lambda g: g.gather(parts[g.rank][2], 2, counts=counts[:, 2] if g.rank == 2 else None))
    np.testing.assert_equal(results, [None, None, columns[2], None, None])
    results = on_all(groups, lambda g: g.scatter(rows[1], 1, np.empty_like(parts[1][g.rank]), counts=counts[1]))
    np.testing.assert_equal(results, parts[1])


@pytest.mark.parametrize("scale", [1, 40_000])
def test_reduce_and_uneven_reduce_scatter_with_a_factor_for_each_rank(groups: Groups, scale: int) -> None:
    counts = np.array([3, 0, 1, 7, 2]) * scale
    inputs = samples((counts.sum(),))
    total = np.arange(SIZE, dtype=np.float32) / 2 @ inputs
    results = on_all(groups, lambda g: g.reduce_scatter(inputs[g.rank], counts=counts, factor=g.rank / 2))
    same([len(each) for each in results], counts)
    same(np.concatenate(results), total)
    same(on_all(groups, lambda g: g.allreduce(inputs[g.rank].copy(), factor=g.rank / 2)), [total] * SIZE)
    arrays = inputs.copy()
    on_all(groups, lambda g: g.reduce(arrays[g.rank], 4, factor=g.rank / 2))
    same(arrays, [*inputs[:4], total])


def test_every_reduction_of_integers_and_bools(groups: Groups) -> None:
    operations = {"sum": np.add, "product": np.multiply, "min": np.minimum, "max": np.maximum,
                  "and": np.bitwise_and, "or": np.bitwise_or, "xor": np.bitwise_xor}
    bits = np.random.default_rng(3).integers(-2**63, 2**63, (SIZE, 3001))
    for dtype in ["int8", "int16", "uint16", "uint32", "uint64", "bool"]:
        inputs = bits > 0 if dtype == "bool" else bits.astype(dtype)
        for op, reference in operations.items():
            results = on_all(groups, lambda g: g.allreduce(inputs[g.rank].copy(), op=op))
            assert results[3].tobytes() == reference.reduce(inputs, dtype=dtype).tobytes(), (dtype, op)


@pytest.mark.parametrize("odd", [1, 2], ids=["on another host", "on the same host"])
def test_counts_that_disagree_are_a_mismatch(clients: list[weft.Client], odd: int) -> None:
    def counts(g: weft.Group) -> list[int]:
        return [1, 3, 2, 2, 2] if g.rank == odd else [2] * SIZE

    def own(g: weft.Group) -> Any:
        return np.ones(3 if g.rank == odd else 2)

    starts: list[Callable[[weft.Group], Any]] = [
        lambda g: g.alltoall(np.ones(10), counts=counts(g), out_counts=[2] * SIZE),
        lambda g: g.allgather(np.ones(counts(g)[g.rank]), counts=counts(g)),
        lambda g: g.reduce_scatter(np.ones(10), counts=counts(g)),
        lambda g: g.gather(own(g), 0),
        lambda g: g.scatter(np.ones(10), 0, own(g)),
        lambda g: g.gather(np.ones(2), g.rank if g.rank in (1, 3) else 0),
        lambda g: g.reduce(np.ones(2), g.rank if g.rank in (1, 3) else 0),
    ]
    for start in starts:
        members = form(clients)
        on_all(members, lambda g: g.barrier())
        requests = [start(group) for group in members]
        with pytest.raises(weft.MismatchError, match="counts|disagree|asked for"):
            requests[0].wait()
        for group in members:
            group.close()


@pytest.mark.parametrize("peer", [1, 2], ids=["on another host", "on the same host"])
def test_each_tag_has_an_order_of_its_own(groups: Groups, peer: int) -> None:
    tags = [0, 1, 1 << 16, 2**31 - 1, -1]
    sends = [groups[0].send(np.array([tag, number]), peer, tag=tag) for number in range(2) for tag in tags]
    for tag in reversed(tags):
        wait_for(lambda: groups[peer].find_sender(tag=tag) == 0, "the sender")
        assert groups[peer].find_sender(tag=2) is None
        for number in range(2):
            same(groups[peer].receive(np.zeros(2, int), 0, tag=tag).wait(), [tag, number])
    for send in sends:
        send.wait()


def test_wrong_counts_and_factors_are_refused(groups: Groups) -> None:
    group = groups[0]
    for words, start in {
        "for each of 5 ranks": lambda: group.allgather(np.ones(1), counts=[1, 2]),
        "count of elements": lambda: group.reduce_scatter(np.ones(1), counts=[1, 1, -1, 0, 0]),
        "add up to 6": lambda: group.reduce_scatter(np.ones(5), counts=[2, 1, 1, 1, 1]),
        "only floats": lambda: group.allreduce(np.ones(1, int), factor=2),
        "takes integers": lambda: group.allreduce(np.ones(1), op="xor"),
        "a tag must be": lambda: group.send(np.ones(1), 1, tag=-2**31),
    }.items():
        with pytest.raises(weft.InvalidError, match=words):
            start()
    on_all(groups, lambda g: g.barrier())


def test_each_tags_senders_take_turns(groups: Groups) -> None:
    sends = {}
    for sender, tag in (1, -3), (2, -3), (2, 8):
        sends[sender, tag] = groups[sender].send(np.ones(1), 0, tag=tag)
        wait_for(lambda: groups[0].find_sender(tag=tag) == sender, "the sender")
    assert [groups[0].find_sender(tag=tag) for tag in (-3, 8) * 3] == [1, 2, 2, 2, 1, 2]
    for (sender, tag), send in sends.items():
        groups[0].receive(np.zeros(1), sender, tag=tag).wait()
        send.wait()
