"""Promised: a restored receiver never calls a file saved that its backup missed.

A backup of host1 takes received/, misses a file, and takes transfers/. It is restored by `cp -a`, a consumer takes another file,
and the folder is copied on to its final disk before the daemon starts. In the control it is not copied on."""
import os
import shutil
import subprocess
import time

from operatorlib import Site, verdict


def copy(*paths: str) -> None:
    subprocess.run(["cp", "-a", *paths], check=True)
    time.sleep(0.1)


def trial(checkout: str, is_copied_on: bool) -> bool:
    with Site(checkout) as s:
        s.init()
        s.bring_up([f"host{n}" for n in range(4)])
        state, backup = s.state("host1"), s.root + "/backup"
        assert s.send("host0", "host1", "other", b"o").returncode == 0
        os.mkdir(backup, 0o700)
        copy(state + "/received", backup)
        assert s.send("host0", "host1", "late", b"l").returncode == 0
        copy(*(f"{state}/{entry}" for entry in os.listdir(state) if entry != "received"), backup)
        s.stop("host1", gently=False)
        shutil.rmtree(state)
        copy(backup, state)
        os.unlink(state + "/received/other")
        time.sleep(0.1)
        if is_copied_on:
            copy(shutil.move(state, s.root + "/first-disk"), state)
        s.start("host1")
        time.sleep(1)
        s.wait_in_sync(4)
        again = s.show("send", s.root + "/source-late", "--from", "host0", "--to", "host1", "--as", "late", "--id", "late", on="host0")
        return again.returncode == 0 and s.received("host1", "late") is None


verdict(trial)
