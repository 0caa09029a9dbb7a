"""A message times out although a clean path survives in each direction.

Promise broken: "Any transfer with a surviving path completes".

Four leaves, two spines. Towards leaf1, spine0>leaf1 drops full-size packets (a wrong MTU), and spine1>leaf1 drops everything for
1.5 s and then heals. The other direction of that second cable, leaf1>spine1, crawls at 1%. So leaf0>spine1>leaf1 is clean from
then on, and so is leaf1>spine0>leaf0.

The crawl keeps both labels wrong: probes cannot clear spine1>leaf1, nor convict spine0>leaf1, since their loops and detours cross
it. Data keeps to the one path that is not labelled failed, and which carries none of it. A path check would find the way, but it
is full-size, and data follows it, only if *every* path is labelled failed (PathChecker::send, PathGroup::tier_of).

The control is the same with spine0>leaf1 dropping small packets too, which is a worse fault. The bug shows in about half of all tries, so
there are seven. surviving_path_unused.toml is the same for `weft sim`."""
import os, sys, time
import numpy as np
import wlib as W


def completes(*size_limit):
    with W.Fabric(sys.argv[1], 4, 2, 2, "40Mbps") as f:
        clients, gid = [f.client(0), f.client(2)], os.urandom(16)
        a, b = (c.join(gid, rank, [0, 2], 10) for rank, c in enumerate(clients))
        x, y = np.arange(1, 1 + (2 << 20), dtype=np.int32), np.zeros(2 << 20, np.int32)
        requests = [a.send(x, 1), b.receive(y, 0)]
        time.sleep(.3)
        f.fault("blackhole", "spine1>leaf1", "--for", "1500ms")
        time.sleep(.7)
        f.fault("degrade", "leaf1>spine1", "--share", .01)
        f.fault("blackhole", "spine0>leaf1", *size_limit)
        began, statuses = time.time(), W.wait_all(requests, 30)
        print(f"spine0>leaf1 drops {'full-size packets' if size_limit else 'everything'}: {statuses} after {time.time() - began:.0f} s {requests[0].msg}")
        if statuses != ["OK", "OK"]: print(f.cli("trace", "host0", "host2").stdout)
        return statuses == ["OK", "OK"] and np.array_equal(x, y)


try:
    W.load(sys.argv[1])
    assert completes(), "the control failed"
    verdict = 0 if all(completes("--over", "1500B") for _ in range(7)) else 1
except Exception as error:
    print("set-up failed:", repr(error)); verdict = 2
sys.stdout.flush(); os._exit(verdict)
