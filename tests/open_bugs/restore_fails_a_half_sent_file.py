"""A receiver's files are restored from a copy while a newer one is on its way. The newer one is refused.

The restored file has another inode and, as from tar, only the seconds of its time, so the receiver cannot tell it from a later one. In the control nothing is restored.
"""
import glob
import os
import shutil

import fileslib


def is_refused(restores: bool) -> bool:
    with fileslib.Fabric() as fabric, fabric.connect(0) as client:
        client.send_file("1", 2, fabric.source("old", b"step 1"), "latest").wait()
        newer = client.send_file("2", 2, fabric.source("new", b"step 2", 20 << 20), "latest", timeout=60)
        assert fileslib.until(lambda: glob.glob(fabric.state(2) + "/transfers/partial/*"), 20)
        fabric.must("fault", "kill", "host2")
        if restores:
            copy = shutil.copy2(fabric.received(2, "latest"), fabric.root + "/copy")
            os.utime(copy, (int(os.path.getmtime(copy)),) * 2)
            os.rename(copy, fabric.received(2, "latest"))
        fabric.must("fault", "heal")
        try:
            newer.wait()
        except fileslib.package().AbortedError:
            return True
        return False


def test() -> bool:
    assert not is_refused(restores=False), "the control failed"
    return is_refused(restores=True)


fileslib.main(test)
