"""An application that cannot write to the state directory sends a file beside a frozen daemon, and its host goes down. Nothing tells of the send.

Promise (P90): no failure goes unreported. In the control it can write there.
"""
import shutil

import fileslib

JOB = """
import os, sys, weft
client = weft.connect(sys.argv[1])
print()
input()
client.send_file("step9", 2, sys.argv[2], "step9")
os._exit(0)
"""


def vanishes(can_write: bool) -> bool:
    with fileslib.Fabric() as fabric:
        source = fabric.source("source", b"step 9")
        job = fabric.script(JOB, fabric.socket(0), source)
        job.stdout.readline()
        fabric.must("fault", "pause", "host0")
        if not can_write:
            shutil.rmtree(fabric.state(0) + "/intents")
        job.communicate("\n")
        fabric.must("fault", "kill", "host0")
        shutil.rmtree(fabric.dir + "/host0/aborts")  # It is never synced.
        fabric.must("fault", "heal")
        with fabric.connect(0) as client:
            client.send_file("later", 2, source, "later").wait()
        return 'name="step9"' not in fabric.log("host0")


def test() -> bool:
    assert not vanishes(can_write=True), "the control failed"
    return vanishes(can_write=False)


fileslib.main(test)
