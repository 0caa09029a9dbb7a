"""One call to the receiver's disk takes longer than the send's timeout, and then succeeds. The send has failed by then.

Promise: a slow disk costs only time. In the control the call is shorter than the timeout.
"""
import fileslib

SLOW = """
#include <stdlib.h>
int renameat(int from_folder, const char* from, int to_folder, const char* to) {
  sleep(atoi(to));
  return REAL(renameat)(from_folder, from, to_folder, to);
}
"""


def test() -> bool:
    fileslib.preload(SLOW)
    with fileslib.Fabric() as fabric:
        words = "send", fabric.source("source", b"step 9"), "--from", "host0", "--to", "host2", "--timeout", "3s"
        fabric.must(*words, "--as", "1s")
        return fabric.cli(*words, "--as", "5s").returncode != 0


fileslib.main(test)
