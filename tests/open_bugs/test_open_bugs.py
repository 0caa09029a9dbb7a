"""Runs each script of issues/ as an expected failure. Only one that crashes fails the tier: see README.md."""
import os
import subprocess
import sys
import tempfile
import threading
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

import supervise
from known_issues import read_scripts

HERE = Path(__file__).resolve().parent
SCRIPTS = read_scripts()
SECONDS = 230  # For each script, or on a small machine for all together.
USUAL_CORES = 4


class Cores:
    """Lends each script cores of its own."""

    def __init__(self):
        self.free = sorted(os.sched_getaffinity(0))
        self.count = len(self.free)
        self.changed = threading.Condition()

    def take(self, wanted):
        wanted = min(wanted, self.count)
        with self.changed:
            self.changed.wait_for(lambda: len(self.free) >= wanted)
            taken, self.free = self.free[:wanted], self.free[wanted:]
        return taken

    @contextmanager
    def giving_back(self, taken):
        try:
            yield
        finally:
            with self.changed:
                self.free = sorted(self.free + taken)
                self.changed.notify()


def cores_for(name):
    return SCRIPTS[name].get("cores", USUAL_CORES)


def run(name, checkout, cores, seconds):
    """Returns a status of `supervise`, and the last of what the script printed."""
    if seconds <= 0:
        return supervise.OUT_OF_TIME, "it was not started"
    command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-u", HERE / "supervise.py", str(seconds),
               HERE / f"{name}.py", checkout]
    environment = os.environ | {"PYTHONPATH": str(HERE), "OPENBLAS_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1"}
    with tempfile.TemporaryFile() as output:  # A pipe would be held open by a process that cannot be ended.
        status = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, stdout=output, stderr=output).returncode
        output.seek(0)
        return status, " | ".join(output.read().decode(errors="replace").splitlines()[-3:])[-400:]


@pytest.fixture(scope="session")
def outcomes(request, program):
    """Of all the selected scripts, which run side by side."""
    names = [item.callspec.params["name"] for item in request.session.items if "outcomes" in item.fixturenames]
    cores, deadline = Cores(), time.monotonic() + SECONDS
    is_hurried = request.config.getoption("--hurry")
    # Where there is time for all, the long ones should start first. Elsewhere as many as possible should run.
    names.sort(key=lambda name: SCRIPTS[name]["seconds"], reverse=not is_hurried)

    def run_on(taken, name):
        with cores.giving_back(taken):
            return run(name, program.parents[1], taken, deadline - time.monotonic() if is_hurried else SECONDS)

    with ThreadPoolExecutor(len(names)) as pool:
        return {name: pool.submit(run_on, cores.take(cores_for(name)), name) for name in names}


@pytest.mark.timeout(0)
@pytest.mark.parametrize("name", SCRIPTS, ids=lambda name: f"{SCRIPTS[name]['bug']}-{name}")
def test_the_bug_is_gone(name, outcomes, program, request):
    status, output = outcomes[name].result()
    if status == supervise.CONTROL_FAILED:  # The other scripts may have starved it. They have ended by now.
        warnings.warn(f"the control of {name} failed beside the others: {output}", stacklevel=1)
        status, output = run(name, program.parents[1], sorted(os.sched_getaffinity(0))[:cores_for(name)], SECONDS)
    assert status in (supervise.MENDED, supervise.SHOWN, supervise.NOT_SET_UP, supervise.OUT_OF_TIME), f"{name} crashed: {output}"
    request.applymarker(pytest.mark.xfail(strict=False))
    if status == supervise.SHOWN:
        pytest.xfail(SCRIPTS[name]["what"])
    if status != supervise.MENDED:
        reasons = {supervise.NOT_SET_UP: "could not set itself up", supervise.OUT_OF_TIME: "ran out of time"}
        pytest.skip(f"{name} {reasons[status]}: {output}")
