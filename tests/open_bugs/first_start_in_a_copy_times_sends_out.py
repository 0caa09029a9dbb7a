"""Promised: a slow disk costs only time.

host1 has received two checkpoints of one size under one name. It is stopped, its state is moved by `cp -a`, and it starts on a disk that
needs 8 s to read one, at 30 ms for each call. Small files then go to it and from it, with a timeout of 3 s. In the control the state is
not copied, and a third checkpoint, which must be read in the same way, is sent with that timeout too."""
import os
import shutil
import subprocess

from operatorlib import Site, verdict
from sitelib import preload

SLOW_READS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
ssize_t pread(int fd, void* to, size_t count, off_t at) {
  if (count >= 65536) usleep(30000);
  return ((typeof(&pread))dlsym(RTLD_NEXT, "pread"))(fd, to, count, at);
}
"""


def trial(checkout: str, is_copied: bool) -> bool:
    with Site(checkout) as s:
        s.init()
        s.bring_up([f"host{n}" for n in range(4)])
        state = s.state("host1")
        for step in "step1", "step2":
            assert s.send("host0", "host1", "latest", os.urandom(32 << 20), step).returncode == 0
        s.stop("host1")
        if is_copied:
            subprocess.run(["cp", "-a", shutil.move(state, s.root + "/old-disk"), state], check=True)
        s.spawn("host1", ["env", "LD_PRELOAD=" + preload(s.root, SLOW_READS), s.build + "/weftd", "host1", "--fabric", s.dir("host1")])
        sends = [s.send("host0", "host1", "in", b"x", None, "--timeout", "3s"), s.send("host1", "host0", "out", b"x", None, "--timeout", "3s")]
        if not is_copied:
            sends.append(s.send("host0", "host1", "latest", os.urandom(32 << 20), "step3", "--timeout", "3s"))
        for send in sends:
            print(" ", send.returncode, (send.stdout or send.stderr).strip().splitlines()[-1].replace(s.root, ""))
        return any(send.returncode for send in sends)


verdict(trial)
