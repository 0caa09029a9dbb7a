"""What a client and its daemon say (src/client_protocol/protocol.h), for playing either badly."""
import ctypes
import fcntl
import mmap
import os
import socket
import struct
from typing import BinaryIO

from fabrics import PATIENCE, wait_for

FINISH_ALONE = 0
WELCOME, HELLO, REFUSAL, PING, JOIN, PAST_SUCCESSES, SUBMIT, ABORT, LEAVE, FILE, FIND_CALLER = range(
    0x77656674 - 1, 0x77656674 + 10)
VERSION = 8
BROADCAST = 3
SLOTS, NO_SLOT = 34 * 1024, 0xffffffff
INCARNATION, WEIGHT = 0x1234567890, 16
MEMORY_BYTES = 64 << 30
PENDING, SUCCEEDED, TIMED_OUT, CLAIMED = 0, 1, 5, 0x100
AWAITS_PLACE, DETACHED = -99, -95
PEERS, INPUT, OUTPUT, WORKSPACE = (3 << 19, 2 << 20, 3 << 20, 4 << 20)


class _Digest(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]


_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
_xxh3.restype = _Digest


class Memory:
    """The start of a client's shared memory."""

    def __init__(self, descriptor):
        self.bytes = mmap.mmap(descriptor, 8 << 20)
        self.ring = mmap.mmap(descriptor, 16 << 20, offset=self._slot(SLOTS))

    def take_message(self) -> bytes:
        """From the ring, as the daemon does. Empty if there is none."""
        written, read = struct.unpack_from("QQ", self.ring, 8)
        if read == written:
            return b""
        at = 32 + read - struct.unpack_from("Q", self.ring)[0]
        message = self.ring[at + 4:at + 4 + struct.unpack_from("I", self.ring, at)[0]]
        self.ring[16:24] = struct.pack("Q", read + 4 + len(message))
        return message

    @staticmethod
    def _slot(slot):
        return (152 << 10) + 1024 * slot

    def outcome(self, slot):
        state = struct.unpack_from("I", self.bytes, self._slot(slot) + 48)[0]
        return PENDING if state == CLAIMED else state

    def has_started(self, slot):
        """Whether the operation has been handed to the transport: its ranks are identified then."""
        return struct.unpack_from("Q", self.bytes, self._slot(slot) + 8)[0] != 0

    def note_incarnation(self, slot: int) -> None:
        """As a daemon does when it starts the operation."""
        struct.pack_into("Q", self.bytes, self._slot(slot) + 8, INCARNATION)

    def awaits_place(self, slot: int) -> bool:
        return struct.unpack_from("i", self.bytes, self._slot(slot) + 20)[0] == AWAITS_PLACE

    def describe_source(self, slot: int, content: bytes) -> None:
        """As the library does before it orders a send, but for the version."""
        digest = _xxh3(content, ctypes.c_size_t(len(content)))
        struct.pack_into("Q16s", self.bytes, self._slot(slot) + 968, len(content), bytes(digest))

    def detach(self, slot):
        """As the library marks a send of a file that it leaves to a frozen daemon."""
        struct.pack_into("i", self.bytes, self._slot(slot) + 20, DETACHED)

    def message(self, slot):
        return self.bytes[self._slot(slot) + 52:self._slot(slot + 1)].split(b"\0")[0].decode()

    def conclude(self, slot, outcome=SUCCEEDED):
        struct.pack_into("I", self.bytes, self._slot(slot) + 48, outcome)

    def mark_succeeded(self, slot):
        self.conclude(slot, CLAIMED)


def make_memory(size=MEMORY_BYTES, seals=fcntl.F_SEAL_SHRINK):
    descriptor = os.memfd_create("test", os.MFD_ALLOW_SEALING | os.MFD_CLOEXEC)
    os.ftruncate(descriptor, size)
    fcntl.fcntl(descriptor, fcntl.F_ADD_SEALS, seals)
    return os.fdopen(descriptor, "rb")


def fallocate(file: BinaryIO, mode: int, offset: int, size: int) -> None:
    assert ctypes.CDLL(None).fallocate(file.fileno(), mode, ctypes.c_long(offset), ctypes.c_long(size)) == 0


def welcome() -> bytes:
    """From the daemon of a fabric's only host."""
    return struct.pack("IiiiiddQQ", WELCOME, 0, 1, 1, 1, 1e9, 128, 0, 0)


def join(key, rank, hosts, slot=0, member=1):
    return struct.pack(f"IIQ16sq24x{len(hosts)}H", JOIN, slot, member, key, rank, *hosts)


def submit(count, slot=1, member=1, number=0, kind=0, root=0, peer=0, receives=0, extents=None, timeout_ms=100_000):
    """By default an all-reduce of `count` int32."""
    extents = extents or (INPUT, 4 * count, OUTPUT, 4 * count, WORKSPACE, 4 << 20)
    tag, counts, factor = 0, (0, 0), 1.0
    return struct.pack("=IIQQIIBBBBiQii12Qd17xB", SUBMIT, slot, member, number, timeout_ms, receives, kind, 0, 4, 0, tag,
                       count, root, peer, *extents, PEERS, 1 << 19, INCARNATION, WEIGHT, *counts, factor, FINISH_ALONE)


def file_order(receiver, name, slot=1):
    return struct.pack("IIQII", FILE, slot, 1, receiver, 100_000) + name


class RawClient:
    def __init__(self, path, file=None, version=VERSION):
        self.file = file or make_memory()
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.socket.connect(str(path))
        self.socket.settimeout(PATIENCE)
        socket.send_fds(self.socket, [struct.pack("II", HELLO, version)], [self.file.fileno()])
        self.refusal = self.socket.recv(1024)[len(welcome()):].decode()
        self.memory = None if self.refusal else Memory(self.file.fileno())

    def request(self, message, slot, files=()):
        """Returns the outcome."""
        self.memory.conclude(slot, PENDING)
        socket.send_fds(self.socket, [message], [file.fileno() for file in files])
        return wait_for(lambda: self.memory.outcome(slot), "an outcome")

    def is_dropped(self):
        try:
            return self.socket.recv(1) == b""
        except ConnectionResetError:
            return True
