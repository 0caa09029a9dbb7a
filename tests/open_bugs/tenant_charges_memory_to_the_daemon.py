"""A tenant has its memory charged to the daemon, and so escapes its job's limit.

Broken: docs/threat-model.md, a tenant is kept from "more than its share".

The kernel charges a page of shared memory to whoever touches it first. A tenant has the daemon copy between two buffers that it never
touches itself, by an all-reduce of one rank. This takes 512 MB; each of a tenant's clients may take 64 GiB.

Only the daemon then has the pages mapped, which shows that it touched them first. The control is the same copy after the tenant
has filled both buffers. Needs root, to act as another user.
"""
import os, re, sys
import numpy as np
import wlib

MALLORY, SIZE = 2002, 256 * 10**6


def shared_bytes(pid):
    return 1024 * int(re.search(r"RssShmem:\s+(\d+)", open(f"/proc/{pid}/status").read())[1])


def escapes(fabric, host, touches):
    os.seteuid(MALLORY)
    try:
        client = fabric.client(host)
    finally:
        os.seteuid(0)
    processes = fabric.pid(f"host{host}"), "self"
    before = [shared_bytes(pid) for pid in processes]
    buffers = [client.alloc(SIZE, np.uint8) for _ in range(2)]
    for buffer in buffers if touches else []:
        buffer[:] = 1
    status = client.join(os.urandom(16), 0, [host], 30).allreduce(*buffers).wait()
    daemon, tenant = (shared_bytes(pid) - earlier for pid, earlier in zip(processes, before))
    print(f"touched first: {touches}; {status}; the daemon has {daemon / 1e6:.0f} MB more, the tenant {tenant / 1e6:.0f} MB")
    client.close()
    if touches and status != "OK":
        sys.exit(2)
    return daemon - tenant > 1.5 * SIZE


if os.geteuid() != 0:
    sys.exit(2)
wlib.load(sys.argv[1])
with wlib.Fabric(sys.argv[1], 2, 2, 1, extra=["--shared"]) as fabric:
    os.chmod(fabric.root, 0o755)
    if escapes(fabric, 0, touches=True):
        sys.exit(2)
    sys.exit(int(escapes(fabric, 1, touches=False)))
