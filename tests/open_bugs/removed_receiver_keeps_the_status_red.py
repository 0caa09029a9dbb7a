"""Promised: `weft status` exits with 0 once a failed send has been cancelled.

A send fails unseen because its receiver has died, and the operator takes that host out of the cabling. In the control it returns."""
import glob
import subprocess
import sys

from operatorlib import Site, dot, until, verdict

HOSTS = ["ga", "gb", "gc", "gd"]
CARELESS = """
import ctypes, os, sys, time
weft, client, request = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p(), ctypes.c_void_p()
assert not weft.weft_connect(sys.argv[2].encode(), ctypes.byref(client))
assert not weft.weft_send_file(client, b"b", 3, sys.argv[3].encode(), b"b", ctypes.c_double(0.5), ctypes.byref(request))
time.sleep(2)
os._exit(0)
"""


def plan(hosts: list[str]) -> str:
    return dot([(f"leaf{n // 2}", host) for n, host in enumerate(hosts)] + [(f"leaf{leaf}", f"spine{spine}") for leaf in (0, 1) for spine in (0, 1)])


def trial(checkout: str, is_removed: bool) -> bool:
    with Site(checkout) as s:
        s.init(plan=plan(HOSTS))
        s.bring_up(HOSTS)
        s.stop("gd")
        subprocess.run([sys.executable, "-c", CARELESS, s.build + "/libweft.so", *glob.glob(s.dir("ga") + "/*/socket"), s.write("source", b"x")], check=True)
        if is_removed:
            s.update(plan(HOSTS[:3]))
            s.must("cabling", "apply")
        else:
            s.start("gd")
        s.show("send", "--cancel", "--id", "b", "--from", "ga", "--to", "gd", on="ga")
        is_well = until(lambda: s.cli("status").returncode == 0, 8)
        s.show("status")
        return not is_well


verdict(trial)
