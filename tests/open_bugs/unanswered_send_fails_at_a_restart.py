"""A send that nobody waits for fails if its daemon restarts before the receiver's first answer, although its name is unused.

A mend: resume it as a late send, once the journal can tell that no application was told of a failure.
"""
import fileslib


def test() -> bool:
    with fileslib.Fabric() as fabric:
        fabric.must("fault", "kill", "host2")
        with fabric.connect(0) as client:
            client.send_file("step9", 2, fabric.source("source", b"step 9"), "step9")
        fabric.must("fault", "kill", "host0")
        fabric.must("fault", "heal")
        assert fileslib.until(lambda: fileslib.head(fabric.received(2, "step9")) or "send_failed" in fabric.log("host0"), 30)
        return "restarted before the receiver had answered" in fabric.log("host0")


fileslib.main(test)
