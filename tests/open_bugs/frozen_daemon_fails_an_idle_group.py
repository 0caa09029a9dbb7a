"""An idle group fails if a call of another group on its connection gives a frozen daemon up.

PyTorch's groups beyond the eighth share connections. In the control each group has its own."""
import os, signal, sys, time
import wlib

wlib.load(sys.argv[1])


def survives(fabric: wlib.Fabric, shares: bool) -> bool:
    client = fabric.client(0)
    busy, idle = [each.join(os.urandom(16), 0, [0], 3) for each in (client, client if shares else fabric.client(0))]
    fabric.signal("host0", signal.SIGSTOP)
    time.sleep(0.5)
    given_up = busy.barrier().wait()
    fabric.signal("host0", signal.SIGCONT)
    assert given_up == "UNAVAILABLE"
    try:
        return idle.barrier().wait() == "OK"
    except wlib.Err as error:
        print(error)
        return False


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
    control, shared = [survives(fabric, shares) for shares in (False, True)]
sys.exit(2 if not control else int(not shared))
