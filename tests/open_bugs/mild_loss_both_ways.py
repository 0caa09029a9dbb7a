"""docs/promises.md 2: "Loss under about 0.6% is borne. It is named if it is frequent enough for probes to meet it." Known. A cable that loses
0.5% each way is neither named nor failed. Its own loop loses 1%, so CableMonitor::is_gray (is_mild: at most 0.8%, and not troubled) refuses
it, while each direction's detours lose 0.5%, so has_failed (which needs them above 0.8%) refuses it too. The control loses 0.3% each way.
Exit 1 if it goes unreported on more than one seed of four.
mild_loss_both_ways.py CHECKOUT"""
import json, os, subprocess, sys, tempfile
def unreported(share):
    silent = []
    with tempfile.TemporaryDirectory() as folder:
        open(folder + "/s.toml", "w").write('[fabric]\nleaves = 4\nspines = 4\nhosts_per_leaf = 4\nlink_rate = "400Gbps"\n[[job]]\nkind = "alltoall"\nsize = "16MiB"\nsteps = 40\n'
                                            f'[[fault]]\nkind = "loss"\nlink = "leaf1-spine2"\nshare = {share}\nat = "500us"\n')
        for seed in range(1, 5):
            if subprocess.run([os.path.join(sys.argv[1], "build/weft"), "sim", folder + "/s.toml", "--seed", str(seed), "--json", folder + "/r.json"], capture_output=True).returncode: sys.exit(2)
            result = json.load(open(folder + "/r.json"))
            if not result["blamed"] and not result["named"]: silent.append(seed)
    print(f"{share:.1%} each way: unreported on seeds {silent}", flush=True); return len(silent)
if unreported(0.003) > 1: sys.exit(2)
sys.exit(1 if unreported(0.005) > 1 else 0)
