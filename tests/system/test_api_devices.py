"""Accessors for a device: a late input holds up no other call, and pinned pages stay where they are."""
import ctypes
import os
import threading
import time
from typing import Any

import numpy as np
import pytest

from c_api import ABORTED, INT32, INVALID, OK, PENDING, UNAVAILABLE, Library, Rank, Request, check_sum, failure_of, wait_all
from fabrics import PATIENCE, Fabric, wait_for
from test_api_faults import restart
from test_api_overlaps import COPY
from weft._calls import Call, Kind

ASK = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)
PIN = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t)
SMALL, LARGE = 1000, (6 << 20) + 1000


def values(count: int, factor: int = 1) -> Any:
    return np.arange(count, dtype=np.int32) * np.int32(factor)


def at(address: int, size: int) -> Any:
    return np.frombuffer((ctypes.c_byte * size).from_address(address), np.uint8)


class Device(ctypes.Structure):
    """A polled accessor. Its copies are made only at the second poll, and the array holds its tensor inverted."""
    _fields_ = [("is_ready", ASK), ("start_read", COPY), ("start_write", COPY), ("poll", ASK), ("context", ctypes.c_void_p)]

    def __init__(self, tensor: Any, is_ready: bool = True, failing_write: int | None = None) -> None:
        self.array, self.ready = ~tensor, threading.Event()
        self.addresses: list[range] = []
        self.most_in_flight = 0
        self._queued: list[tuple[Any, Any]] = []
        self._polls = self._writes = 0
        memory = self.array.view(np.uint8)
        if is_ready:
            self.ready.set()

        def start(to: Any, source: Any, address: int) -> bool:
            self._queued.append((to, source))
            self.addresses.append(range(address, address + len(to)))
            self.most_in_flight = max(self.most_in_flight, len(self._queued))
            return True

        def start_write(_: int, offset: int, source: int, size: int) -> bool:
            self._writes += 1
            return self._writes != failing_write and start(memory[offset:offset + size], at(source, size), source)

        super().__init__(ASK(lambda _: self.ready.is_set()),
                         COPY(lambda _, offset, to, size: start(at(to, size), memory[offset:offset + size], to)),
                         COPY(start_write), ASK(self._poll))

    def _poll(self, _: int) -> int:
        self._polls += 1
        if self._polls % 2 == 1 or not self.ready.is_set():
            return PENDING
        while self._queued:
            to, source = self._queued.pop(0)
            to[:] = ~source
        return OK

    def tensor(self) -> Any:
        assert not self._queued
        return ~self.array


def describe(kind: Kind, rank: Rank, source: Any, target: Any) -> Call:
    call = Call(kind, INT32, rank=1 - rank.rank)
    call.set_inputs([source])
    call.set_outputs([target])
    return call


def start_on(rank: Rank, source: Device, target: Device, kind: Kind = Kind.ALLREDUCE) -> Request:
    return rank.start("start_polled", *map(ctypes.byref, (describe(kind, rank, source.array, target.array), source, target)), 0)


@pytest.mark.parametrize("is_in_place", [True, False], ids=["in place", "apart"])
@pytest.mark.parametrize("count", [SMALL, LARGE])
def test_polled_copies_give_the_sum_through_a_restart(fabric: Fabric, library: Library, count: int, is_in_place: bool) -> None:
    first, second = library.form(fabric, [0, 2])
    source = Device(values(count))
    target = source if is_in_place else Device(np.zeros(count, np.int32))
    requests = [start_on(first, source, target), second.allreduce(plain := values(count, 2), plain)]
    restart(fabric, 0)
    wait_all(requests)
    assert np.array_equal(target.tensor(), values(count, 3)) and np.array_equal(plain, values(count, 3))
    assert count == SMALL or source.most_in_flight > 1


@pytest.mark.parametrize(("count", "failing_write"), [(SMALL, 1), (LARGE, 1), (LARGE, 7)])
def test_a_copy_that_cannot_start_leaves_the_input(fabric: Fabric, library: Library, count: int, failing_write: int) -> None:
    first, second = library.form(fabric, [0, 0])
    device = Device(values(count), failing_write=failing_write)
    second.allreduce(plain := values(count, 2), plain)
    assert failure_of(start_on(first, device, device).wait).status == INVALID
    assert np.array_equal(device.tensor(), values(count))


@pytest.mark.parametrize("count", [SMALL, LARGE])
def test_a_call_waits_for_its_device_and_others_go_on(fabric: Fabric, library: Library, count: int) -> None:
    first, second = library.form(fabric, [0, 0])
    early, late, message = Device(values(count)), Device(values(count), is_ready=False), Device(values(count, 5))
    requests = [start_on(first, early, early), start_on(first, late, late), start_on(first, message, message, Kind.SEND)]
    plains = [values(count, 2) for _ in range(3)]
    requests += [second.allreduce(plains[0], plains[0]), second.allreduce(plains[1], plains[1]), second.receive(plains[2], 0)]
    wait_for(lambda: all(library.call("peek", requests[each].handle) == OK for each in (0, 2)), "the calls that are ready")
    assert requests[1].wait(0.1) == PENDING and not late.addresses
    late.ready.set()
    wait_for(lambda: np.array_equal(plains[1], values(count, 3)), "the late call, with nobody waiting")
    wait_all(requests)
    assert all(np.array_equal(each.tensor(), values(count, 3)) for each in (early, late))
    assert np.array_equal(plains[2], values(count, 5))


@pytest.mark.parametrize("parting", ["abort", "disconnect"])
def test_a_call_whose_device_is_never_ready_can_be_given_up(fabric: Fabric, library: Library, parting: str) -> None:
    first, second = library.form(fabric, [0, 2])
    device = Device(values(LARGE), is_ready=False)
    requests = [start_on(first, device, device), second.allreduce(plain := values(LARGE), plain)]
    assert requests[0].wait(0.1) == PENDING
    first.abort("a test") if parting == "abort" else first.client.close()
    for request in requests[parting == "disconnect":]:
        assert failure_of(lambda request=request: request.wait(PATIENCE)).status == ABORTED
    assert not device.addresses


def test_an_accessor_that_lacks_a_function_is_refused(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, [0, 2])
    device = Device(values(SMALL))
    device.poll = ASK()
    assert failure_of(lambda: start_on(ranks[0], device, device)).status == INVALID
    check_sum(ranks)


class Blocking(ctypes.Structure):
    """A plain accessor, whose copies wait until it is ready."""
    _fields_ = [("read", COPY), ("write", COPY), ("context", ctypes.c_void_p)]

    def __init__(self, array: Any) -> None:
        self.array, self.ready, memory = array, threading.Event(), array.view(np.uint8)

        def copy(to: Any, source: Any) -> bool:
            self.ready.wait()
            to[:] = source
            return True

        super().__init__(COPY(lambda _, offset, to, size: copy(at(to, size), memory[offset:offset + size])),
                         COPY(lambda _, offset, source, size: copy(memory[offset:offset + size], at(source, size))))


def test_an_accessor_that_blocks_holds_up_no_earlier_call(fabric: Fabric, library: Library) -> None:
    first, second = library.form(fabric, [0, 2])
    accessors = [Blocking(values(1 << 20)) for _ in range(2)]
    accessors[0].ready.set()
    requests = [first.start("start_with_accessors", *map(ctypes.byref, (describe(Kind.ALLREDUCE, first, each.array, each.array), each, each)))
                for each in accessors]
    time.sleep(0.1)
    requests += [second.allreduce(plain, plain) for plain in (values(1 << 20), values(1 << 20))]
    try:
        wait_for(lambda: library.call("peek", requests[0].handle) == OK, "the first sum")
    finally:
        accessors[1].ready.set()
    wait_all(requests)
    assert all(np.array_equal(each.array, values(1 << 20, 2)) for each in accessors)


class Pinning(ctypes.Structure):
    """Notes which pages each pin holds, and whether they are still there when it ends."""
    _fields_ = [("pin", PIN), ("unpin", PIN), ("context", ctypes.c_void_p)]

    def __init__(self) -> None:
        self.pinned: dict[range, bytes] = {}
        self.pins, self.faults = 0, []
        super().__init__(PIN(self._pin), PIN(self._unpin))

    @staticmethod
    def pages_of(memory: range) -> bytes:
        """Whether each is present."""
        with open("/proc/self/pagemap", "rb", buffering=0) as pages:
            entries = np.frombuffer(os.pread(pages.fileno(), len(memory) // 512, memory.start // 512), np.uint64)
        return bytes(entries >> np.uint64(63))

    def _pin(self, _: int, address: int, size: int) -> None:
        memory = range(address, address + size)
        self.faults += [each for each in self.pinned if each.start < memory.stop and memory.start < each.stop]
        self.pinned[memory] = self.pages_of(memory)
        self.pins += 1

    def _unpin(self, _: int, address: int, size: int) -> None:
        memory = range(address, address + size)
        if self.pinned.pop(memory, None) != self.pages_of(memory):
            self.faults.append(memory)

    def holds(self, memory: range) -> bool:
        return any(each.start <= memory.start and memory.stop <= each.stop for each in self.pinned)


@pytest.mark.parametrize("ending", ["idle", "disconnect", "frozen daemon"])
def test_pinned_pages_stay_until_they_are_unpinned(fabric: Fabric, library: Library, ending: str) -> None:
    first, second = library.form(fabric, [0, 0])
    library.call("set_pinning", first.client.handle, ctypes.byref(pinning := Pinning()))
    for count in [SMALL, LARGE] * 3:
        source, target = Device(values(count)), Device(values(count, 0))
        wait_all([start_on(first, source, target), second.allreduce(plain := values(count, 2), plain)])
        assert np.array_equal(target.tensor(), values(count, 3))
        assert all(map(pinning.holds, source.addresses + target.addresses))
    assert pinning.pins == 4
    buffer = library.make("alloc_uninitialized", first.client.handle, 4 * LARGE).value
    assert not pinning.holds(range(buffer, buffer + 1))
    if ending == "disconnect":
        first.client.close()
    elif ending == "frozen daemon":
        library.call("group_set_timeout", first.handle, 1.0)
        fabric.run("fault", "pause", "host0")
        device = Device(values(LARGE))
        assert failure_of(start_on(first, device, device).wait).status == UNAVAILABLE
        fabric.run("fault", "heal")
        first.client.close()
    wait_for(lambda: not pinning.pinned, "all to be unpinned")
    assert not pinning.faults
