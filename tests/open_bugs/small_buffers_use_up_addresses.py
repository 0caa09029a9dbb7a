"""Promised: a program that holds little memory runs under `ulimit -v`.

With a limit of 4 GB, a process allocates and frees 16 MiB in each of 300 steps, and keeps one page from each. The control keeps nothing."""
import subprocess
import sys

from scenario import require
from starving import link_episodes as tools

PROGRAM = """
import ctypes, resource, sys
resource.setrlimit(resource.RLIMIT_AS, (4_000_000 << 10,) * 2)
weft, client, buffer = ctypes.CDLL(sys.argv[1] + "/build/libweft.so"), ctypes.c_void_p(), ctypes.c_void_p()
alloc = lambda size: weft.weft_alloc(client, ctypes.c_size_t(size), ctypes.byref(buffer))
weft.weft_connect(sys.argv[2].encode(), ctypes.byref(client))
for step in range(300):
    if alloc(16 << 20) or weft.weft_free(client, buffer) or (sys.argv[3] == "True" and alloc(4096)):
        sys.exit(f"weft_alloc failed in step {step}")
"""

with tools.Fabric(sys.argv[1], 2, 2, 1) as fabric:

    def fails(keeps: bool) -> bool:
        return subprocess.run([sys.executable, "-c", PROGRAM, sys.argv[1], fabric.sock(0), str(keeps)], timeout=60).returncode != 0

    require(not fails(False), "the control failed")
    sys.exit(fails(True))
