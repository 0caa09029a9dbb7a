"""Where userfaultfd is forbidden, the daemon fills any number of holes in a tenant's memory, at its own expense.

Broken: docs/threat-model.md, a tenant is kept from "more than its share".

A seccomp filter forbids the call, as Docker's does by default. The control has none. Needs root, to act as another user.
"""
import ctypes, errno, os, platform, resource, struct, sys
from pathlib import Path
import wlib

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
import local_protocol as protocol

MALLORY, SHARE = 2002, 32 << 20
USERFAULTFD = {"x86_64": 323, "aarch64": 282}[platform.machine()]
PR_SET_SECCOMP, MODE_FILTER = 22, 2
LOAD_NUMBER, JUMP_IF_EQUAL, RETURN, FAIL, ALLOW = 0x20, 0x15, 0x06, 0x50000, 0x7fff0000


def forbid_userfaultfd():
    steps = (LOAD_NUMBER, 0, 0, 0), (JUMP_IF_EQUAL, 0, 1, USERFAULTFD), (RETURN, 0, 0, FAIL | errno.EPERM), (RETURN, 0, 0, ALLOW)
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    if ctypes.CDLL(None).prctl(PR_SET_SECCOMP, ctypes.c_ulong(MODE_FILTER), struct.pack("HP", len(steps), ctypes.addressof(program))) != 0:
        sys.exit(2)


def shares_taken():
    memory = protocol.make_memory()
    with wlib.Fabric(sys.argv[1], 2, 2, 1, extra=["--shared"]) as fabric:
        os.chmod(fabric.root, 0o755)
        resource.prlimit(fabric.pid("host0"), resource.RLIMIT_RSS, (4 * SHARE, 4 * SHARE))
        os.seteuid(MALLORY)
        try:
            client = protocol.RawClient(fabric.sock(0), memory)
        finally:
            os.seteuid(0)
        client.request(protocol.join(os.urandom(16), 0, [0]), 0)
        client.request(protocol.submit(SHARE // 2, extents=(SHARE, 2 * SHARE, 3 * SHARE, 2 * SHARE, protocol.WORKSPACE, 4 << 20)), 1)
    shares = os.fstat(memory.fileno()).st_blocks * 512 / SHARE
    print(f"the daemon has filled {shares:.1f} shares")
    return shares


if os.geteuid() != 0 or shares_taken() > 2:
    sys.exit(2)
forbid_userfaultfd()
sys.exit(int(shares_taken() > 2))
