"""The installed package on a running fabric. Calls return at once, so one thread plays all ranks."""
import gc
import os
import signal
import sys
import threading
import time
import weakref

import numpy as np
import pytest

import weft
from fabrics import PATIENCE, wait_for

HOSTS = [0, 2, 0, 3, 0]
SIZE = len(HOSTS)
REFERENCES = {"sum": np.sum, "product": np.prod, "min": np.min, "max": np.max}


@pytest.fixture
def clients(fabric):
    connected = [weft.connect(fabric.socket(host)) for host in HOSTS]
    yield connected
    for client in connected:
        client.close()


def form(clients, timeout=PATIENCE):
    group_id = clients[0].draw_group_id()
    hosts = [client.host for client in clients]
    return [client.join(group_id, rank, hosts, timeout=timeout)
            for rank, client in enumerate(clients)]


@pytest.fixture
def groups(clients):
    return form(clients)


def on_all(groups, start):
    return [request.wait() for request in [start(group) for group in groups]]


def samples(shape, dtype=np.float32):
    return np.random.default_rng(1).integers(1, 4, (SIZE, *shape)).astype(dtype)


def test_allreduce_in_every_type_and_reduction(groups):
    for dtype in ["float32", "float64", "float16", "int32", "int64", "uint8"]:
        for op, reference in REFERENCES.items():
            inputs = samples((3001,), dtype)
            for result in on_all(groups, lambda g: g.allreduce(inputs[g.rank].copy(), op=op)):
                np.testing.assert_array_equal(result, reference(inputs, axis=0))


def test_average_of_bfloat16(groups):
    def narrowed(value):
        return (np.full(9, value, np.float32).view(np.uint32) >> 16).astype(np.uint16)

    results = on_all(
        groups, lambda g: g.allreduce(narrowed(g.rank).view(weft.bfloat16), op="average"))
    np.testing.assert_array_equal(results[1].view(np.uint16), narrowed(2))


def test_the_other_collectives(groups):
    inputs = samples((SIZE, 777))
    same = np.testing.assert_array_equal
    same(on_all(groups, lambda g: g.reduce_scatter(inputs[g.rank])), inputs.sum(axis=0))
    same(on_all(groups, lambda g: g.allgather(inputs[g.rank])), [inputs] * SIZE)
    same(on_all(groups, lambda g: g.broadcast(inputs[g.rank].copy(), 3)), [inputs[3]] * SIZE)
    same(on_all(groups, lambda g: g.alltoall(inputs[g.rank])), inputs.swapaxes(0, 1))
    assert on_all(groups, lambda g: g.barrier()) == [None] * SIZE


def test_messages_and_subsets(groups):
    words = np.array(["any", "plain", "type"])
    for peer in [1, 2]:
        sent = groups[0].send(words, peer)
        np.testing.assert_array_equal(groups[peer].receive(np.empty_like(words), 0).wait(), words)
        sent.wait()
    pair = [groups[rank].subset([3, 0]) for rank in [3, 0]]
    assert on_all(pair, lambda g: g.allreduce(np.array(g.rank + 1.0))) == [3, 3]


def test_arrays_of_any_layout(groups):
    inputs = samples((40, 30))
    changed = inputs.copy()
    on_all(groups, lambda g: g.allreduce(changed[g.rank].T[::-2]))
    inputs[:, :, 1::2] = inputs[:, :, 1::2].sum(axis=0)
    np.testing.assert_array_equal(changed, inputs)
    assert on_all(groups, lambda g: g.allreduce(np.empty((0, 3))))[0].shape == (0, 3)


def test_shared_arrays_outlive_their_client(clients, groups):
    arrays = [client.zeros((500, 500), np.int64) for client in clients]
    for array in arrays:
        array += 1
    on_all(groups, lambda g: g.allreduce(arrays[g.rank]))
    clients.pop(0).close()
    groups.clear()
    gc.collect()
    assert (arrays[0] == SIZE).all()


def test_a_dropped_array_stays_alive_while_in_use(clients, groups):
    groups[0].send(clients[0].zeros(1 << 18) + 7, 1)
    groups[0].send(clients[0].zeros(1 << 18), 1)
    gc.collect()
    assert (groups[1].receive(np.empty(1 << 18, np.float32), 0).wait() == 7).all()
    assert (groups[1].receive(np.ones(1 << 18, np.float32), 0).wait() == 0).all()


def test_other_threads_run_during_a_wait(groups):
    # With this interval a thread that holds the GIL is never asked to give it up.
    interval = sys.getswitchinterval()
    sys.setswitchinterval(10 * PATIENCE)
    try:
        waiter = threading.Thread(target=groups[0].barrier().wait)
        waiter.start()
        on_all(groups[1:], lambda g: g.barrier())
        waiter.join()
    finally:
        sys.setswitchinterval(interval)


def test_a_wait_can_run_out_or_be_interrupted_and_then_go_on(groups):
    # A shell starts background jobs with Ctrl-C ignored, and Python then installs no handler.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    request = groups[0].barrier()
    with pytest.raises(weft.StillPendingError):
        request.wait(timeout=0.05)
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.1, signal.raise_signal, [signal.SIGINT]).start()
        request.wait()
    on_all(groups[1:], lambda g: g.barrier())
    request.wait()


def test_bad_calls_start_nothing(clients, groups):
    group, frozen = groups[0], np.broadcast_to(np.float32(1), 4)
    for message, bad_call in {
        "cannot be reduced": lambda: group.allreduce(np.ones(4, np.complex64)),
        ">f4 cannot be reduced": lambda: group.allreduce(np.ones(4, ">f4")),
        "Python objects": lambda: group.send(np.array([None]), 1),
        "read-only": lambda: group.allreduce(frozen),
        "must be 4 float32": lambda: group.allreduce(frozen, np.ones(3, np.float32)),
        "split evenly": lambda: group.alltoall(frozen),
        "not one of sum": lambda: group.allreduce(np.ones(4), op="mean"),
        "9": lambda: group.broadcast(np.ones(4), 9),
        "too large": lambda: group.send(frozen, 2**32 + 1),
        "16 bytes": lambda: clients[0].join(b"short", 0, [0]),
    }.items():
        with pytest.raises(weft.InvalidError, match=message):
            bad_call()
    with pytest.raises(TypeError, match="NumPy array"):
        group.allreduce([1.0])
    assert on_all(groups, lambda g: g.allreduce(np.ones(1)))[0] == SIZE
    group.close()
    with pytest.raises(weft.InvalidError, match="closed"):
        group.barrier()


def assert_all_raise(requests, error, message):
    for request in requests:
        with pytest.raises(error, match=message):
            request.wait()


def test_failures_are_exceptions_and_harm_no_other_group(clients, groups, tmp_path):
    disagreeing = [g.allreduce(np.ones(5 if g.rank == 3 else 4)) for g in form(clients)]
    assert_all_raise(disagreeing, weft.MismatchError, "5 float64")

    quitter, *others = form(clients)
    waiting = [group.barrier() for group in others]
    quitter.abort("out of patience")
    assert_all_raise(waiting, weft.AbortedError, "out of patience")

    assert_all_raise([form(clients, timeout=1)[0].barrier()], weft.TimedOutError, "rank")
    with pytest.raises(weft.UnavailableError):
        weft.connect(tmp_path / "nobody")
    assert on_all(groups, lambda g: g.allreduce(np.ones(1)))[0] == SIZE


def test_a_strided_input_under_its_output_outlasts_a_failure(clients):
    own, other = form(clients[:2])
    array = clients[0].zeros((4000, 4000), np.float32)
    array[...] = 1
    request = own.alltoall(array.T, out=array)
    others = other.alltoall(np.full(array.shape, 2, np.float32))
    time.sleep(0.3)  # Moving it all takes seconds.
    other.abort("enough")
    assert_all_raise([request, others], weft.AbortedError, "enough")
    assert (array == 1).all()


def test_a_rank_that_raises_tells_the_others_why(fabric, clients):
    group_id = clients[0].draw_group_id()
    waiting = clients[0].join(group_id, 0, [0, 2], timeout=PATIENCE).barrier()
    script = f"import weft; group = weft.connect().join({group_id!r}, 1, [0, 2]); 1 / 0"
    assert fabric.spawn(sys.executable, "-c", script, host=2).wait() == 1
    assert_all_raise([waiting], weft.AbortedError, "rank 1.*ZeroDivisionError")


def test_a_file_arrives(fabric, clients, tmp_path):
    source = tmp_path / "weights.bin"
    source.write_bytes(np.random.default_rng(1).bytes(300_000))
    assert clients[0].ask_file("epoch 1", 3, timeout=PATIENCE).state == "unknown"
    clients[0].send_file("epoch 1", 3, source, timeout=PATIENCE).wait()
    assert clients[0].ask_file("epoch 1", 3) == weft.FileOutcome("saved", 300_000, 300_000)
    [received] = (fabric.directory / "host3").rglob("weights.bin")
    assert received.read_bytes() == source.read_bytes()
    assert clients[0].find_host("host3") == 3
    assert clients[0].cancel_file("epoch 1", 3).state == "saved"
    assert clients[0].cancel_file("epoch 2", 3).state == "cancelled"
    with pytest.raises(weft.AbortedError, match="cancelled"):
        clients[0].send_file("epoch 2", 3, source, timeout=PATIENCE).wait()


def test_waiting_senders_are_found_in_turn_and_across_a_daemons_restart(fabric, clients):
    receiver, *senders = form(clients)
    assert receiver.find_sender() is None
    sends = [group.send(np.array([group.rank, number]), 0) for group in senders for number in (0, 1)]
    to_another = senders[0].send(np.zeros(2), 2)  # Rank 2 shares rank 0's host.
    everyone = set(range(1, SIZE))
    for number in 0, 1:
        wait_for(lambda: {receiver.find_sender() for _ in everyone} == everyone, "all senders")
        for rank in everyone:
            assert receiver.receive(np.empty(2, int), rank).wait().tolist() == [rank, number]
        os.kill(wait_for(lambda: fabric.pid("host0")), signal.SIGKILL)
    for send in sends:
        send.wait()
    assert receiver.find_sender() is None and not to_another.done()

    senders[0].abort("enough")
    with pytest.raises(weft.AbortedError, match="enough"):
        wait_for(receiver.find_sender)


def test_a_sender_is_found_whichever_lanes_its_message_takes(make_fabric):
    fabric = make_fabric("--lanes", 4)
    with weft.connect(fabric.socket(0)) as one, weft.connect(fabric.socket(2)) as other:
        receiver, sender = form([one, other])
        for size in 4 * [0, 1, 50_000, 3_000_000]:
            send = sender.send(np.ones(size, np.uint8), 0)
            assert wait_for(receiver.find_sender) == 1
            assert receiver.receive(np.zeros(size, np.uint8), 1).wait().all()
            send.wait()
            assert receiver.find_sender() is None


LONG_RECORD = [(f"field {number}", "i1") for number in range(20)]


@pytest.mark.parametrize("other", [1, 2], ids=["on another host", "on the same"])
@pytest.mark.parametrize("types", [
    ("int8", "uint8"), ("bool", "int8"), ("<i2", ">i2"), ("M8[s]", "M8[ms]"), ("complex64", "uint64"),
    ([("é", "i1")], [("è", "i1")]), (LONG_RECORD + [("last", "i1")], LONG_RECORD + [("last", "u1")]),
], ids=["sign", "bool", "byte order", "unit", "complex", "field's name", "last of many fields"])
def test_types_of_one_size_are_told_apart(clients, other, types):
    for start in [
        lambda group, array: group.receive(array, 0) if group.rank else group.send(array, 1),
        lambda group, array: group.broadcast(array, 0),
        lambda group, array: group.allgather(array),
        lambda group, array: group.alltoall(array),
    ]:
        pair = form([clients[0], clients[other]])
        on_all(pair, lambda group: start(group, np.zeros(2, types[0])))
        for request in [start(group, np.zeros(2, types[group.rank])) for group in pair]:
            with pytest.raises(weft.MismatchError):
                request.wait()


def test_a_view_of_some_fields_leaves_the_others_alone(groups):
    record = np.dtype([("weight", "f4"), ("own", "i4"), ("bias", "f4")])
    tables = [np.array([(rank + 1,) * 3] * 3, record) for rank in range(SIZE)]
    views = [table[["weight", "bias"]] for table in tables]
    on_all(groups, lambda group: group.broadcast(views[group.rank], 0))
    for rank, table in enumerate(tables):
        assert table.tolist() == [(1, rank + 1, 1)] * 3


def test_holes_are_found_at_any_depth_and_never_in_a_number(groups):
    low_half = {"names": ["low"], "formats": ["<i2"], "itemsize": 4}
    nested = np.dtype([("rows", np.dtype((np.dtype(low_half), 2)), 3)])
    for dtype, high_half in [(nested, 2), (np.dtype(("<i4", low_half)), 1)]:
        halves = [np.full(12, value, "<i2") for value in (1, 2)]
        sending = groups[0].send(halves[0].view(dtype), 1)
        groups[1].receive(halves[1].view(dtype), 0).wait()
        sending.wait()
        assert halves[1].tolist() == [1, high_half] * 6


def test_equal_records_agree_however_they_were_made(groups):
    aligned = np.dtype("u1, i4", align=True)
    spelled = np.dtype({"names": ["f0", "f1"], "formats": ["u1", "i4"], "offsets": [0, 4]})
    on_all(groups, lambda group: group.allgather(np.zeros(3, aligned if group.rank else spelled)))


def test_records_with_padding_are_forwarded_only_once_they_have_come(groups: list[weft.Group]) -> None:
    sent, relayed, received = np.zeros((3, 5), np.dtype([("flag", "u1"), ("value", "f8")], align=True))
    sent["value"] = 0.1
    requests = [groups[0].send(sent, 1), groups[2].receive(received, 1),
                groups[1].receive(relayed, 0), groups[1].send(relayed, 2),
                groups[2].send(received["value"], 3), groups[3].receive(values := np.zeros(5), 2)]
    for request in reversed(requests):
        request.wait()
    assert (values == 0.1).all()


def test_padded_records_are_in_place_once_a_later_collective_has_ended(groups: list[weft.Group]) -> None:
    tables = np.zeros((SIZE, 100), np.dtype("i4, f8", align=True))
    tables[0] = (1, 7)
    for group in groups:
        group.broadcast(tables[group.rank], 0)
    on_all(groups, weft.Group.barrier)
    assert set(tables.ravel().tolist()) == {(1, 7)}


def test_parts_of_padded_records_may_be_cut_anywhere_in_any_layout(groups: list[weft.Group]) -> None:
    record, counts = np.dtype("u1, (2,)i4", align=True), [7, 0, 26, 1, 26]
    tables = np.random.default_rng(1).integers(0, 256, (SIZE, 60 * record.itemsize), np.uint8).view(record)
    arrays = [table.reshape(3, 4, 5).T if rank % 2 else table for rank, table in enumerate(tables)]
    results = on_all(groups, lambda g: g.alltoall(arrays[g.rank], counts=counts, out_counts=[counts[g.rank]] * SIZE))
    parts = [np.split(array.ravel(), np.cumsum(counts)) for array in arrays]
    for rank, result in enumerate(results):
        np.testing.assert_array_equal(result, np.concatenate([each[rank] for each in parts]))
    for result in on_all(groups, lambda group: group.allgather(tables[group.rank])):
        np.testing.assert_array_equal(result, tables)


def test_a_call_that_is_interrupted_as_it_starts_keeps_its_arrays(
        groups: list[weft.Group], monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(weft.Request, "__init__", lambda *_: signal.default_int_handler(signal.SIGINT, None))
    array = np.zeros(5)
    with pytest.raises(KeyboardInterrupt):
        groups[0].receive(array, 1)
    reference = weakref.ref(array)
    del array
    gc.collect()
    assert reference() is not None
    groups[0].close()
    assert reference() is None
