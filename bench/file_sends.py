#!/usr/bin/env python3
"""How long weft_send_file takes to return, and its files to be saved: bench/file_sends.py build/weft

The sources are closed and cached, in the current folder. The fabric lies in /dev/shm, so that syncs cost nothing.
It needs NumPy. The program may be that of another checkout, whose binding is then used.
"""
import contextlib
import os
import sys
import tempfile
import time
from pathlib import Path

program = Path(sys.argv[1]).resolve()
sys.path.insert(0, str(program.parents[1] / "python"))
sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/system"))
from c_api import Client, Library, wait_all  # noqa: E402
from fabrics import Fabric  # noqa: E402


def measure(client: Client, folder: Path, files: int, size: int) -> None:
    sources = [folder / f"{files}-{number}" for number in range(files)]
    content = os.urandom(4096) * (size // 4096)
    for source in sources:
        source.write_bytes(content)
    os.sync()
    start = time.monotonic()
    requests = [client.send_file(source.name, 1, source, source.name) for source in sources]
    called = time.monotonic()
    wait_all(requests)
    print(f"{files} x {size} bytes: calls {called - start:.4f} s, saved {time.monotonic() - start:.3f} s")


with tempfile.TemporaryDirectory(dir="/dev/shm") as memory, tempfile.TemporaryDirectory(dir=".") as disk:
    fabric, library = Fabric(program, Path(memory, "fabric")), Library(program.with_name("libweft.so"))
    try:
        fabric.up("--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1, "--link-rate", "4Gbps")
        for files, size in (1, 1 << 30), (8, 1 << 27), (500, 4096):
            measure(library.connect(fabric.socket(0)), Path(disk).resolve(), files, size)
    finally:
        library.close()
        with contextlib.redirect_stdout(sys.stderr):  # The nodes' logs.
            fabric.close()
