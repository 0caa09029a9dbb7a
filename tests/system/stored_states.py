"""Has a release fill a fabric's directory, and keeps that in releases/ for test_stored_states.py.

    python tests/system/stored_states.py 0.3 BUILD_OF_THAT_RELEASE/weft
"""
import contextlib
import os
import re
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from fabrics import wait_for
from halls import SMALL_ROOM, Hall

RELEASES = Path(__file__).with_name("releases")
WHOLE = b"A file that has arrived.\n" * 1000
LONG = b"".join(b"%7d\n" % line * 512 for line in range(768))
HALF_SENT = {"resumes": "source", "sent-again": "lost-source"}  # Each transfer's id and source.


class StoredFabric(Hall):
    """Release 0.1 had no cabling plans, and so no names, and could not rotate keys."""

    def __init__(self, program: Path, folder: Path, release: str) -> None:
        super().__init__(program, folder / "fabric")
        self.release = release
        self.has_plan = release != "0.1"
        self.hosts = {0: "gpu-a", 3: "gpu-b"} if self.has_plan else {0: "host0", 1: "host1"}
        self.sender, self.receiver = self.hosts.values()
        self.drains = ["spine-x", "leaf-a>spine-y"] if self.has_plan else ["spine0", "leaf0>spine1"]
        self.inbox = self.directory / self.receiver / "state/received"
        self._shim = folder / "same_source.so"
        subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("same_source.c"), "-o", self._shim], check=True)

    def start(self, *arguments: object, **options: object) -> subprocess.Popen[str]:
        return super().start(*arguments, **options, cwd=self.directory.parent,
                             env=self.environment() | {"LD_PRELOAD": str(self._shim)})

    def socket(self, host: int) -> Path:
        return super().socket(self.hosts[host])

    def transfer(self, name: str) -> list[str]:
        return ["send", "--id", name, "--from", self.sender, "--to", self.receiver, "--timeout", "100s"]

    def send(self, name: str, content: bytes, source: str = "file") -> subprocess.Popen[str]:
        self.directory.with_name(source).write_bytes(content)
        return self.start(*self.transfer(name), self.directory.with_name(source), "--as", name, stderr=None)

    def ask(self, name: str) -> str:
        return self.run(*self.transfer(name), "--ask", status=None).stdout

    def is_half_sent(self, name: str) -> bool:
        return re.match(r"partial\w*: [1-9]", self.ask(name)) is not None


def cables(spines: str) -> list[str]:
    return ([f"leaf-{leaf}:swp1 gpu-{leaf}:eth1" for leaf in "ab"]
            + [f"leaf-{leaf}:to-{spine} spine-{spine}:to-{leaf}" for spine in spines for leaf in "ab"])


def fill(fabric: StoredFabric) -> None:
    if fabric.has_plan:
        fabric.up("--cabling", fabric.write_plan(cables("xy")), *SMALL_ROOM, "--link-rate", "30Mbps")
    else:
        fabric.up("--leaves", 2, "--spines", 3, "--hosts-per-leaf", 1, "--link-rate", "30Mbps")

    assert fabric.send("archived", WHOLE).wait() == 0
    transfers = fabric.inbox.with_name("transfers")
    records = [*transfers.glob("records/*"), *transfers.glob("turns/*")]
    for record in records:
        os.utime(record, (1e9, 1e9))
    # The delivery takes 64 bytes from the start, and the sweep adds the note of its name.
    wait_for(lambda: sum(each.stat().st_size for each in transfers.glob("archive/*")) > 64, "the first sweep")
    time.sleep(1)  # For its end.
    for record in records:  # Since 0.4.1, only the next sweep removes them.
        record.unlink(missing_ok=True)
    for name in "kept", "consumed":
        assert fabric.send(name, WHOLE).wait() == 0
    for name in "archived", "consumed":
        (fabric.inbox / name).unlink()
    fabric.run(*fabric.transfer("cancelled"), "--cancel")

    if fabric.has_plan:
        fabric.update(cables("xyz"))
        fabric.apply()
        fabric.run("key", "rotate", "--timeout", "100s")
    for drain in fabric.drains:
        fabric.run("drain", drain)

    sends = [fabric.send(name, LONG, source) for name, source in HALF_SENT.items()]
    wait_for(lambda: all(map(fabric.is_half_sent, HALF_SENT)), "the first saved bytes")
    for send in sends:
        send.kill()
    fabric.run("down")
    assert [file.name for file in fabric.inbox.iterdir()] == ["kept"]


def main(release: str, program: Path) -> None:
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(StoredFabric(program, Path(folder), release)) as fabric:
        fill(fabric)
        with tarfile.open(RELEASES / f"{release}-state.tar.xz", "w:xz") as archive:
            archive.add(fabric.directory, "fabric", filter=lambda entry: None if entry.name.endswith("log") else entry)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]).resolve())
