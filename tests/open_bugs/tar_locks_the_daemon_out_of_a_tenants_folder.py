"""Promised: a state directory that is copied whole by `tar` works again.

The fabric runs as its own user, as the service does. A tenant makes a folder inside its own, and receives a file there. The stopped
daemon's state is moved by `tar`, as root. In the control `tar` is given --acls. It needs root."""
import os
import shutil
import subprocess
import sys
import tempfile

from operatorlib import verdict

SERVICE, TENANT = 2900, 2001


def trial(checkout: str, is_plain: bool) -> bool:
    root = tempfile.mkdtemp()
    os.chmod(root, 0o755)
    os.chown(root, SERVICE, SERVICE)
    fabric, state = root + "/fabric", root + "/fabric/host1/state"
    own = f"{state}/users/{TENANT}"

    def run(user: int, *words: str, check: bool = True) -> subprocess.CompletedProcess:
        return subprocess.run(words, user=user, group=user, extra_groups=[], check=check, capture_output=True, text=True, cwd="/",
                              env={"WEFT_FABRIC": fabric, "WEFT_SOCKET": fabric + "/host0/socket", "PATH": os.environ["PATH"]})

    def send(name: str) -> bool:
        done = run(TENANT, weft, "send", root + "/source", "--to", "host1", "--as", name, check=False)
        print(f"  {name}: {done.returncode} {done.stderr.strip().splitlines()[-1] if done.returncode else ''}")
        return done.returncode == 0

    weft = checkout + "/build/weft"
    tar = ["tar"] if is_plain else ["tar", "--acls"]
    with open(root + "/source", "w") as source:
        source.write("x")
    os.chmod(root + "/source", 0o644)
    try:
        run(SERVICE, weft, "up", "--shared", "--leaves", "2", "--spines", "1", "--hosts-per-leaf", "1")
        assert send("first")
        run(TENANT, "mkdir", own + "/job")
        assert send("job/step1")
        run(SERVICE, weft, "down")
        run(0, *tar, "-cf", root + "/backup.tar", "-C", fabric + "/host1", "state")
        shutil.rmtree(state)
        run(0, *tar, "-xf", root + "/backup.tar", "-C", fabric + "/host1")
        run(SERVICE, weft, "up")
        return not send("job/step2")
    finally:
        run(SERVICE, weft, "down", check=False)
        shutil.rmtree(root)


if os.geteuid() != 0:
    sys.exit(2)
verdict(trial)
