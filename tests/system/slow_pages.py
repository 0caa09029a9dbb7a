"""Ordinary memory whose pages take long to come, as from swap."""
import ctypes
import fcntl
import mmap
import os
import platform
import struct
import threading
import time

import numpy as np
import pytest

USERFAULTFD = {"x86_64": 323, "aarch64": 282}
UFFDIO_API, UFFDIO_REGISTER, UFFDIO_ZEROPAGE = 0xC018AA3F, 0xC020AA00, 0xC020AA04
STEP_BYTES = 256 << 10


class SlowPages:
    """From the first touch, the pages of `array` come in their order, and take `seconds` in all."""

    def __init__(self, count: int, seconds: float) -> None:
        self.faults = ctypes.CDLL(None).syscall(USERFAULTFD[platform.machine()], os.O_CLOEXEC)
        if self.faults < 0:
            pytest.skip("userfaultfd is forbidden")
        self.array = np.frombuffer(mmap.mmap(-1, 4 * count, flags=mmap.MAP_PRIVATE), np.int32)
        self.is_touched = threading.Event()
        fcntl.ioctl(self.faults, UFFDIO_API, struct.pack("3Q", 0xAA, 0, 0))
        fcntl.ioctl(self.faults, UFFDIO_REGISTER, struct.pack("4Q", self.array.ctypes.data, self.array.nbytes, 1, 0))
        threading.Thread(target=self.supply, args=(seconds,), daemon=True).start()

    def supply(self, seconds: float) -> None:
        os.read(self.faults, 32)
        self.is_touched.set()
        for offset in range(0, self.array.nbytes, STEP_BYTES):
            time.sleep(seconds * STEP_BYTES / self.array.nbytes)
            fcntl.ioctl(self.faults, UFFDIO_ZEROPAGE, struct.pack("4Q", self.array.ctypes.data + offset, STEP_BYTES, 0, 0))
        os.close(self.faults)
