"""weft_find_sender never gives a dead host up while its own daemon keeps restarting.

The control has no restarts."""
import ctypes, os, sys, time
import wlib

library = wlib.load(sys.argv[1])
library.weft_group_set_unreachable_timeout.argtypes = [ctypes.c_void_p, ctypes.c_double]


def outcome(restarts: bool) -> str:
    with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=2) as fabric:
        key = os.urandom(16)
        ranks = [fabric.client(host).join(key, host, [0, 1], 600) for host in range(2)]
        assert set(wlib.wait_all([each.barrier() for each in ranks])) == {"OK"}
        library.weft_group_set_unreachable_timeout(ranks[0].h, 3)
        fabric.fault("kill", "host1")
        for look in range(120):
            if restarts and look % 20 == 0:
                fabric.fault("kill", "host0", "--for", "20ms")
            if (status := wlib.NAMES[library.weft_find_sender(ranks[0].h, ctypes.byref(ctypes.c_int()))]) != "PENDING":
                break
            time.sleep(0.1)
        print(status)
        return status


sys.exit(2 if outcome(False) != "TIMED_OUT" else int(outcome(True) == "PENDING"))
