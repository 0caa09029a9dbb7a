"""Times Weft, through `weft run`."""
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from measures import Outcome, busy_cpu_seconds, floor_seconds
from namespaces import Fabric

# Each is an algorithm and a policy.
VARIANTS = {"weft-ring": ("ring", "weft"), "weft-auto": ("auto", "weft"),
            "weft-ecmp": ("ring", "ecmp")}


def table(heading, **values):
    return f"{heading}\n" + "".join(f"{key} = {json.dumps(values[key])}\n" for key in values)


def faults(options, size):
    """Those of the namespaces: a sudden one comes about half-way into the third timed step."""
    spine, step = f"spine{options.down}", 1.05 * floor_seconds(options, size)
    at, until = (f"{round(steps * step * 1e6)}us" for steps in (3.5, 3.6))
    chosen = {
        None: [],
        "loss": [dict(kind="loss", link=f"leaf0>{spine}", share=0.02, at=f"{round(step * 1e6)}us")],
        "blackhole": [dict(kind="blackhole", link=f"leaf0>{spine}", at=at)],
        "spine": [dict(kind="kill", node=spine, at=at)],
        "daemon": [dict(kind="kill", node="host0", at=at, until=until)],
    }[options.fault]
    return chosen + [dict(kind="down", link=f"leaf0-spine{down}") for down in range(options.down)]


def run(fabric, name, options, size, seed, steps):
    """The job's part of the result, and the whole machine's CPU seconds."""
    algorithm, policy = VARIANTS[name]
    scenario = "\n".join([
        table("[fabric]", leaves=options.leaves, spines=options.spines,
              hosts_per_leaf=options.hosts_per_leaf, link_rate=f"{options.mbps}Mbps",
              switches="kernel"),
        table("[[job]]", name="peers", kind="allreduce", algorithm=algorithm, size=f"{size}B",
              placement=options.placement, ranks_per_host=options.ranks_per_host, steps=steps,
              timeout=f"{options.patience}s"),
        *(table("[[fault]]", **fault) for fault in faults(options, size))])
    with tempfile.TemporaryDirectory() as folder:
        path, result = Path(folder, "run-peers.toml"), Path(folder, "result.json")
        path.write_text(scenario)
        cpu_before = busy_cpu_seconds()
        done = subprocess.run([options.weft, "run", path, "--policy", policy, "--seed", str(seed),
                               "--fabric", fabric.directory, "--json", result],
                              capture_output=True, text=True, check=False)
        if not result.exists():
            sys.exit(f"weft run gave no result: {done.stderr}")
        return json.loads(result.read_text())["jobs"][0], busy_cpu_seconds() - cpu_before


def measure(name, options, size, seed, lanes):
    """The outcome, and the hosts in rank order."""
    # Starting and warming up are not counted for the others, so take a run of just that away.
    with Fabric(options, VARIANTS[name][1], lanes) as fabric:
        _, cpu_of_warm_up = run(fabric, name, options, size, seed, 1)
        job, cpu = run(fabric, name, options, size, seed, options.steps + 1)
    good = [step["seconds"] for step in job["steps"][1:] if step["outcome"] == "ok"]
    status = "wrong" if job["wrong"] else "ok" if len(good) == options.steps else "failed"
    return Outcome(status, good, cpu - cpu_of_warm_up if status == "ok" else None), job["ranks"]
