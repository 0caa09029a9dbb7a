"""Writes small scenarios, and runs them on real processes."""
import json
import subprocess

from fabrics import PATIENCE

SMALL = {"leaves": 2, "spines": 2, "hosts_per_leaf": 2, "link_rate": "50Mbps"}
# About a quarter of a second a step. Only a hang should time out, even on two busy cores.
TRAIN = {"name": "train", "kind": "allreduce", "algorithm": "ring", "placement": "striped",
         "size": "1MiB", "steps": 4, "timeout": "60s"}
FILES = {"name": "files", "kind": "transfers", "durable": True, "count": 6, "min_size": "500KB",
         "size": "3MB", "timeout": "60s"}


def write_scenario(folder, jobs, faults=(), **fabric):
    tables = [("[fabric]", SMALL | fabric), *(("[[job]]", job) for job in jobs),
              *(("[[fault]]", fault) for fault in faults)]
    path = folder / "scenario.toml"
    path.write_text("".join(
        title + "\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
        for title, keys in tables))
    return path


def run_scenario(program, scenario, *options, status=0, command="run"):
    """Returns the result of `weft run` or `weft sim`, which must exit with `status`."""
    result = scenario.with_suffix(".json")
    done = subprocess.run([program, command, scenario, "--json", result, *options],
                          capture_output=True, text=True, timeout=PATIENCE)
    assert done.returncode == status, done.stdout + done.stderr
    return json.loads(result.read_text())


def outcomes(result, job=0):
    return [step["outcome"] for step in result["jobs"][job]["steps"]]
