"""Promised: nothing in a send keeps its caller waiting beyond its timeout, even if the source's file system hangs.

A process that can start no thread reads its source itself. Root is exempt from `ulimit -u`, so here the default stack is made too large,
which gives the same error. The control can start threads. Needs root. See journal/w32-the-digest-is-taken-in-the-call.md."""
import ctypes
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import wlib

wlib.load(sys.argv[1])


def send(client: wlib.Client, source: str, has_threads: bool) -> None:
    if not has_threads:
        libc, attributes = ctypes.CDLL(None), ctypes.create_string_buffer(128)
        libc.pthread_attr_init(attributes)
        libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(1 << 60))
        libc.pthread_setattr_default_np(attributes)
    client.send_file(str(has_threads), 1, source, "weights", 1)


def times_out(fabric: wlib.Fabric, source: str, has_threads: bool) -> bool:
    Path(fabric.root, "hung").write_text("read")
    with ThreadPoolExecutor(1) as thread:
        sending = thread.submit(send, fabric.client(0), source, has_threads)
        outcome = str(sending.exception()) if wait([sending], 5).done else "no answer after 5 s"
        Path(fabric.root, "hung").write_text("")
    print(f"{'with' if has_threads else 'without'} threads, and a timeout of 1 s: {outcome}")
    return outcome.startswith("TIMED_OUT")


with wlib.Fabric(sys.argv[1], 2, 2, 1) as fabric:
    Path(fabric.root, "content").write_text("weights")
    Path(fabric.root, "hung").touch()
    server = subprocess.Popen(["unshare", "--mount", sys.executable, Path(__file__).resolve().parents[1] / "system/fuse_disk.py", fabric.root],
                              stdout=subprocess.PIPE, text=True)
    try:
        path = f"/proc/{server.pid}/cwd/mounted/source"
        if server.stdout.readline() != "mounted\n" or not times_out(fabric, path, has_threads=True):
            sys.exit(2)
        sys.exit(not times_out(fabric, path, has_threads=False))
    finally:
        server.kill()
