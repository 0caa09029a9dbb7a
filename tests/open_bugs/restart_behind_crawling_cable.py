"""Promised: "Any transfer with a surviving path completes"; "A host that restarts resumes its transfers". Admitted in
docs/slow-cables.md and journal/black-box-audit.md, and not mended.

leaf1>host2 runs at 5% of 20 Mb/s. The sender's daemon is killed for 200 ms in the middle of 400 KB. The leaf still holds a window of the
old streams' packets from each lane, which count as no progress, and the new streams wait behind them until the timeout of 2 s runs out.
The error names no cable. Control: the same slow cable with no restart. Exit 1 if a message fails."""
import os, sys, time, numpy as np, wlib as W
W.load(sys.argv[1])
def trial(restart):
    with W.Fabric(sys.argv[1], 2, 4, 2, "20Mbps", ["--lanes", 3]) as f:
        gid = os.urandom(16); gs = [f.client(h).join(gid, r, [0, 2], 2) for r, h in enumerate([0, 2])]
        if W.wait_all([g.barrier() for g in gs]) != ["OK", "OK"]: sys.exit(2)
        f.fault("degrade", "leaf1>host2", "--share", .05); a = np.frombuffer(os.urandom(400_000), np.uint8); b = np.zeros_like(a); t = time.monotonic()
        qs = [gs[0].send(a, 1), gs[1].receive(b, 0)]; time.sleep(.5)
        if restart: f.fault("kill", "host0", "--for", "200ms")
        st = W.wait_all(qs, 25); print(f"restart: {restart}: {st} after {time.monotonic() - t:.1f} s {qs[0].msg}"); return st == ["OK", "OK"] and (a == b).all()
if not trial(False): sys.exit(2)
sys.exit(not all([trial(True) for _ in range(4)]))
