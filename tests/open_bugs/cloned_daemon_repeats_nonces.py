"""Two copies of a running daemon's authenticator, as from one snapshot, tag different packets under one nonce.

Whoever sees such a pair can then forge a tag with no key, by XOR alone. fork() stands in for the hypervisor.
In the control the second copy draws a session of its own, as a restart does.
"""
import subprocess, sys, tempfile
from pathlib import Path

PROGRAM = """
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
#include "core/wire/authenticator.h"
using namespace weft;
int main(int count, char**) {
  const KeyRing keys{.accepted = {FabricKey()}};
  const NodeId from = NodeId::host(0), to = NodeId::host(1);
  const std::array<std::byte, 48> header{}, bodies[] = {{std::byte{1}}, {std::byte{2}}};
  auto* copys = static_cast<Tag*>(mmap(nullptr, sizeof(Tag), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  Authenticator sender(keys, from, 1), restarted(keys, from, 2), receiver(keys, to, 3);
  if (fork() == 0) {
    Authenticator& copy = count > 1 ? sender : restarted;
    *copys = copy.tag(copy.next_parameters(to), to, header, bodies[1]);
    _exit(0);
  }
  wait(nullptr);
  const Tag first = sender.tag(sender.next_parameters(to), to, header, bodies[0]);
  const TagParameters next = sender.next_parameters(to);
  Tag forged = sender.tag(next, to, header, bodies[0]);
  for (size_t at = 0; at < forged.size(); ++at) forged[at] ^= first[at] ^ (*copys)[at];
  return receiver.verify(forged, next, from, header, bodies[1]) == Authenticator::Finding::kNew;
}
"""

checkout = Path(sys.argv[1])
with tempfile.TemporaryDirectory() as folder:
    libraries = [checkout / f"build/src/core/{layer}/libweft_{layer}.a" for layer in ("wire", "topology", "base")]
    subprocess.run(["c++", "-std=c++20", "-w", f"-I{checkout}/src", "-xc++", "-", "-xnone", *libraries, "-lcrypto", "-lfmt", "-lxxhash",
                    "-o", f"{folder}/clone"], input=PROGRAM, text=True, check=True)
    assert subprocess.run([f"{folder}/clone"]).returncode == 0
    sys.exit(subprocess.run([f"{folder}/clone", "cloned"]).returncode)
