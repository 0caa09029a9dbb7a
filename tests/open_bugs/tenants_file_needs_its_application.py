"""A tenant sends a file that only it may read, and ends. After a restart of its daemon, the send fails.

A mend: keep the open source beyond the daemon's life. In the control the daemon may read the file. It needs root.
"""
import ctypes
import glob
import os

import fileslib

TENANT = 61234
PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH = 24, 1, 2
JOB = f"""
import os, sys, weft
weft._library.library()
os.setuid({TENANT})
with weft.connect(sys.argv[1]) as client:
    client.send_file("step9", 2, sys.argv[2], "step9", timeout=3)
"""


def fails(mode: int) -> bool:
    with fileslib.Fabric("--shared") as fabric:
        os.chmod(fabric.root, 0o755)
        os.chown(source := fabric.source("source", b"step 9", 20 << 20), TENANT, TENANT)
        os.chmod(source, mode)
        job = fabric.script(JOB, fabric.socket(0), source)
        assert fileslib.until(lambda: glob.glob(fabric.state(2) + "/transfers/partial/*"), 20), job.communicate()
        assert job.wait(20) == 0
        fabric.must("fault", "kill", "host0")
        fabric.must("fault", "heal")
        saved = f"{fabric.state(2)}/users/{TENANT}/step9"
        assert fileslib.until(lambda: os.path.exists(saved) or "send_failed" in fabric.log("host0"), 30)
        return not os.path.exists(saved)


def test() -> bool:
    for capability in CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH:  # As the service's daemon lacks them.
        assert ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, ctypes.c_ulong(capability)) == 0
    assert not fails(0o644), "the control failed"
    return fails(0o600)


fileslib.main(test)
