"""Promised: a state directory may be backed up with `rsync -aAH` while its daemon runs.

A tenant keeps replacing eight files on host1, whose second links come and go. rsync then stands still for ever, even once the senders have
stopped. In the control it is given --no-inc-recursive. It needs root."""
import os
import signal
import subprocess
import sys
import time

from fileslib import package
from operatorlib import Site, until, verdict

TENANT, NAMES, COPIES = 2001, 8, 25


def body(number: int) -> bytes:
    return str(number).encode().ljust(20) * 20000


def keep_sending(weft, s: Site, name: str) -> None:
    with weft.connect(s.dir("host0") + "/host0/socket") as client:
        number = 0
        while not os.path.exists(s.root + "/stop"):
            number += 1
            client.send_file(f"{name}-{number}", 1, s.write("sources/" + name, body(number)), name).wait()


def trial(checkout: str, is_plain: bool) -> bool:
    weft = package()
    with Site(checkout) as s:
        s.init("--shared", rate="1Gbps")
        s.bring_up([f"host{n}" for n in range(4)])
        os.mkdir(s.root + "/sources")
        os.chown(s.root + "/sources", TENANT, TENANT)
        for folder in s.root, s.dir("host0"):
            os.chmod(folder, 0o755)
        weft.connect(s.dir("host0") + "/host0/socket").close()  # A tenant could not load the library from here.
        state, senders = s.state("host1"), []
        folder = f"{state}/users/{TENANT}"
        for number in range(NAMES):
            senders.append(os.fork())
            if senders[-1] == 0:
                try:
                    os.setuid(TENANT)
                    keep_sending(weft, s, f"latest{number}")
                finally:
                    os._exit(0)
        until(lambda: os.path.isdir(folder) and len(os.listdir(folder)) == NAMES, 20, "the first files")
        time.sleep(0.5)
        for number in range(COPIES):
            options = [] if is_plain else ["--no-inc-recursive"]
            rsync = subprocess.Popen(["rsync", "-aAH", *options, state + "/", f"{s.root}/copy{number}"], stderr=subprocess.DEVNULL, start_new_session=True)
            if not until(lambda copy=rsync: copy.poll() is not None, 5):
                break
        s.write("stop", "")
        for sender in senders:
            os.waitpid(sender, 0)
        if until(lambda: rsync.poll() is not None, 15):
            print(f"  {number + 1} copies ended")
            return False
        print(f"  copy {number} stands still:", subprocess.run(["ps", "-o", "stat=,time=,wchan=", "-s", str(rsync.pid)], capture_output=True, text=True).stdout.split())
        os.killpg(rsync.pid, signal.SIGKILL)
        rsync.wait()
        return True


if os.geteuid() != 0:
    sys.exit(2)
verdict(trial)
