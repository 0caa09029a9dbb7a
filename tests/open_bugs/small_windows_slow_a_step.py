"""Promised: "Under steady load with up to 4 failed links, p99 all-reduce completion stays within 1.3x of the ideal."

Simulated: drawn world 11, in which halving-doubling crosses a leaf that has lost links, on its own seed and two others.
See journal/bugs/t1-contenders-of-a-leaf.md."""
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from scenario import CHECKOUT, result_of, worst_slowdown

TEXT = subprocess.check_output([sys.executable, CHECKOUT / "tools/worlds.py", "--show", "11"], text=True)
with ThreadPoolExecutor() as pool:
    tested = list(pool.map(lambda seed: worst_slowdown(result_of(TEXT, "--seed", seed, "--threads", 1)), (11, 104, 106)))
print(f"slowdowns: {tested}")
sys.exit(max(tested) > 1.3)
