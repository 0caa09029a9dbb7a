"""Seeds of `weft soak --combined` and `--planes` with several planes, many faults and, in most, timeouts of under 200 round trips.

Each ends in a needless timeout or names the wrong culprit. Exit 1 if any still does.
"""
import subprocess
import sys

statuses = [subprocess.run([sys.argv[1] + "/build/weft", "soak", mode, "--first", str(seed), "--seeds", "1"]).returncode
            for mode, seeds in (("--combined", (1116, 2089, 2227, 2656)), ("--planes", (1073, 1142))) for seed in seeds]
sys.exit(max(statuses))
