"""A send fails if its application and its daemon end together before the receiver's first answer, although its name is unused.

A mend: resume it as a late send, once the next daemon can tell that its client will not give earlier orders again.
"""
import glob

import fileslib

JOB = """
import sys, weft
client = weft.connect(sys.argv[1])
client.send_file("step9", 2, sys.argv[2], "step9")
print()
input()
"""


def test() -> bool:
    with fileslib.Fabric() as fabric:
        fabric.must("fault", "kill", "host2")
        job = fabric.script(JOB, fabric.socket(0), fabric.source("source", b"step 9"))
        job.stdout.readline()
        assert fileslib.until(lambda: not glob.glob(fabric.state(0) + "/intents/*/*"), 20)
        fabric.must("fault", "kill", "host0")
        job.kill()
        job.wait()
        fabric.must("fault", "heal")
        assert fileslib.until(lambda: fileslib.head(fabric.received(2, "step9")) or "send_failed" in fabric.log("host0"), 30)
        return "restarted before the receiver had answered" in fabric.log("host0")


fileslib.main(test)
