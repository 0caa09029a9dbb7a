"""Promised: a process whose send has failed unseen exits with 1, and one that has seen the failure does not.

A forked child ends with `sys.exit(0)`, and a script asks a request again after `close()` has raised its failure.
In the controls the child returns, and the script does not ask."""
import subprocess
import sys
import uuid

from scenario import require
from starving import link_episodes as tools

PRELUDE = """
import contextlib, multiprocessing, sys, time, weft
socket, source, name = sys.argv[1:]
def fail():
    global client, request
    client = weft.connect(socket)
    request = client.send_file(name, 1, source, name, timeout=0.3)
    time.sleep(1.5)
def in_child(function):
    child = multiprocessing.get_context("fork").Process(target=function)
    child.start()
    child.join()
    sys.exit(child.exitcode)
def close():
    with contextlib.suppress(weft.Error):
        client.close()
"""

with tools.Fabric(sys.argv[1], 2, 2, 1) as fabric:
    fabric.fault("kill", "host1")
    source, _ = fabric.source("source", 1)

    def status_of(code: str) -> int:
        command = [sys.executable, "-c", PRELUDE + code, fabric.sock(0), source, uuid.uuid4().hex]
        return subprocess.run(command, env=fabric.python_environment(0), timeout=60).returncode

    require((status_of("in_child(fail)"), status_of("fail(); close()")) == (1, 0), "the control failed")
    statuses = status_of("in_child(lambda: (fail(), sys.exit(0)))"), status_of("fail(); close(); request.done()")
    print(statuses)
sys.exit(statuses != (1, 0))
