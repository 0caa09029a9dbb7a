"""Promised: a file is delivered once, even after a live backup is restored.

A file is confirmed and consumed before the backup begins. rsync lists everything, and is slow in received/. Meanwhile the record is archived
in a new bucket and removed, so the copy has neither. Days pass by the records' times. In the control the record is only archived.
It needs rsync."""
import glob
import os
import shutil
import signal
import subprocess
import time

from operatorlib import Site, until, verdict


def age_records(s: Site, hours: int) -> None:
    s.stop("host1")
    for record in glob.glob(s.state("host1") + "/transfers/records/*"):
        os.utime(record, (0, time.time() - hours * 3600))
    s.start("host1")


def trial(checkout: str, takes_days: bool) -> bool:
    with Site(checkout) as s:
        s.init(rate="1Gbps")
        s.bring_up([f"host{n}" for n in range(4)])
        state, copy = s.state("host1"), s.root + "/copy"
        assert s.send("host0", "host1", "big", os.urandom(8 << 20)).returncode == 0
        assert s.send("host0", "host1", "order", b"once").returncode == 0
        os.unlink(state + "/received/order")
        time.sleep(1.1)
        assert s.send("host0", "host1", "later", b"later").returncode == 0
        rsync = subprocess.Popen(["rsync", "-aAH", "--no-inc-recursive", "--bwlimit=4m", state + "/", copy], start_new_session=True, stderr=subprocess.DEVNULL)
        try:
            until(lambda: glob.glob(copy + "/received/.big.*"), 10, "rsync")
            os.killpg(rsync.pid, signal.SIGSTOP)
            age_records(s, 25)
            until(lambda: len(glob.glob(state + "/transfers/archive/*")) >= 3, 20, "the archive")
            if takes_days:
                age_records(s, 49)
                until(lambda: not os.listdir(state + "/transfers/records"), 20, "the sweep")
        finally:
            os.killpg(rsync.pid, signal.SIGCONT)
        print("  rsync exits with", rsync.wait(30))
        s.stop("host1")
        shutil.rmtree(state)
        subprocess.run(["cp", "-a", copy, state], check=True)
        s.start("host1")
        s.show("send", "--ask", "--id", "order", "--from", "host0", "--to", "host1", on="host0")
        s.send("host0", "host1", "order", b"once")
        return s.received("host1", "order") is not None


verdict(trial)
