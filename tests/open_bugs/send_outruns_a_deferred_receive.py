"""A send succeeds although its receive's accessor fails, if an earlier call had the buffer when the bytes came.

In the control no earlier call has it."""
import os, sys
import numpy as np
import accessorlib, wlib


def outcomes(fabric: wlib.Fabric, is_in_use: bool) -> tuple[str, str]:
    key = os.urandom(16)
    sender, receiver = [fabric.client(host).join(key, host, [0, 1], 60) for host in range(2)]
    array, other, theirs, message = np.ones((4, 100), np.int32)
    receiver.allreduce(other, other)
    receiver.allreduce(array if is_in_use else other, other)
    receive = accessorlib.receive(receiver, array, 0, lambda: False)
    if (sent := sender.send(message, 1).wait()) == "OK":
        wlib.wait_all([sender.allreduce(theirs, theirs), sender.allreduce(theirs, theirs)])
    print(both := (sent, receive.wait()))
    return both


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
    control, deferred = [outcomes(fabric, is_in_use) for is_in_use in (False, True)]
sys.exit(2 if control != ("ABORTED", "INVALID") else int(deferred == ("OK", "INVALID")))
