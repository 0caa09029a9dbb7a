"""A script whose send has failed unseen prints that and exits with 0. `weft status` lists the failure, and exits with 0 too."""
import fileslib

JOB = """
import sys, weft
client = weft.connect(sys.argv[1])
send = client.send_file("step9", 0, sys.argv[2], "step9")
while not send.done():
    pass
"""


def test() -> bool:
    with fileslib.Fabric() as fabric:
        job = fabric.script(JOB, fabric.socket(0), fabric.source("source", b"step 9"))
        assert "has failed" in job.communicate()[1]
        assert fileslib.until(lambda: "step9" in fabric.cli("status").stdout, 20)
        return 0 in (job.returncode, fabric.cli("status").returncode)


fileslib.main(test)
