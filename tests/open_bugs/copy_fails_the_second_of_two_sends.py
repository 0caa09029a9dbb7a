"""Two sends to one name are called together. The receiver is killed when only the first is saved, and its state is moved by `cp -a`. The second is refused.

In the control nothing is copied.
"""
import glob
import subprocess

import fileslib


def is_refused(copies: bool) -> bool:
    with fileslib.Fabric() as fabric, fabric.connect(0) as client:
        sources = fabric.source("old", b"step 1", 1 << 20), fabric.source("new", b"step 2", 30 << 20)
        first, second = (client.send_file(str(step), 2, source, "latest", timeout=60) for step, source in enumerate(sources))
        first.wait()
        assert fileslib.until(lambda: glob.glob(fabric.state(2) + "/transfers/partial/*"), 20)
        fabric.must("fault", "kill", "host2")
        if copies:
            subprocess.run("mv state old && cp -a old state", shell=True, check=True, cwd=f"{fabric.dir}/host2")
        fabric.must("fault", "heal")
        try:
            second.wait()
        except fileslib.package().AbortedError:
            return True
        return False


def test() -> bool:
    assert not is_refused(copies=False), "the control failed"
    return is_refused(copies=True)


fileslib.main(test)
