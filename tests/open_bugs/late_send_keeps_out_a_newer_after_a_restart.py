"""An abandoned, late send of an old checkpoint takes the name, and aborts the newer one on its way.

A job on host0, which is cut off, sends step 1 and ends. Long after that send's timeout the job, now on
host1, sends step 2 to the same name and waits. Part way, the receiver restarts, and hears from host0
before it hears from host1. Step 1 is saved, step 2 ends with WEFT_ABORTED, and the name keeps step 1.
(Host1 is unplugged for a moment only to fix the order in which the two are heard.)

Promise (P45, P285, weft.h): the later send wins; one that stands still for its timeout before the
receiver has answered "fails rather than replace a file that may be newer". Step 2 was both called
later and is the only one that is not late. P10, P48: it resumes after the receiver's restart.

Cause: TurnIssuer::senders_ (src/core/files/turn_issuer.cc) is only in memory, so a restarted receiver
calls the name uncontested. The late turn is of the present incarnation, so allows() (turns.cc) finds
step 2 "surely earlier" than its note.

A mend: note that a turn was late, and let such a note keep out no turn that was not.

The control leaves out the receiver's restart.
"""
import time
import fileslib
from fileslib import Fabric, head, until

OLD_JOB = """
import sys, weft
with weft.connect(sys.argv[1]) as client:
    client.send_file("step1", 2, sys.argv[2], "checkpoint", timeout=2)
"""
SIZE = 30 << 20


def episode(restart):
    weft = fileslib.package()
    with Fabric() as fabric:
        old = fabric.source("old", b"step 1")
        new = fabric.source("new", b"step 2", SIZE)
        fabric.must("fault", "down", "host0-leaf0")
        job = fabric.script(OLD_JOB, fabric.socket(0), old)
        assert job.wait(20) == 0, job.stderr.read()
        time.sleep(5)
        with fabric.connect(1) as client:
            request = client.send_file("step2", 2, new, "checkpoint", timeout=40)
            assert until(lambda: client.ask_file("step2", 2).bytes_saved > 0, 30)
            fabric.must("fault", "down", "host1-leaf0")
            assert head(fabric.received(2, "checkpoint")) is None
            if restart:
                fabric.must("fault", "kill", "host2")
                fabric.must("fault", "heal", "host2")
            fabric.must("fault", "heal", "host0-leaf0")
            assert until(lambda: head(fabric.received(2, "checkpoint")) or "send_failed" in fabric.log("host0"), 25)
            fabric.must("fault", "heal")
            try:
                outcome = request.wait() or "saved"
            except weft.Error as error:
                outcome = repr(error)
        final = head(fabric.received(2, "checkpoint"), 6)
        print(f"restart={restart}: the name holds {final}; step 2: {outcome}")
        return final != b"step 2"


def test():
    assert not episode(restart=False), "the control lost the newer file"
    return episode(restart=True)


fileslib.main(test)
