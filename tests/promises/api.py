"""A ctypes binding of weft.h."""

import ctypes
import functools
import hashlib
import os
import shutil
import tempfile
import time
from collections.abc import Callable

import numpy as np

NAMES = "OK PENDING INVALID REFUSED MISMATCH TIMED_OUT PEER_LOST ABORTED UNAVAILABLE STORAGE EXCLUDED".split()
# uint16 stands for bfloat16.
TYPES = {"float32": 0, "float64": 1, "uint16": 2, "float16": 3, "int32": 4, "int64": 5, "uint8": 6}
TYPES |= {"int8": 7, "int16": 8, "uint32": 10, "uint64": 11}
KINDS = "allreduce reduce_scatter allgather broadcast alltoall barrier send receive gather scatter reduce".split()
SUM, AVERAGE, PRODUCT, MIN, MAX, AND, OR, XOR = range(8)
AUTO, RING, HALVING, FIXED = range(4)
Pointer, Size, Int, Double, Text = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_double, ctypes.c_char_p
LIBRARY = None
now = time.time
Done = ctypes.CFUNCTYPE(None, Pointer, Int, Text)


class Axis(ctypes.Structure):
    _fields_ = [("count", Size), ("stride", ctypes.c_ssize_t)]


class Buffer(ctypes.Structure):
    _fields_ = [("data", Pointer), ("count", Size), ("axes", ctypes.POINTER(Axis)), ("num_axes", Size)]


class Call(ctypes.Structure):
    _fields_ = [
        ("kind", Int),
        ("type", Int),
        ("inputs", ctypes.POINTER(Buffer)),
        ("num_inputs", Size),
        ("outputs", ctypes.POINTER(Buffer)),
        ("num_outputs", Size),
        ("input_counts", ctypes.POINTER(Size)),
        ("output_counts", ctypes.POINTER(Size)),
        ("reduction", Int),
        ("algorithm", Int),
        ("factor", Double),
        ("rank", Int),
        ("tag", Int),
        ("label", Text),
        ("timeout_seconds", Double),
    ]


def array_of(element: type, values: list | None) -> ctypes.Array | None:
    return (element * len(values))(*values) if values else None


def buffer_of(rows: np.ndarray) -> Buffer:
    axes = [Axis(len(rows), rows.strides[0])] * (len(rows) > 1)
    return Buffer(rows.ctypes.data, rows.shape[1], array_of(Axis, axes), len(axes))


def load(checkout):
    global LIBRARY
    LIBRARY = bind(os.path.join(checkout, "build/libweft.so"))


@functools.cache
def second_library():
    """Stands for another process. A library refuses, without asking its daemon, a rank and group id that it has seen."""
    with tempfile.TemporaryDirectory() as folder:
        return bind(shutil.copy(LIBRARY._name, folder))


def bind(path):
    library = ctypes.CDLL(path)
    for name, types in dict(
        connect=[Text, Pointer],
        disconnect=[Pointer],
        alloc=[Pointer, Size, Pointer],
        free=[Pointer, Pointer],
        draw_group_id=[Pointer, Pointer],
        find_host=[Pointer, Text, Double, Pointer],
        group_create=[Pointer, Text, Int, Int, Pointer, Double, Pointer],
        group_subset=[Pointer, Pointer, Int, Pointer],
        group_destroy=[Pointer],
        group_abort=[Pointer, Text],
        group_set_weight=[Pointer, Int],
        group_set_timeout=[Pointer, Double],
        group_set_unreachable_timeout=[Pointer, Double],
        group_rank=[Pointer],
        group_size=[Pointer],
        group_host=[Pointer, Int],
        group_former_rank=[Pointer, Int],
        step=[Pointer, Pointer, Size, Pointer, Pointer],
        draw_ticket=[Pointer, Pointer],
        group_admit=[Pointer, Text, Size],
        group_invitation_bytes=[Pointer],
        group_invitation=[Pointer, Pointer, Size],
        group_accept=[Pointer, Text, Size, Pointer],
        is_cut_off=[Pointer, Double, Pointer],
        flush_files=[Pointer, Double],
        wait=[Pointer, Double],
        peek=[Pointer],
        allreduce=[Pointer, Pointer, Pointer, Size, Int, Int, Int, Pointer],
        reduce_scatter=[Pointer, Pointer, Pointer, Size, Int, Int, Pointer],
        allgather=[Pointer, Pointer, Pointer, Size, Int, Pointer],
        broadcast=[Pointer, Pointer, Size, Int, Int, Pointer],
        alltoall=[Pointer, Pointer, Pointer, Size, Int, Pointer],
        start=[Pointer, Pointer, Pointer],
        notify=[Pointer, Done, Pointer],
        barrier=[Pointer, Pointer],
        send=[Pointer, Pointer, Size, Int, Int, Pointer],
        receive=[Pointer, Pointer, Size, Int, Int, Pointer],
        find_sender=[Pointer, Pointer],
        find_caller=[Pointer, Text, Double, Pointer],
        send_file=[Pointer, Text, Int, Text, Text, Double, Pointer],
        ask_file=[Pointer, Text, Int, Double, Pointer],
        cancel_file=[Pointer, Text, Int, Double, Pointer],
    ).items():
        getattr(library, "weft_" + name).argtypes = types
    library.weft_last_error.restype = Text
    return library


def digest(a):
    return hashlib.sha1(a if isinstance(a, bytes) else np.ascontiguousarray(a).view(np.uint8)).hexdigest()[:20]


class WeftError(Exception):
    def __init__(self, library, code):
        self.name, self.msg = NAMES[code], library.weft_last_error().decode(errors="replace")
        super().__init__(f"{self.name}: {self.msg}")


def raise_unless_ok(library, code):
    if code:
        raise WeftError(library, code)


class Request:
    """A call that is refused at once is a request that has ended."""

    def __init__(self, library, function, *arguments, keep=None):
        self.library = library
        self.handle, self.keep, self.began = Pointer(), keep, now()
        self.note(function(*arguments, ctypes.byref(self.handle)) or 1)

    def note(self, code):
        self.status, self.ended = NAMES[code], now()
        self.msg = "" if code < 2 else self.library.weft_last_error().decode(errors="replace")

    def wait(self, seconds=-1.0):
        if self.status == "PENDING":
            self.note(self.library.weft_wait(self.handle, seconds))
        return self.status

    def notify(self, done: Callable[[str], None]) -> None:
        self.done = Done(lambda _context, code, _message: done(NAMES[code]))
        raise_unless_ok(self.library, self.library.weft_notify(self.handle, self.done, None))

    def __repr__(self):
        return f"{self.status} {self.msg}".strip()


def wait_all(requests, seconds=90):
    end = now() + seconds
    return [each.wait(max(0, end - now())) for each in requests]


class Client:
    def __init__(self, socket, patience=20, library=None):
        self.library = library or LIBRARY
        self.handle, end = Pointer(), now() + patience
        while (code := self.library.weft_connect(socket.encode(), ctypes.byref(self.handle))) and now() < end:
            time.sleep(0.02)
        raise_unless_ok(self.library, code)

    def alloc(self, count, dtype):
        pointer, size = Pointer(), count * np.dtype(dtype).itemsize
        raise_unless_ok(self.library, self.library.weft_alloc(self.handle, max(size, 8), ctypes.byref(pointer)))
        return np.frombuffer((ctypes.c_char * max(size, 8)).from_address(pointer.value), dtype, count)

    def share(self, array):
        b = self.alloc(array.size, array.dtype)
        b[:] = array
        return b

    def free(self, array):
        raise_unless_ok(self.library, self.library.weft_free(self.handle, array.ctypes.data))

    def draw(self):
        b = ctypes.create_string_buffer(16)
        raise_unless_ok(self.library, self.library.weft_draw_group_id(self.handle, b))
        return b.raw

    def join(self, gid, rank, hosts, timeout):
        group = Pointer()
        raise_unless_ok(
            self.library,
            self.library.weft_group_create(
                self.handle, gid, rank, len(hosts), (Int * len(hosts))(*hosts), timeout, ctypes.byref(group)
            ),
        )
        return Group(group, self, rank, len(hosts))

    def find_host(self, name, timeout=5):
        host = Int()
        raise_unless_ok(
            self.library, self.library.weft_find_host(self.handle, name.encode(), timeout, ctypes.byref(host))
        )
        return host.value

    def send_file(self, identity, to, path, name, timeout):
        return Request(
            self.library,
            self.library.weft_send_file,
            self.handle,
            identity.encode(),
            to,
            path.encode(),
            name.encode(),
            timeout,
        )

    def ask(self, identity, to, timeout=10, cancel=False):
        """Gives (state or error, bytes saved)."""
        o = (ctypes.c_uint64 * 3)()
        code = (self.library.weft_cancel_file if cancel else self.library.weft_ask_file)(
            self.handle, identity.encode(), to, timeout, o
        )
        return (NAMES[code], 0) if code else (("UNKNOWN", "PARTIAL", "SAVED", "CANCELLED")[o[0] & 0xFFFFFFFF], o[1])

    def close(self):
        self.library.weft_disconnect(self.handle)
        self.handle = Pointer()


class Group:
    def __init__(self, handle, client, rank, size):
        self.library = client.library
        self.handle, self.client, self.rank, self.size = handle, client, rank, size

    def between(self, function, source, target, n, *more):
        return Request(
            self.library,
            function,
            self.handle,
            source.ctypes.data,
            target.ctypes.data,
            n,
            TYPES[source.dtype.name],
            *more,
            keep=(source, target),
        )

    def with_peer(self, function, source, peer):
        return Request(
            self.library,
            function,
            self.handle,
            source.ctypes.data,
            source.size,
            TYPES[source.dtype.name],
            peer,
            keep=source,
        )

    def start(
        self,
        kind: str,
        dtype: np.dtype,
        inputs: list[np.ndarray],
        outputs: list[np.ndarray],
        input_counts: list[int] | None,
        output_counts: list[int] | None,
        **fields: int,
    ) -> Request:
        """Each buffer has two dimensions, and whole rows."""
        call = Call(KINDS.index(kind), TYPES[dtype.name], num_inputs=len(inputs), num_outputs=len(outputs), **fields)
        call.inputs, call.outputs = (array_of(Buffer, [*map(buffer_of, side)]) for side in (inputs, outputs))
        call.input_counts, call.output_counts = array_of(Size, input_counts), array_of(Size, output_counts)
        return Request(self.library, self.library.weft_start, self.handle, ctypes.byref(call), keep=(inputs, outputs))

    def allreduce(self, source, target, red=SUM, alg=AUTO):
        return self.between(self.library.weft_allreduce, source, target, source.size, red, alg)

    def reduce_scatter(self, source, target, red=SUM):
        return self.between(self.library.weft_reduce_scatter, source, target, target.size, red)

    def allgather(self, source, target):
        return self.between(self.library.weft_allgather, source, target, source.size)

    def alltoall(self, source, target, n):
        return self.between(self.library.weft_alltoall, source, target, n)

    def broadcast(self, source, root):
        return self.with_peer(self.library.weft_broadcast, source, root)

    def barrier(self):
        return Request(self.library, self.library.weft_barrier, self.handle)

    def send(self, source, to):
        return self.with_peer(self.library.weft_send, source, to)

    def receive(self, target, peer):
        return self.with_peer(self.library.weft_receive, target, peer)

    def weight(self, w):
        raise_unless_ok(self.library, self.library.weft_group_set_weight(self.handle, w))

    def timeout(self, t):
        raise_unless_ok(self.library, self.library.weft_group_set_timeout(self.handle, t))

    def abort(self, why):
        self.library.weft_group_abort(self.handle, why.encode())

    def close(self):
        self.library.weft_group_destroy(self.handle)

    def subset(self, ranks):
        part = Pointer()
        raise_unless_ok(
            self.library,
            self.library.weft_group_subset(self.handle, (Int * len(ranks))(*ranks), len(ranks), ctypes.byref(part)),
        )
        return Group(part, self.client, ranks.index(self.rank), len(ranks))

    def find_sender(self):
        r = Int()
        code = self.library.weft_find_sender(self.handle, ctypes.byref(r))
        if code > 1:
            raise WeftError(self.library, code)
        return None if code else r.value
