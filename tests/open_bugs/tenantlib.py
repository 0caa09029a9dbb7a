"""For the scripts: a shared fabric of two hosts, and tenants that speak to its daemons without the library."""
import contextlib, os, struct, sys, time
from pathlib import Path
from typing import Callable, Iterable, Iterator
import wlib

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
import local_protocol as protocol

MALLORY = 2002


@contextlib.contextmanager
def shared_fabric(rate: str = "200Mbps") -> Iterator[wlib.Fabric]:
    if os.geteuid() != 0:
        sys.exit(2)  # Only root can act as another user.
    with wlib.Fabric(sys.argv[1], 2, 2, 1, rate, extra=["--shared"]) as fabric:
        os.chmod(fabric.root, 0o755)
        yield fabric


@contextlib.contextmanager
def acting_as(user: int) -> Iterator[None]:
    os.seteuid(user)
    try:
        yield
    finally:
        os.seteuid(0)


def raw_client(fabric: wlib.Fabric, user: int = MALLORY) -> protocol.RawClient:
    memory = protocol.make_memory()
    with acting_as(user):
        return protocol.RawClient(fabric.sock(0), memory)


def comes_true(condition: Callable[[], object], seconds: float = 6) -> bool:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if condition():
                return True
        time.sleep(0.05)
    return False


def is_replaced(fabric: wlib.Fabric, old_daemon: int) -> bool:
    return comes_true(lambda: fabric.pid("host0") not in (None, old_daemon) and raw_client(fabric, 0))


def say_all(client: protocol.RawClient, messages: Iterable[bytes]) -> None:
    """Through the ring, as the library does, which is far quicker than the socket. At most 16 MB of them."""
    ring, packed = client.memory.ring, b"".join(struct.pack("I", len(each)) + each for each in messages)
    written = struct.unpack_from("Q", ring, 8)[0]
    ring[32:32 + len(packed)] = packed
    ring[0:8] = struct.pack("Q", written)
    ring[8:16] = struct.pack("Q", written + len(packed))
    client.socket.send(struct.pack("I", protocol.PING))
    assert comes_true(lambda: ring[8:16] == ring[16:24], 100)
