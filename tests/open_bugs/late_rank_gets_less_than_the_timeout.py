"""A barrier times out although its last rank is late by less than the timeout.

Broken: "An operation fails after `timeout_seconds` without progress, be it for a rank that does not arrive" (weft.h).

A host gives up on its own ranks after 90% of the timeout, and on another host after 97%. The control is late by 80%.
"""
import os, sys, time
import wlib

TIMEOUT = 10


def outcome(fabric, hosts, share):
    key = os.urandom(16)
    ranks = [fabric.client(host).join(key, rank, hosts, TIMEOUT) for rank, host in enumerate(hosts)]
    if wlib.wait_all([rank.barrier() for rank in ranks]) != ["OK", "OK"]:
        sys.exit(2)
    began = time.monotonic()
    first = ranks[0].barrier()
    result = first.wait(share * TIMEOUT)
    waited = time.monotonic() - began
    if result == "PENDING":
        second = ranks[1].barrier()
        result = first.wait()
    print(f"hosts {hosts}, late by {share:.1%}: {result} after {waited:.2f} s of {TIMEOUT}")
    return result == "OK" or waited >= TIMEOUT


wlib.load(sys.argv[1])
with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
    if not outcome(fabric, [0, 0], 0.8):
        sys.exit(2)
    sys.exit(int(not all([outcome(fabric, [0, 0], 0.95), outcome(fabric, [0, 1], 0.995)])))
