"""Whatever its file system does, a source is saved as it was at the call, or its send fails in time."""
import contextlib
import fcntl
import glob
import os
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

import pytest

from c_api import STORAGE, TIMED_OUT, Client, Library, failure_of
from fabrics import PATIENCE, Fabric, wait_for

SIZE = 300_001


class FuseDisk:
    """See fuse_disk.py."""

    def __init__(self, fabric: Fabric, folder: Path) -> None:
        self.folder = folder
        self.fill(b"1")
        self.hang("")
        self.server = fabric.spawn("unshare", "--mount", sys.executable, Path(__file__).with_name("fuse_disk.py"), folder)
        self.source = Path(f"/proc/{self.server.pid}/cwd/mounted/source")

    def fill(self, byte: bytes) -> None:
        self._write("content", byte * SIZE)

    def hang(self, calls: str) -> None:
        self._write("hung", calls.encode())

    def wait_until_stuck(self) -> None:
        wait_for((self.folder / "waiting").exists, "a call to hang")

    def _write(self, name: str, content: bytes) -> None:
        (self.folder / "next").write_bytes(content)
        (self.folder / "next").rename(self.folder / name)


@pytest.fixture
def disk(fabric: Fabric, library: Library, tmp_path: Path) -> Iterator[FuseDisk]:
    (folder := tmp_path / "fuse").mkdir()
    disk = FuseDisk(fabric, folder)
    if disk.server.stdout.readline() != "mounted\n":
        pytest.skip("this user cannot mount a FUSE file system")
    yield disk
    disk.server.kill()


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_change_that_nothing_stamps_is_not_saved(fabric: Fabric, library: Library, disk: FuseDisk, fault: str) -> None:
    client = library.connect(fabric.socket(0))
    client.send_file("sound", 3, disk.source, "weights").wait()
    disk.fill(b"2")
    fabric.run("fault", fault, "host0")
    sending = client.send_file("changed", 3, disk.source, "weights")
    disk.fill(b"3")
    fabric.run("fault", "heal")
    assert failure_of(sending.wait).status == STORAGE
    assert fabric.received(3, "weights").read_bytes() == b"1" * SIZE


@pytest.mark.parametrize("call", ["lookup", "open", "getattr", "read", "flush"])
def test_a_command_whose_source_hangs_fails_and_exits(fabric: Fabric, disk: FuseDisk, call: str) -> None:
    disk.hang(call)
    said = fabric.run("send", disk.source, "--from", "host0", "--to", "host3", "--timeout", "1s", status=1).stderr
    assert "host0" in said and "does not respond" in said


def test_so_does_one_whose_source_hangs_after_the_call(fabric: Fabric, disk: FuseDisk) -> None:
    fabric.run("fault", "pause", "host3")
    sending = fabric.start("send", disk.source, "--from", "host0", "--to", "host3", "--timeout", "3s")
    assert any(line.startswith("sending") for line in sending.stderr)
    disk.hang("lookup open getattr read flush")
    assert sending.wait(PATIENCE) == 1


def test_a_hung_source_holds_up_no_other_send(fabric: Fabric, library: Library, disk: FuseDisk) -> None:
    client = library.connect(fabric.socket(0))
    held = client.send_file("held", 3, disk.source, "held")
    wait_for(fabric.received(3, "held").exists, "the file")
    disk.hang("read flush")
    assert failure_of(lambda: client.send_file("hung", 3, disk.source, "weights", timeout=1)).status == TIMED_OUT
    client.send_file("sound", 3, Path(__file__), "weights").wait()
    held.wait()
    client.close()


def test_a_call_that_is_slow_to_read_keeps_its_place(fabric: Fabric, library: Library, disk: FuseDisk) -> None:
    client = library.connect(fabric.socket(0))
    disk.hang("read")
    with ThreadPoolExecutor() as threads:
        earlier = threads.submit(client.send_file, "1", 3, disk.source, "weights")
        try:
            disk.wait_until_stuck()
            later = threads.submit(client.send_file, "2", 3, Path(__file__), "weights")
            hasty = failure_of(lambda: client.send_file("3", 3, Path(__file__), "weights", timeout=1))
        finally:
            disk.hang("")
    assert hasty.status == TIMED_OUT
    later.result().wait()
    library.raw.weft_wait(earlier.result().handle, -1.0)  # It may have been overtaken.
    assert fabric.received(3, "weights").read_bytes() == Path(__file__).read_bytes()


def test_a_file_that_holds_more_than_its_size_is_not_saved_in_part(fabric: Fabric) -> None:
    assert "its size" in fabric.run("send", "/proc/version", "--from", "host0", "--to", "host3", status=1).stderr
    assert not fabric.received(3, "version").exists()


def test_a_path_may_name_one_of_the_applications_descriptors(fabric: Fabric, library: Library) -> None:
    with os.fdopen(os.memfd_create("weights"), "wb", buffering=0) as file:
        file.write(b"in memory")
        library.connect(fabric.socket(0)).send_file("1", 3, Path(f"/dev/fd/{file.fileno()}"), "weights").wait()
    assert fabric.received(3, "weights").read_bytes() == b"in memory"


SENDER = """
#include <weft/weft.h>
int main(int count, char** arguments) {
  weft_client* client;
  if (count == 1) return 0;
  if (weft_connect(0, &client) || weft_send_file(client, "1", 3, arguments[1], "weights", 0, 0)) return 1;
  weft_disconnect(client);
}
"""


def test_a_program_with_thread_sanitizer_sends_a_file(fabric: Fabric, program: Path, tmp_path: Path) -> None:
    subprocess.run(["cc", "-fsanitize=thread", "-xc", "-", f"-I{Path(__file__).parents[2]}/include", "-o", tmp_path / "sender",
                    f"-L{program.parent}", "-lweft", f"-Wl,-rpath,{program.parent}"], input=SENDER, text=True, check=False)
    sender = "setarch", "--addr-no-randomize", tmp_path / "sender"
    if fabric.spawn(*sender).wait(PATIENCE) != 0:
        pytest.skip("ThreadSanitizer does not run here, or not with this build")
    assert fabric.spawn(*sender, __file__, host=0).wait(PATIENCE) == 0


def test_sends_leave_no_descriptor_or_thread_behind(fabric: Fabric, library: Library, tmp_path: Path) -> None:
    def held() -> set[Path]:
        return {*Path("/proc/self/task").iterdir(), *filter(Path.exists, list(Path("/proc/self/fd").iterdir()))}

    client = library.connect(fabric.socket(0))
    before = held()
    for number in map(str, range(10)):
        client.send_file(number, 3, Path(__file__), number).wait()
        failure_of(lambda: client.send_file("missing", 3, tmp_path / "missing", "missing"))
    wait_for(lambda: held() <= before, "all to be given back")


def among_own_descriptors(file: IO[bytes]) -> Path:
    """A path that the library can open only in the application's table, as it must any in a sandbox."""
    return Path(f"/proc/thread-self/fd/{file.fileno()}")


def leads_to(link: str | Path, file: Path) -> bool:
    try:
        return os.readlink(link) == str(file)
    except (FileNotFoundError, ProcessLookupError):  # The descriptor or its thread has just gone.
        return False


@pytest.mark.parametrize("by_descriptor", [False, True])
def test_sending_a_file_leaves_the_applications_lock_on_it(fabric: Fabric, library: Library, tmp_path: Path, by_descriptor: bool) -> None:
    def descriptors() -> int:
        return sum(leads_to(link, source) for link in list(Path("/proc/self/fd").iterdir()))

    def send(name: str, path: Path) -> None:
        client.send_file(name, 3, path, name).wait()
        wait_for(lambda: set(os.listdir("/proc/self/task")) <= threads, "the source to be put away")

    (source := tmp_path.resolve() / "database").write_text("rows")
    client = library.connect(fabric.socket(0))
    threads = set(os.listdir("/proc/self/task"))
    with source.open("r+b") as database:
        fcntl.lockf(database, fcntl.LOCK_EX)
        for number in map(str, range(5)):
            send(number, among_own_descriptors(database) if by_descriptor else source)
        rival = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'r+b'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
        assert b"BlockingIOError" in subprocess.run([sys.executable, "-c", rival, source], capture_output=True).stderr
        assert by_descriptor or descriptors() < 5
    with open(__file__, "rb") as other:
        for number in map(str, range(5, 10)):
            send(number, among_own_descriptors(other) if by_descriptor else Path(__file__))
    assert descriptors() == 0


@contextlib.contextmanager
def locked_and_sent(client: Client, source: Path, by_descriptor: bool = True) -> Iterator[None]:
    threads = set(os.listdir("/proc/self/task"))
    with source.open("r+b") as database:
        fcntl.lockf(database, fcntl.LOCK_EX)
        client.send_file("rows", 3, among_own_descriptors(database) if by_descriptor else source, "rows").wait()
        wait_for(lambda: set(os.listdir("/proc/self/task")) <= threads, "the source to be put away")
        yield


@pytest.mark.parametrize("by_descriptor", [False, True])
def test_a_locked_source_is_journaled_under_the_path_that_it_has_now(fabric: Fabric, library: Library, tmp_path: Path,
                                                                     by_descriptor: bool) -> None:
    def journals() -> list[bytes]:
        found = []
        for file in fabric.directory.glob("host0/state/transfers/**/*.[01]"):
            with contextlib.suppress(FileNotFoundError):
                found.append(file.read_bytes())
        return [journal for journal in found if b"second-name" in journal]

    (draft := tmp_path.resolve() / "draft").write_text("rows")
    client = library.connect(fabric.socket(0))
    with locked_and_sent(client, draft, by_descriptor):
        (final := draft.with_name("final")).hardlink_to(draft)
        draft.unlink()
        fabric.run("fault", "kill", "host3")
        second = client.send_file("second", 3, final, "second-name", 4 * PATIENCE)
        wait_for(journals, "the send to be journaled")
        assert bytes(final) in journals()[0]
        fabric.run("fault", "heal")
        second.wait()


def is_open(file: Path) -> bool:
    """In any thread's table."""
    return any(leads_to(link, file) for link in glob.glob("/proc/self/task/*/fd/*"))


def test_a_lock_of_another_process_keeps_no_source_open(fabric: Fabric, library: Library, tmp_path: Path) -> None:
    (source := tmp_path.resolve() / "database").write_text("rows")
    script = "import fcntl, sys; fcntl.lockf(file := open(sys.argv[1]), fcntl.LOCK_SH); print(flush=True); input()"
    reader = fabric.spawn(sys.executable, "-c", script, source, stdin=subprocess.PIPE)
    assert reader.stdout.readline() == "\n"
    library.connect(fabric.socket(0)).send_file("rows", 3, source, "rows").wait()
    wait_for(lambda: not is_open(source), "the source to be closed")


def test_disconnecting_closes_sources_that_are_locked_no_more(fabric: Fabric, library: Library, tmp_path: Path) -> None:
    def is_closed_after_a_disconnection() -> bool:
        library.connect(fabric.socket(0)).close()  # The last may have come while the source was being put away.
        return not is_open(source)

    (source := tmp_path.resolve() / "database").write_text("rows")
    client = library.connect(fabric.socket(0))
    with locked_and_sent(client, source):
        pass
    client.close()
    wait_for(is_closed_after_a_disconnection, "the source to be closed")


def test_a_source_is_kept_while_the_application_could_lock_it(fabric: Fabric, library: Library, tmp_path: Path) -> None:
    (source := tmp_path.resolve() / "database").write_text("rows")
    client = library.connect(fabric.socket(0))
    threads = set(os.listdir("/proc/self/task"))
    with source.open("r+b") as database:
        client.send_file("rows", 3, among_own_descriptors(database), "rows").wait()
        wait_for(lambda: set(os.listdir("/proc/self/task")) <= threads, "the source to be put away")
    assert is_open(source)


STALLED_CLOSING = """
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_source(int file) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/thread-self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/database") != NULL;
}
int close(int file) {
  if (is_source(file) && access("saved", F_OK) == 0 && rename("saved", "closing") == 0) {
    while (access("closing", F_OK) == 0) usleep(10000);
    syscall(SYS_close, file);
    return rename("closes", "closed");
  }
  return syscall(SYS_close, file);
}
"""
CLOSER = """
import fcntl, os, sys
from c_api import Library
client = Library(sys.argv[1]).connect(os.environ["WEFT_SOCKET"])
with open("database") as source:
    orders = os.dup(0)
    os.dup2(source.fileno(), 0)
    request = client.send_file("rows", 3, sys.argv[2].format(source.fileno()).encode(), "rows")
    os.dup2(orders, 0)
open("saved", "w").close()
request.wait()
input()
fcntl.lockf(database := open("database", "r+b"), fcntl.LOCK_EX)
print(flush=True)
input()
"""


@pytest.mark.parametrize("path, lacks_close_range", [("database", False), ("/dev/fd/{}", False), ("/dev/stdin", False), ("database", True)])
@pytest.mark.parametrize("harm", ["lock", "pipes"])
def test_a_stalled_closing_takes_no_lock_and_holds_no_pipe(fabric: Fabric, program: Path, tmp_path: Path, path: str, lacks_close_range: bool, harm: str) -> None:
    shim = STALLED_CLOSING + ("int close_range(unsigned first, unsigned last, int flags) { return -1; }" if lacks_close_range else "")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "stall.so"], input=shim, text=True, check=True)
    (tmp_path / "database").write_text("rows")
    (tmp_path / "closes").touch()
    environment = {**fabric.environment(0), "LD_PRELOAD": f"{os.environ.get('LD_PRELOAD', '')} {tmp_path / 'stall.so'}",
                   "PYTHONPATH": str(Path(__file__).parent)}
    job = fabric.spawn(sys.executable, "-c", CLOSER, program.with_name("libweft.so"), path, cwd=tmp_path, env=environment, stdin=subprocess.PIPE)
    wait_for((tmp_path / "closing").exists, "the closing")
    try:
        print(file=job.stdin, flush=True)
        assert job.stdout.readline() == "\n"
        if harm == "pipes":
            job.communicate("\n", PATIENCE)
    finally:
        (tmp_path / "closing").unlink()
    wait_for((tmp_path / "closed").exists, "its end")
    if harm == "lock":
        with (tmp_path / "database").open("r+b") as rival, pytest.raises(BlockingIOError):
            fcntl.lockf(rival, fcntl.LOCK_EX | fcntl.LOCK_NB)
