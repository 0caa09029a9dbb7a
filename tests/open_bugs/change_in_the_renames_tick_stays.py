"""A partial file that is changed in the tick of its rename keeps the name, if the daemon dies just after that rename.

Promise (P42): a file never appears before it is checked. The stamps are set as a coarse clock would leave them.
"""
import fileslib

TAMPER = """
#include <signal.h>
#include <sys/stat.h>
int renameat(int from_folder, const char* from, int to_folder, const char* to) {
  static const char kDone[] = "../../tampered";
  if (strcmp(to, "latest") != 0 || faccessat(to_folder, to, F_OK, 0) != 0 || mkdirat(from_folder, kDone, 0700) != 0) {
    return REAL(renameat)(from_folder, from, to_folder, to);
  }
  close(openat(from_folder, from, O_WRONLY | O_TRUNC));
  REAL(renameat)(from_folder, from, to_folder, to);
  struct stat stamped;
  fstatat(from_folder, "../replaced", &stamped, 0);
  utimensat(to_folder, to, (struct timespec[]){stamped.st_ctim, stamped.st_ctim}, 0);
  return raise(SIGKILL);
}
"""


def test() -> bool:
    fileslib.preload(TAMPER)
    with fileslib.Fabric() as fabric:
        words = "--from", "host0", "--to", "host2", "--as"
        fabric.must("send", fabric.source("old", b"step 1"), *words, "latest")
        print(fabric.cli("send", fabric.source("new", b"step 2"), *words, "latest", "--timeout", "2s").stderr)
        fabric.must("fault", "kill", "host2")
        fabric.must("fault", "heal")
        fabric.must("send", fabric.source("other", b"other"), *words, "other")
        return fileslib.head(fabric.received(2, "latest"), 6) not in (b"step 1", b"step 2")


fileslib.main(test)
