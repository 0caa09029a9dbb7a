"""A daemon that restarts forgets the holes that it has filled in a tenant's memory, so each restart gives that tenant a new share of them.

Broken: docs/threat-model.md, a tenant is kept from "more than its share".

The tenant lends pages that it has not allocated, and keeps that memory. It cannot cause the restarts. The control has none.
Needs root, to act as another user.
"""
import os, resource, sys, time
from pathlib import Path
import wlib

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
import local_protocol as protocol

MALLORY, SHARE = 2002, 32 << 20


def taken(restarts):
    memories = []
    with wlib.Fabric(sys.argv[1], 2, 2, 1, extra=["--shared"]) as fabric:
        os.chmod(fabric.root, 0o755)
        for _ in range(4):
            resource.prlimit(fabric.pid("host0"), resource.RLIMIT_RSS, (4 * SHARE, 4 * SHARE))
            memories.append(protocol.make_memory())
            os.seteuid(MALLORY)
            try:
                client = protocol.RawClient(fabric.sock(0), memories[-1])
            finally:
                os.seteuid(0)
            if not client.refusal:
                client.request(protocol.join(os.urandom(16), 0, [0]), 0)
                extents = (SHARE, SHARE, 2 * SHARE, SHARE, protocol.WORKSPACE, 4 << 20)
                client.request(protocol.submit(SHARE // 4, extents=extents), 1)
            if restarts:
                fabric.fault("kill", "host0", "--for", "20ms")
                time.sleep(1.5)
    shares = sum(os.fstat(memory.fileno()).st_blocks * 512 for memory in memories) / SHARE
    print(f"restarts: {restarts}; daemons have filled {shares:.1f} shares")
    return shares


if os.geteuid() != 0 or taken(restarts=False) > 2:
    sys.exit(2)
sys.exit(int(taken(restarts=True) > 2))
