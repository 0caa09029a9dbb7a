"""Promised (P110, P30): no restart gives a group two successors, and a rank that comes back with the old group id is refused.

Ranks 0 and 1 go on without rank 2, which is late. Host 0 is paused, and rank 1 is lost with its daemon and that one's
records, as in a reboot that loses the disk. A new process
takes its place under the old id, which weft.h forbids, and goes on with rank 2. In the control rank 2 has met the others."""
import ctypes as C
import glob
import os
import signal
import subprocess
import sys

import corelib

HOSTS = [0, 1, 2]


def shrink(rank: corelib.Rank) -> str:
    return corelib.STATUS[corelib.L.weft_group_shrink(rank.handle, C.c_uint64(0), C.c_double(0), None, C.byref(C.c_void_p()))]


def play_rank_1(checkout: str, socket: str, group_id: str, meets: str) -> None:
    corelib.load(checkout)
    rank = corelib.Client(socket).join(bytes.fromhex(group_id), 1, HOSTS, 2)
    assert meets == "False" or rank.start("barrier").wait() == "OK"
    print(shrink(rank), flush=True)
    sys.stdin.read()


def second_outcome(checkout: str, meets: bool) -> str:
    with corelib.Fabric(checkout) as fabric:
        group_id = fabric.client(0).draw_id()
        first, late = (fabric.client(host).join(group_id, host, HOSTS, 2) for host in (0, 2))

        def start_rank_1(meets: bool) -> subprocess.Popen:
            command = [sys.executable, __file__, checkout, f"{fabric.dir}/host1/socket", group_id.hex(), str(meets)]
            return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

        with start_rank_1(meets) as old:
            assert not meets or set(corelib.wait_all([each.start("barrier") for each in (first, late)])) == {"OK"}
            fabric.run("fault", "blackhole", "host2-leaf1")
            assert shrink(first) == "OK" and old.stdout is not None and old.stdout.readline() == "OK\n"
            fabric.signal("host0", signal.SIGSTOP)
            os.unlink(f"{fabric.dir}/host1/memberships")
            for record in glob.glob(f"{fabric.dir}/host1/state/past-voters.*"):
                os.unlink(record)
            fabric.signal("host1", signal.SIGKILL)
            old.kill()
        fabric.run("fault", "heal")
        with start_rank_1(False) as new:
            outcome = shrink(late)
            new.kill()
        fabric.signal("host0", signal.SIGCONT)
    print(f"rank 2 has met the others: {meets}; its shrink gives {outcome}")
    return outcome


def shows_bug(checkout: str) -> bool:
    assert second_outcome(checkout, True) != "OK"
    return second_outcome(checkout, False) == "OK"


if len(sys.argv) == 5:
    play_rank_1(*sys.argv[1:])
else:
    corelib.main(shows_bug)
