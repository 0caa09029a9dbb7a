"""Runs a program that may not make some system calls, as in a container: seccomp.py CALL,CALL PROGRAM ARGUMENT..."""
import ctypes
import errno
import os
import platform
import struct
import sys

NUMBERS = {"userfaultfd": {"x86_64": 323, "aarch64": 282}[platform.machine()], "pidfd_open": 434}
PR_SET_SECCOMP, MODE_FILTER = 22, 2
LOAD_NUMBER, JUMP_IF_EQUAL, RETURN, FAIL, ALLOW = 0x20, 0x15, 0x06, 0x50000, 0x7fff0000


def forbidding(*calls: str) -> list[str]:
    """What to put before a command. It needs root."""
    return [sys.executable, __file__, ",".join(calls)]


def forbid(call: str) -> None:
    steps = (LOAD_NUMBER, 0, 0, 0), (JUMP_IF_EQUAL, 0, 1, NUMBERS[call]), (RETURN, 0, 0, FAIL | errno.EPERM), (RETURN, 0, 0, ALLOW)
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, ctypes.c_ulong(MODE_FILTER), struct.pack("HP", len(steps), ctypes.addressof(program))) == 0


if __name__ == "__main__":
    for each in sys.argv[1].split(","):
        forbid(each)
    os.execvp(sys.argv[2], sys.argv[2:])
