"""A FUSE file system whose files never change their stamps, and whose calls can be made to hang.

Run in a mount namespace of its own, with a folder. It mounts itself on `mounted` there, and is steered by files beside that:

    content     What every file holds. Its size must stay the same.
    hung        Names of calls that get no answer until they are no longer listed.
    waiting     Made once a call hangs.
"""
import ctypes
import errno
import os
import select
import struct
import sys
from pathlib import Path

CALLS = {1: "lookup", 3: "getattr", 14: "open", 15: "read", 17: "statfs", 18: "release", 20: "fsync", 25: "flush",
         26: "init"}
UNANSWERED = 2, 36, 42  # Forgetting, and interrupts.
DIRECT_IO, KEEP_CACHE = 1, 2  # So that nobody waits for the lock of a page.


def answer_to(request: bytes) -> bytes:
    _, call, unique, node = struct.unpack_from("IIQQ", request)
    content = Path("content").read_bytes()

    def attributes(node: int) -> bytes:
        return struct.pack("6Q10I", node, len(content), *[0] * 7, 0o40755 if node == 1 else 0o100644, 1, 0, 0, 0, 4096, 0)

    bodies = {"init": struct.pack("4I2HI", 7, 22, 0, 0, 0, 0, 4096), "open": struct.pack("Q2I", 0, DIRECT_IO | KEEP_CACHE, 0),
              "lookup": struct.pack("4Q2I", 2, 0, 0, 0, 0, 0) + attributes(2), "getattr": bytes(16) + attributes(node),
              "statfs": bytes(80), "release": b"", "fsync": b"", "flush": b""}
    if CALLS.get(call) == "read":
        _, offset, size = struct.unpack_from("QQI", request, 40)
        bodies["read"] = content[offset:offset + size]
    body = bodies.get(CALLS.get(call, ""), b"")
    return struct.pack("IiQ", 16 + len(body), 0 if call in CALLS else -errno.ENOSYS, unique) + body


def serve(device: int) -> None:
    requests: list[bytes] = []
    while True:
        if select.select([device], [], [], 0.02)[0]:
            requests.append(os.read(device, 1 << 20))
        hung = Path("hung").read_text().split()
        for request in list(requests):
            call = struct.unpack_from("II", request)[1]
            if CALLS.get(call) in hung:
                Path("waiting").touch()
                continue
            requests.remove(request)
            if call not in UNANSWERED:
                os.write(device, answer_to(request))


def main() -> None:
    os.chdir(sys.argv[1])
    os.mkdir("mounted")
    device = os.open("/dev/fuse", os.O_RDWR)
    if ctypes.CDLL(None).mount(b"test", b"mounted", b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device) == 0:
        print("mounted", flush=True)
        serve(device)


if __name__ == "__main__":
    main()
