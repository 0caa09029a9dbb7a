"""Every operation of the C API gives the right answer on a running fabric."""
import numpy as np
import pytest

from c_api import (AUTO, AVERAGE, HALVING_DOUBLING, MAX, MIN, OK, PENDING, PRODUCT, RING, SUM, TYPES,
                   check_sum, wait_all)
from fabrics import Fabric, wait_for

# Uneven, and with a host's ranks not side by side.
HOSTS = [0, 3, 0, 1, 2, 3, 0, 1]


def encode(values, name):
    """uint16 stands for bfloat16, which is the upper half of a float32."""
    if name == "uint16":
        return (values.astype(np.float32).view(np.uint32) >> 16).astype(np.uint16)
    return values.astype(name)


def reduced(values, reduction, name):
    if reduction == AVERAGE:
        total = values.sum(axis=0)
        return total / len(values) if "float" in name or name == "uint16" else total // len(values)
    return {SUM: np.sum, PRODUCT: np.prod, MIN: np.min, MAX: np.max}[reduction](values, axis=0)


def test_every_type_and_reduction(fabric, library):
    ranks = library.form(fabric, HOSTS)
    random = np.random.default_rng(1)
    for name in TYPES:
        for reduction in (SUM, AVERAGE, PRODUCT, MIN, MAX):
            # Small enough to be exact in every type.
            values = random.integers(1, 3 if reduction == PRODUCT else 30, (8, 8, 701))
            values[0] = np.minimum(values[0], 1) if reduction == PRODUCT else values[0]
            expected = encode(reduced(values, reduction, name), name)
            inputs = encode(values, name)
            wholes, parts = np.zeros_like(inputs), np.zeros_like(expected)
            wait_all(request for each in ranks for request in (
                each.allreduce(inputs[each.rank], wholes[each.rank], reduction),
                each.reduce_scatter(inputs[each.rank], parts[each.rank], reduction)))
            assert (wholes == expected).all() and (parts == expected).all(), (name, reduction)


@pytest.mark.parametrize("shared", [False, True], ids=["ordinary memory", "allocated"])
@pytest.mark.parametrize("count", [0, 1, 9001])
def test_every_collective_in_and_out_of_place(fabric, library, shared, count):
    ranks = library.form(fabric, HOSTS)
    values = np.random.default_rng(count).integers(-1000, 1000, (8, 8, count), dtype=np.int32)
    requests, checks = [], []

    def place(each, array):
        return each.client.share(array) if shared else array.copy()

    for each in ranks:
        own = values[each.rank]
        source = place(each, own)
        checks.append((source, own))
        for in_place in (False, True):
            summed, scattered, gathered, exchanged, copied = (place(each, own) for _ in range(5))
            requests += [
                each.allreduce(summed if in_place else source, summed),
                each.reduce_scatter(scattered if in_place else source, scattered[each.rank]),
                each.allgather((gathered if in_place else source)[each.rank], gathered),
                each.alltoall(exchanged if in_place else source, exchanged),
                each.broadcast(copied, 5),
                each.barrier(),
            ]
            checks += [(summed, values.sum(axis=0)),
                       (scattered[each.rank], values.sum(axis=0)[each.rank]),
                       (gathered, values[range(8), range(8)]),
                       (exchanged, values[:, each.rank]),
                       (copied, values[5])]
    wait_all(reversed(requests))
    assert [index for index, pair in enumerate(checks) if not np.array_equal(*pair)] == []


@pytest.mark.parametrize("algorithm", [AUTO, RING, HALVING_DOUBLING])
def test_rounding_is_the_same_on_every_rank_and_run(fabric, library, algorithm):
    values = np.random.default_rng(2).normal(size=(8, 100_003)).astype(np.float32)
    results = np.zeros((2, *values.shape), np.float32)
    for outputs in results:
        wait_all(each.allreduce(values[each.rank], outputs[each.rank], SUM, algorithm)
                 for each in library.form(fabric, HOSTS))
    assert (results.view(np.uint32) == results[0, 0].view(np.uint32)).all()
    assert np.allclose(results[0, 0], values.sum(axis=0), atol=1e-4)


def test_sends_meet_their_receives_whatever_else_happens(fabric, library):
    ranks = library.form(fabric, [0, 0, 3])
    random = np.random.default_rng(3)
    pairs = random.integers(0, 3, (60, 2)).tolist()
    sent = [random.integers(0, 256, random.integers(0, 20_000), dtype=np.uint8) for _ in pairs]
    received = [np.zeros_like(message) for message in sent]
    requests = [ranks[source].send(message, target) for (source, target), message in zip(pairs, sent)]
    check_sum(ranks)
    by_receiver = sorted(range(len(pairs)), key=lambda index: pairs[index][::-1])
    requests += [ranks[pairs[index][1]].receive(received[index], pairs[index][0])
                 for index in by_receiver]
    wait_all(requests)
    assert all(map(np.array_equal, sent, received))


@pytest.mark.parametrize("is_first", [True, False], ids=["first call", "later call"])
def test_a_barrier_and_a_send_wait_for_the_last_rank(fabric, library, is_first):
    *early, last = library.form(fabric, HOSTS)
    if not is_first:  # Any first collective waits, behind the opening barrier.
        wait_all([each.barrier() for each in (*early, last)])
    requests = [each.barrier() for each in early] + [early[0].send(np.zeros(0, np.uint8), 7)]
    assert [request.wait(0.05) for request in requests] == [PENDING] * 8
    requests += [last.barrier(), last.receive(np.zeros(0, np.uint8), 0)]
    assert [request.wait() for request in requests] == [OK] * 10


def test_subsets_are_groups_of_their_own(fabric, library):
    ranks = library.form(fabric, HOSTS)
    chosen = [6, 1, 2]
    first, second = ([ranks[rank].subset(chosen) for rank in chosen] for _ in range(2))
    assert [each.rank for each in first] == [0, 1, 2]
    first[0].abort("only this one")
    check_sum(second)
    check_sum(ranks)


def test_ranks_that_finish_and_go_do_not_fail_the_rest(fabric, library):
    for _ in range(10):
        ranks = library.form(fabric, HOSTS)
        buffers = [np.full(30_000, each.rank, np.int32) for each in ranks]
        requests = [each.broadcast(buffer, 3) for each, buffer in zip(ranks, buffers)]
        while requests:
            each, request = ranks.pop(0), requests.pop(0)
            if request.wait(0.001) == OK:
                each.client.close()
            else:
                ranks.append(each)
                requests.append(request)
        assert (np.array(buffers) == 3).all()


@pytest.mark.sanitized
def test_the_bench_prints_its_table(fabric):
    rows = fabric.json("bench", "allreduce", "-g", "2", "-e", "32KiB", "-f", "8", "-n", "2")
    assert [row["size"] for row in rows] == [8, 64, 512, 4096, 32768]
    for cell in (row[place] for row in rows for place in ("out_of_place", "in_place")):
        assert cell["wrong"] == 0 and cell["busbw_GBps"] == pytest.approx(cell["algbw_GBps"] * 14 / 8)
    table = fabric.run("bench", "allreduce", "-e", "8B", "--ordinary-memory").stdout
    assert all(word in table for word in ("size", "time", "algbw", "busbw", "wrong"))
    refused = fabric.run("bench", "allreduce", "--hosts", "0-2", "--algorithm", "halving-doubling",
                         status=2)
    assert "power of two" in refused.stderr


def test_the_bench_takes_a_type(fabric: Fabric) -> None:
    [row] = fabric.json("bench", "allreduce", "--type", "bfloat16", "-b", "64KiB", "-e", "64KiB", "-n", "1")
    assert (row["count"], row["in_place"]["wrong"], row["out_of_place"]["wrong"]) == (32768, 0, 0)


def test_a_peek_tells_that_the_output_is_in_place_and_keeps_the_request(fabric, library):
    sender, receiver = library.form(fabric, [0, 2])
    received = np.zeros(8)
    request = receiver.receive(received, 0)
    assert library.call("peek", request.handle) == PENDING
    sender.send(np.ones(8), 1).wait()
    wait_for(lambda: library.call("peek", request.handle) == OK)
    assert received.all() and request.wait() == OK
