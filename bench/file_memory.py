#!/usr/bin/env python3
"""A daemon's memory as it sends and receives small files: bench/file_memory.py build/weft [FILES]

The fabric lies in /dev/shm, so that syncs cost nothing. 200,000 files take 2.5 GB there.
"""
import collections
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/system"))
from c_api import OK, Library  # noqa: E402
from fabrics import PATIENCE, Fabric  # noqa: E402

AT_ONCE = 64
REPORT_EVERY = 10_000

program = Path(sys.argv[1]).resolve()
files = int(sys.argv[2]) if len(sys.argv) > 2 else 200_000


def private_kibibytes(process):
    return int(Path(f"/proc/{process}/status").read_text().split("RssAnon:")[1].split()[0])


with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    source = Path(folder, "source")
    source.write_bytes(bytes(100))
    fabric = Fabric(program, Path(folder, "fabric"))
    library = Library(program.with_name("libweft.so"))
    try:
        fabric.up("--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1, "--link-rate", "1Gbps")
        client = library.connect(fabric.socket(0))
        requests: collections.deque = collections.deque()
        print(f"{'files':>8} {'sender KiB':>12} {'receiver KiB':>12}")
        for number in range(files + 1):
            if len(requests) == AT_ONCE:
                assert requests.popleft().wait(PATIENCE) == OK
            requests.append(client.send_file(str(number), 1, source, f"file{number}"))
            if number % REPORT_EVERY == 0:
                sender, receiver = (private_kibibytes(fabric.pid(host)) for host in ("host0", "host1"))
                print(f"{number:8} {sender:12} {receiver:12}", flush=True)
    finally:
        library.close()
        fabric.close()
