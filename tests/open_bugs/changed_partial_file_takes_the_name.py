"""A partial file that is written to between its last check and its rename has the name while the daemon is stopped just after that.

Promise (P42): a file never appears before it is checked.
"""
import fileslib

TAMPER = """
int renameat(int from_folder, const char* from, int to_folder, const char* to) {
  const int replaces = strcmp(to, "latest") == 0 && faccessat(to_folder, to, F_OK, 0) == 0;
  if (replaces) close(openat(from_folder, from, O_WRONLY | O_TRUNC));
  const int result = REAL(renameat)(from_folder, from, to_folder, to);
  if (replaces) sleep(6);
  return result;
}
"""


def test() -> bool:
    fileslib.preload(TAMPER)
    with fileslib.Fabric() as fabric:
        words = "--from", "host0", "--to", "host2", "--as", "latest"
        fabric.must("send", fabric.source("old", b"step 1"), *words)
        print(fabric.cli("send", fabric.source("new", b"step 2"), *words, "--timeout", "3s").stderr)
        return fileslib.head(fabric.received(2, "latest"), 6) not in (b"step 1", b"step 2")


fileslib.main(test)
