"""Without close_range() and unshare(), the library closes a source by a process that shares the application's descriptors. Here that stalls just before its close().

A lock that the application takes by a new descriptor meanwhile is released. And if the application exits meanwhile, its pipes stay open.

A mend: a table for sources that needs neither.
"""
import fcntl
import subprocess
import time

import fileslib

STALL = """
int close_range(unsigned first, unsigned last, int flags) { return -1; }
int unshare(int flags) { return -1; }
int fcntl(int file, int command, ...) {
  va_list rest;
  va_start(rest, command);
  const int result = REAL(fcntl)(file, command, va_arg(rest, void*));
  if (command == F_OFD_GETLK && write(1, "closing\\n", 8) > 0) sleep(4);
  return result;
}
"""
JOB = """
import fcntl, sys, weft
client = weft.connect(sys.argv[1])
client.send_file("rows", 2, sys.argv[2], "rows").wait()
input()
fcntl.lockf(database := open(sys.argv[2], "r+b"), fcntl.LOCK_EX)
print("locked")
input()
"""


def test() -> bool:
    with fileslib.Fabric() as fabric:
        fileslib.preload(STALL)
        source = fabric.source("database", b"rows")

        def lock_during_a_closing() -> subprocess.Popen:
            job = fabric.script(JOB, fabric.socket(0), source)
            assert job.stdout.readline() == "closing\n"
            print(file=job.stdin, flush=True)
            assert job.stdout.readline() == "locked\n"
            return job

        harms = []
        job = lock_during_a_closing()
        try:
            job.communicate("\n", 3)
        except subprocess.TimeoutExpired:
            harms.append("its pipes stayed open")
            job.communicate()
        lock_during_a_closing()
        time.sleep(6)
        try:
            with open(source, "r+b") as rival:
                fcntl.lockf(rival, fcntl.LOCK_EX | fcntl.LOCK_NB)
            harms.append("its lock was released")
        except BlockingIOError:
            pass
        print(harms)
        return bool(harms)


fileslib.main(test)
