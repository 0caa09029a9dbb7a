"""A host that loses power forgets what a peer has yet to hear: that its message has arrived, or why a rank has aborted.

The power cut is a kill that also takes the files beside the socket. The control keeps them."""
import os, pathlib, sys, threading
import numpy as np
import accessorlib, wlib


def outcomes(loses_power: bool) -> list[str]:
    with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
        clients = [fabric.client(host) for host in range(2)]
        (sender, receiver), (waiter, quitter) = [[client.join(key, rank, [0, 1], 8) for rank, client in enumerate(clients)]
                                                 for key in (os.urandom(16), os.urandom(16))]
        has_arrived, may_go_on = threading.Event(), threading.Event()
        receive = accessorlib.receive(receiver, np.zeros(4, np.int32), 0, lambda: has_arrived.set() or may_go_on.wait(60))
        requests = [sender.send(np.ones(4, np.int32), 1), waiter.barrier()]
        assert has_arrived.wait(60)
        fabric.fault("kill", "host0")
        may_go_on.set()
        wlib.L.weft_group_abort(quitter.h, b"for a reason")
        assert receive.wait() == "OK"
        clients[1].close()
        fabric.fault("kill", "host1")
        for name in ("memberships", "presence", "aborts/*") if loses_power else ():
            for path in pathlib.Path(fabric.sock(1)).parent.glob(name):
                path.unlink()
        fabric.fault("heal")
        print(results := wlib.wait_all(requests))
        return results


sys.exit(2 if outcomes(False) != ["OK", "ABORTED"] else int(outcomes(True) != ["OK", "ABORTED"]))
