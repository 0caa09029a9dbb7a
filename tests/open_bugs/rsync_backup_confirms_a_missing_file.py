"""Promised: a restored receiver never calls a file saved that its backup missed.

A large file is on its way to host1, and a small one arrives. A backup then does as rsync does: it takes names and times at once,
and the records' bytes later, when the large file has been saved. In the control no small file arrives."""
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from operatorlib import Site, verdict


def trial(checkout: str, has_small_file: bool) -> bool:
    with Site(checkout) as s, ThreadPoolExecutor() as pool:
        s.init()
        s.bring_up([f"host{n}" for n in range(4)])
        state, backup = Path(s.state("host1")), Path(s.root, "backup")
        large = pool.submit(s.send, "host0", "host1", "large", bytes(100 << 20))
        while not any((state / "transfers/records").glob("*")) and not large.done():
            time.sleep(0.002)
        s.running["host0"].send_signal(signal.SIGSTOP)
        time.sleep(1.2)
        if has_small_file:
            assert s.send("host2", "host1", "small", b"s").returncode == 0
        subprocess.run(["cp", "-a", state, backup], check=True)
        s.running["host0"].send_signal(signal.SIGCONT)
        assert not (backup / "received/large").exists() and large.result().returncode == 0, large.result()
        for copy in (backup / "transfers").rglob("*"):
            original, listed = state / copy.relative_to(backup), copy.stat()
            if original.is_file():
                shutil.copyfile(original, copy)
                os.utime(copy, ns=(listed.st_atime_ns, listed.st_mtime_ns))
            elif not original.exists():
                copy.unlink()
        s.stop("host1", gently=False)
        shutil.rmtree(state)
        subprocess.run(["cp", "-a", backup, state], check=True)
        s.start("host1")
        time.sleep(1)
        s.wait_in_sync(4)
        again = s.show("send", s.root + "/source-large", "--from", "host0", "--to", "host1", "--as", "large", "--id", "large", on="host0")
        return again.returncode == 0 and s.received("host1", "large") is None


verdict(trial)
