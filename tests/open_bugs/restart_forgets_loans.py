"""Where userfaultfd is forbidden, each restart of a daemon lets a tenant have one more share of memory charged to it.

Broken: docs/threat-model.md, a tenant is kept from "more than its share".

A seccomp filter forbids the call, as Docker's does by default. A tenant cannot cause the restarts. The control has none.
"""
import os, resource, sys
from tenantlib import is_replaced, protocol, raw_client, shared_fabric
import seccomp

SHARE = 64 << 20


def shares_taken(restarts: bool) -> float:
    files = []
    with shared_fabric() as fabric:
        for _ in range(4):
            daemon = fabric.pid("host0")
            resource.prlimit(daemon, resource.RLIMIT_RSS, (4 * SHARE, 4 * SHARE))
            client = raw_client(fabric)
            files.append(client.file)
            if not client.refusal:
                client.request(protocol.join(os.urandom(16), 0, [0]), 0)
                client.request(protocol.submit(SHARE // 16, extents=(SHARE, SHARE // 4, 2 * SHARE, SHARE // 4, protocol.WORKSPACE, 4 << 20)), 1)
            if restarts:
                fabric.fault("kill", "host0", "--for", "20ms")
                assert is_replaced(fabric, daemon)
    shares = sum(os.fstat(file.fileno()).st_blocks for file in files) * 512 / SHARE
    print(f"the daemons have filled {shares:.1f} shares")
    return shares


seccomp.forbid("userfaultfd")
assert shares_taken(restarts=False) <= 1
sys.exit(int(shares_taken(restarts=True) > 1))
