"""After a restart, a new client can take the place of one that is in a group, if their user had all the places.

In the control no new client comes."""
import os, signal, subprocess, sys
import wlib

wlib.load(sys.argv[1])
if len(sys.argv) > 2:
    group = wlib.Client(sys.argv[2], 10).join(os.urandom(16), 0, [0], 5)
    os.kill(os.getpid(), signal.SIGSTOP)
    sys.exit(group.barrier().wait() != "OK")


def fails(newcomers: int) -> bool:
    with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
        slow = subprocess.Popen([sys.executable, __file__, sys.argv[1], fabric.sock(0)])
        os.waitpid(slow.pid, os.WUNTRACED)
        others = [fabric.client(0).join(os.urandom(16), 0, [0], 60) for _ in range(255)]
        fabric.fault("kill", "host0")
        fabric.fault("heal")
        assert set(wlib.wait_all([each.barrier() for each in others])) == {"OK"}
        for _ in range(newcomers):
            wlib.L.weft_connect(fabric.sock(0).encode(), wlib.C.byref(wlib.C.c_void_p()))
        slow.send_signal(signal.SIGCONT)
        return slow.wait() != 0


sys.exit(2 if fails(0) else int(fails(1)))
