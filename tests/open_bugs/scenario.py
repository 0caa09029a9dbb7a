"""For the scripts: runs a scenario, and gives its result."""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

CHECKOUT = Path(sys.argv[1]).resolve()
# `./dev open-bugs` names one that takes simulations from the cache, and hands all else to build/weft.
WEFT = os.environ.get("WEFT_SIMULATOR", CHECKOUT / "build/weft")


def result_of(text, *options, mode="sim"):
    with tempfile.TemporaryDirectory() as folder:
        scenario, result = Path(folder, "case.toml"), Path(folder, "result.json")
        scenario.write_text(text)
        done = subprocess.run([WEFT, mode, scenario, "--json", result, *map(str, options)],
                              capture_output=True, text=True)
        require(result.exists(), done.stderr)
        return json.loads(result.read_text())


def errors_of(result):
    return [step["error"] for job in result["jobs"] for step in job["steps"] if step["outcome"] == "failed"]


def worst_slowdown(result):
    return max(job["p99_slowdown"] or float("inf") for job in result["jobs"])


def require(condition, otherwise):
    if not condition:
        print(otherwise)
        sys.exit(2)
