"""Promised: a delivered file is still called saved after it has been moved away.

host1 gets two files, and one is consumed. Its daemon is killed, and its state directory is moved by `cp -a`. In the control the daemon
is stopped."""
import os
import shutil
import subprocess
import time

from operatorlib import Site, verdict


def trial(checkout: str, is_killed: bool) -> bool:
    with Site(checkout) as s:
        s.init()
        s.bring_up([f"host{n}" for n in range(4)])
        state = s.state("host1")
        for name in "early", "late":
            assert s.send("host0", "host1", name, b"x").returncode == 0
        time.sleep(1.2)
        os.unlink(state + "/received/early")
        s.stop("host1", gently=not is_killed)
        subprocess.run(["cp", "-a", shutil.move(state, s.root + "/old-disk"), state], check=True)
        time.sleep(0.1)
        s.start("host1")
        time.sleep(1)
        s.wait_in_sync(4)
        return s.show("send", s.root + "/source-early", "--from", "host0", "--to", "host1", "--as", "early", "--id", "early", on="host0").returncode != 0


verdict(trial)
