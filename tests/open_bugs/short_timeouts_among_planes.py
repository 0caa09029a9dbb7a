"""Seeds of `weft soak --combined` with several planes, many faults and, in most, timeouts of under 200 round trips.

Each ends in a needless timeout or names the wrong culprit. Exit 1 if any still does.
"""
import subprocess
import sys

statuses = [subprocess.run([sys.argv[1] + "/build/weft", "soak", "--combined", "--first", str(seed), "--seeds", "1"]).returncode
            for seed in (2227, 2656)]
sys.exit(max(statuses))
