"""Promised: a delivered file is still called saved after it has been moved away.

host1 gets a file, and its daemon is stopped. The file is consumed, and the state directory is moved by `cp -a state/* new/`. The control
copies the directory itself."""
import glob
import os
import shutil
import subprocess
import time

from operatorlib import Site, verdict


def trial(checkout: str, by_entries: bool) -> bool:
    with Site(checkout) as s:
        s.init()
        s.bring_up([f"host{n}" for n in range(4)])
        state = s.state("host1")
        assert s.send("host0", "host1", "early", b"x").returncode == 0
        s.stop("host1")
        time.sleep(1.2)
        os.unlink(state + "/received/early")
        old = shutil.move(state, s.root + "/old-disk")
        os.mkdir(state, 0o700)
        subprocess.run(["cp", "-a", *(glob.glob(old + "/*") if by_entries else [old + "/."]), state], check=True)
        time.sleep(0.1)
        s.start("host1")
        time.sleep(1)
        s.wait_in_sync(4)
        return s.show("send", s.root + "/source-early", "--from", "host0", "--to", "host1", "--as", "early", "--id", "early", on="host0").returncode != 0


verdict(trial)
