"""Promised: "Any transfer with a surviving path completes."

One spine is cut off and the way by the other runs at 2%. This is the part `crawling_last_path` of the outside check, which begins
with the same sum on sound links. It times out in only some runs. See journal/f16-probes-fill-the-last-path.md."""
import subprocess
import sys
from pathlib import Path

done = subprocess.run([sys.executable, Path(sys.argv[1], "tests/promises/check.py"), "283758", "--only", "crawling_last_path"])
sys.exit(done.returncode)
