"""Drives the C API through the Python package's binding, but without the package's checks of
arguments, so that tests can pass wrong ones."""
import ctypes
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

# Last on the path: nothing need be installed, yet tests/python still gets the installed package.
sys.path.append(str(Path(__file__).resolve().parents[2] / "python"))
from weft._library import GROUP_ID_BYTES, RawFileOutcome, load, numbers  # noqa: E402

OK, PENDING, INVALID, REFUSED, MISMATCH, TIMED_OUT, PEER_LOST, ABORTED, UNAVAILABLE, STORAGE, EXCLUDED = range(11)
FLOAT32, FLOAT64, BFLOAT16, FLOAT16, INT32, INT64, BYTES = range(7)
SUM, AVERAGE, PRODUCT, MIN, MAX = range(5)
AUTO, RING, HALVING_DOUBLING, AUTO_FIXED = range(4)
TWO_LEVEL = 6
FILE_UNKNOWN, FILE_PARTIAL, FILE_SAVED, FILE_CANCELLED = range(4)
TYPES = {"float32": FLOAT32, "float64": FLOAT64, "uint16": BFLOAT16, "float16": FLOAT16,
         "int32": INT32, "int64": INT64, "uint8": BYTES}

# For groups that are not meant to time out, however slow the machine.
LONG = 100.0


class Failure(Exception):
    def __init__(self, status, message):
        super().__init__(f"status {status}: {message}")
        self.status = status


def as_argument(value):
    return value.ctypes.data if isinstance(value, np.ndarray) else value


class Library:
    def __init__(self, path):
        self.path = path
        self.raw = load(path)
        self.clients = []
        self.in_use = {}  # By request: the arrays that the library may yet read or write.

    def call(self, name, *arguments):
        status = getattr(self.raw, "weft_" + name)(*map(as_argument, arguments))
        if status > PENDING:
            raise Failure(status, self.raw.weft_last_error().decode())
        return status

    def make(self, name, *arguments):
        handle = ctypes.c_void_p()
        self.call(name, *arguments, ctypes.byref(handle))
        return handle

    def connect(self, socket):
        self.clients.append(Client(self, self.make("connect", str(socket).encode())))
        return self.clients[-1]

    def form(self, fabric, hosts, timeout=LONG):
        """A whole group, each rank with a client of its own."""
        clients = [self.connect(fabric.socket(host)) for host in hosts]
        group_id = clients[0].draw_id()
        return [client.join(group_id, rank, hosts, timeout) for rank, client in enumerate(clients)]

    def close(self):
        for client in self.clients:
            client.close()


class Client:
    def __init__(self, library, handle):
        self.library = library
        self.handle = handle

    def close(self):
        self.library.raw.weft_disconnect(self.handle)
        self.handle = None

    def share(self, array):
        """A copy of an array in the allocator's memory."""
        buffer = self.library.make("alloc", self.handle, array.nbytes)
        memory = (ctypes.c_byte * array.nbytes).from_address(buffer.value)
        shared = np.frombuffer(memory, array.dtype).reshape(array.shape)
        shared[...] = array
        return shared

    def free(self, array):
        self.library.call("free", self.handle, array)

    def draw_id(self):
        group_id = ctypes.create_string_buffer(GROUP_ID_BYTES)
        self.library.call("draw_group_id", self.handle, group_id)
        return group_id.raw

    def join(self, group_id, rank, hosts, timeout=LONG):
        return Rank(self, self.library.make("group_create", self.handle, group_id, rank, len(hosts),
                                            numbers(hosts), timeout))

    def find_host(self, name, timeout=LONG):
        host = ctypes.c_int()
        self.library.call("find_host", self.handle, name.encode(), timeout, ctypes.byref(host))
        return host.value

    def send_file(self, identity, to_host, path, name, timeout=LONG):
        return Request(self.library, "send_file", self.handle, identity.encode(), to_host,
                       bytes(path), name.encode(), timeout)

    def ask_file(self, identity, to_host, timeout=LONG):
        return self._outcome_of("ask_file", identity, to_host, timeout)

    def find_file_failure(self, identity: str) -> int:
        failure = ctypes.c_int()
        self.library.call("find_file_failure", self.handle, identity.encode(), ctypes.c_double(LONG), ctypes.byref(failure))
        return failure.value

    def cancel_file(self, identity, to_host, timeout=LONG):
        return self._outcome_of("cancel_file", identity, to_host, timeout)

    def _outcome_of(self, function, identity, to_host, timeout):
        outcome = RawFileOutcome()
        self.library.call(function, self.handle, identity.encode(), to_host, timeout,
                          ctypes.byref(outcome))
        return outcome


class Request:
    def __init__(self, library, name, *arguments):
        self.library = library
        self.arguments = arguments  # Keeps the arrays alive.
        self.handle = library.make(name, *arguments)
        library.in_use[self.handle.value] = arguments

    def wait(self, seconds=-1.0):
        return self.library.call("wait", self.handle, seconds)


def elements(array, parts=1):
    return array.size // parts, TYPES[array.dtype.name]


class Rank:
    def __init__(self, client, handle):
        self.client = client
        self.library = client.library
        self.handle = handle
        self.rank = self.library.raw.weft_group_rank(handle)
        self.size = self.library.raw.weft_group_size(handle)

    def start(self, name, *arguments):
        return Request(self.library, name, self.handle, *arguments)

    def allreduce(self, source, target, reduction=SUM, algorithm=AUTO):
        return self.start("allreduce", source, target, *elements(source), reduction, algorithm)

    def reduce_scatter(self, source, target, reduction=SUM):
        return self.start("reduce_scatter", source, target, *elements(target), reduction)

    def allgather(self, source, target):
        return self.start("allgather", source, target, *elements(source))

    def alltoall(self, source, target):
        return self.start("alltoall", source, target, *elements(source, self.size))

    def broadcast(self, buffer, root):
        return self.start("broadcast", buffer, *elements(buffer), root)

    def barrier(self):
        return self.start("barrier")

    def send(self, source, to_rank):
        return self.start("send", source, *elements(source), to_rank)

    def receive(self, target, from_rank):
        return self.start("receive", target, *elements(target), from_rank)

    def subset(self, ranks):
        return Rank(self.client,
                    self.library.make("group_subset", self.handle, numbers(ranks), len(ranks)))

    def abort(self, reason):
        self.library.raw.weft_group_abort(self.handle, reason.encode())

    def leave(self):
        self.library.raw.weft_group_destroy(self.handle)


def wait_all(requests):
    for request in list(requests):
        request.wait()


def on_each(ranks, work):
    """Runs work(rank) for all ranks at once."""
    with ThreadPoolExecutor(len(ranks)) as pool:
        return list(pool.map(work, ranks))


def failure_of(action):
    try:
        action()
    except Failure as failure:
        return failure
    raise AssertionError("it succeeded")


def check_sum(ranks, count=50_000):
    arrays = [np.arange(count, dtype=np.int64) * (1 + each.rank) for each in ranks]
    expected = sum(arrays)
    wait_all(each.allreduce(array, array) for each, array in zip(ranks, arrays))
    assert all(np.array_equal(array, expected) for array in arrays)
