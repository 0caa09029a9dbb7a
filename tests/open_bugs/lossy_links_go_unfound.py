"""Promised: a link that drops 2% "poisons every path through it", and hosts must leave it. promises.md: a loss under 1% is named to the
operator, and one of 1% or more is failed. Two admitted misses, simulated at 400 Gb/s on five seeds each, beside their controls.
Exit 1 if any link is neither named nor failed (first case), or not failed (the second), by the end of the run, about 15 ms later."""
import json, subprocess, sys, tempfile
from scenario import WEFT
def found(faults, seed, keys):
    with tempfile.TemporaryDirectory() as tmp:
        open(tmp + "/s.toml", "w").write(f'''seed = {seed}
fabric = {{leaves = 4, spines = 4, hosts_per_leaf = 4, link_rate = "400Gbps"}}
job = [{{kind = "alltoall", size = "64MiB", steps = 10}}]
fault = [{", ".join(faults)}]''')
        if subprocess.run([WEFT, "sim", tmp + "/s.toml", "--threads", "1", "--json", tmp + "/r.json"], capture_output=True).returncode not in (0, 1): sys.exit(2)
        result = json.load(open(tmp + "/r.json")); return any("spine2" in name for key in keys for name in result[key])
def loss(link, share): return f'{{kind = "loss", link = "{link}", share = {share}, at = "500us"}}'
def repeats(share): return [f'{{kind = "duplicate", link = "host{h}>leaf1", share = {share}}}' for h in range(4, 8)]
def count(name, faults, keys): n = sum(found(faults, seed, keys) for seed in range(5)); print(f"{name}: found on {n} of 5 seeds"); return n
controls = [count("control, 0.5% one way", [loss("leaf1>spine2", .005)], ["named", "blamed"]),
            count("control, 2% while the leaf's hosts' cables repeat 10%", [loss("leaf1>spine2", .02), *repeats(.1)], ["blamed"])]
cases = [count("0.5% both ways", [loss("leaf1-spine2", .005)], ["named", "blamed"]),
         count("2% while the leaf's hosts' cables repeat 90%", [loss("leaf1>spine2", .02), *repeats(.9)], ["blamed"])]
sys.exit(2 if min(controls) < 5 else min(cases) < 5)
