"""Promised: a restored receiver never calls a file saved that its backup missed.

A backup of host1 takes received/, misses a file, and takes transfers/ once that file's record is two days old, and only in the archive.
In the control the record is still new."""
import os
import shutil
import subprocess
import time
from pathlib import Path

from operatorlib import Site, until, verdict


def copy(*paths: str) -> None:
    subprocess.run(["cp", "-a", *paths], check=True)
    time.sleep(0.1)


def trial(checkout: str, takes_a_day: bool) -> bool:
    with Site(checkout) as s:
        s.init()
        s.bring_up([f"host{n}" for n in range(4)])
        state, backup = s.state("host1"), s.root + "/backup"
        assert s.send("host0", "host1", "other", b"o").returncode == 0
        os.mkdir(backup, 0o700)
        copy(state + "/received", backup)
        assert s.send("host0", "host1", "late", b"l").returncode == 0
        if takes_a_day:
            records = Path(state, "transfers/records")
            for has_swept in (lambda: any(records.parent.glob("archive/*")), lambda: not any(records.iterdir())):
                s.restart("host1")  # It looks for old records 10 s after its start.
                s.wait_in_sync(4)
                time.sleep(1)
                for record in records.iterdir():
                    os.utime(record, (0, time.time() - 49 * 3600))
                until(has_swept, 60, "a sweep")
        copy(*(f"{state}/{entry}" for entry in os.listdir(state) if entry != "received"), backup)
        s.stop("host1", gently=False)
        shutil.rmtree(state)
        copy(backup, state)
        s.start("host1")
        time.sleep(1)
        s.wait_in_sync(4)
        again = s.show("send", s.root + "/source-late", "--from", "host0", "--to", "host1", "--as", "late", "--id", "late", on="host0")
        return again.returncode == 0 and s.received("host1", "late") is None


verdict(trial)
