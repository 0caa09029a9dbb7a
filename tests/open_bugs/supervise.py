"""supervise.py SECONDS SCRIPT CHECKOUT: runs a script so that its exit status can be believed, and nothing of it is left.

Python exits with 1 on an uncaught exception, which is also how a script says that its bug is there. So the script runs in a
child in which an exception exits with CRASHED. Fabrics detach themselves from whoever starts them, so this process adopts
every orphan, and ends them all when the script has ended or its time is up.
"""
import ctypes
import os
import runpy
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

MENDED, SHOWN, NOT_SET_UP, CRASHED, OUT_OF_TIME, CONTROL_FAILED = range(6)
PR_SET_CHILD_SUBREAPER, CLONE_NEWNS = 36, 0x20000
LIBC = ctypes.CDLL(None)


def run_script(script, checkout):
    sys.argv = [script, checkout]
    try:
        runpy.run_path(script, run_name="__main__")
        return MENDED
    except SystemExit as end:
        if isinstance(end.code, int) or end.code is None:
            return int(end.code or MENDED)
        print(end.code)
    except (AssertionError, subprocess.TimeoutExpired):  # What the script asked of Weft has failed, or taken too long.
        traceback.print_exc()
        return CONTROL_FAILED
    except BaseException:
        traceback.print_exc()
    return CRASHED


def children():
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            if int(stat.read_text().rpartition(")")[2].split()[1]) == os.getpid():
                yield int(stat.parent.name)


def end_descendants():
    """Each one's children become ours when it dies."""
    give_up = time.monotonic() + 15
    while (pids := list(children())) and time.monotonic() < give_up:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, os.WNOHANG)
        time.sleep(0.01)


def wait_for(child, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        pid, status = os.waitpid(-1, os.WNOHANG)  # Orphans too: scripts look whether a process is gone.
        if pid == child:
            code = os.waitstatus_to_exitcode(status)
            return code if code in (MENDED, SHOWN, NOT_SET_UP, CONTROL_FAILED) else CRASHED
        if pid == 0:
            time.sleep(0.02)
    return OUT_OF_TIME


def keep_mounts_private():
    """What the script mounts then goes when it ends. Only root may do either."""
    if LIBC.unshare(CLONE_NEWNS) == 0:
        subprocess.run(["mount", "--make-rprivate", "/"], capture_output=True)


def main(seconds, script, checkout):
    LIBC.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    folder = tempfile.mkdtemp(prefix="bug")
    os.chmod(folder, 0o1777)  # Some scripts act as other users.
    if (child := os.fork()) == 0:
        keep_mounts_private()
        os.environ["TMPDIR"] = tempfile.tempdir = folder
        status = run_script(script, checkout)
        sys.stdout.flush()
        os._exit(status)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(OUT_OF_TIME))
    try:
        return wait_for(child, float(seconds))
    finally:
        end_descendants()
        shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    try:
        sys.exit(main(*sys.argv[1:]))
    except Exception:
        traceback.print_exc()
        sys.exit(CRASHED)
