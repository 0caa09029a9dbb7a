"""Promised: "Silent loss: a link that drops 2% of packets, or blackholes one direction", and "Any transfer with a surviving path completes."
Every probe and path check travels in the priority class, so a link whose DATA queue is stuck or drops (the usual way for one queue of a real
switch to fail) is found sound each time. It is never named: `weft status` says that no link has failed. Its paths are only suspended, and
a suspended path outranks a drained one, so if the sound spine is drained, data never takes it and the job fails; with a true blackhole in
the same place (the control) it does. Needs root. Exit 1 if the all-reduce fails or `weft status` names nothing.
data_class_blackhole.py CHECKOUT"""
import os, subprocess, sys, time, numpy as np, wlib as W
W.load(sys.argv[1]); os.environ["PATH"] += ":/usr/sbin:/sbin"
def run(data_only):
    with W.Fabric(sys.argv[1], 2, 2, 1, "100Mbps", ["--switches", "kernel"]) as f:
        cs = [f.client(h) for h in (0, 1)]; gid = os.urandom(16); gs = [c.join(gid, r, [0, 1], 10) for r, c in enumerate(cs)]
        bufs = [(c.alloc(500_000, np.float32), c.alloc(500_000, np.float32)) for c in cs]
        def step(): qs = [g.allreduce(*b) for g, b in zip(gs, bufs)]; W.wait_all(qs); return qs[0].msg or qs[1].msg
        if step() or f.cli("drain", "spine1").returncode: sys.exit(2)
        if not data_only: f.fault("blackhole", "leaf0>spine0")
        elif subprocess.run(["nsenter", f"--net={f.dir}/leaf0/netns", *"tc qdisc replace dev spine0 parent 1:3 bfifo limit 1".split()]).returncode: sys.exit(2)
        error = step(); time.sleep(3); is_named = "No link or host is failed" not in f.cli("status").stdout
        print("data class only:" if data_only else "both classes:", error or "OK", "| named by weft status:", is_named, flush=True); return not error and is_named
if not run(False): sys.exit(2)
sys.exit(0 if run(True) else 1)
