"""Neither a resource limit, a fork nor the history of its buffers breaks an application."""
import os
import signal
import subprocess
import sys
from pathlib import Path
from typing import Callable

import pytest

from c_api import UNAVAILABLE
from fabrics import PATIENCE

PREAMBLE = """
import os, resource, signal, sys
import numpy as np
from c_api import Library, failure_of
library, socket = Library(sys.argv[1]), os.environ["WEFT_SOCKET"]
signal.signal(signal.SIGXFSZ, signal.SIG_DFL)  # Python ignores it, and a C program does not.
def limit(kind, size):
    resource.setrlimit(kind, (size, size))
def report(action):
    failure = failure_of(action)
    print(failure.status, failure, flush=True)
"""


@pytest.fixture
def application(fabric, program, monkeypatch):
    """Runs Python code on host0, and returns the lines that it printed."""
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")  # Each thread's buffer counts as data.

    def run(code):
        process = fabric.spawn(sys.executable, "-c", PREAMBLE + code, program.with_name("libweft.so"),
                               fabric.pid("host0"), host=0, cwd=Path(__file__).parent)
        output, errors = process.communicate(timeout=PATIENCE)
        assert process.returncode == 0, output + errors
        return output.splitlines()

    return run


def test_writing_to_a_closed_standard_descriptor_harms_no_sum(application):
    lines = application("""
os.close(2)
client = library.connect(socket)
rank = client.join(client.draw_id(), 0, [0])
print(os.readlink("/proc/self/fd/2"))
os.write(2, b" " * (4 << 20))
total = np.zeros(4)
rank.allreduce(np.ones(4), total).wait()
print(total.sum())
""")
    assert lines == ["/dev/null", "4.0"]


def test_a_limit_on_the_size_of_files_gives_advice(application):
    lines = application("""
client = library.connect(socket)
rank = client.join(client.draw_id(), 0, [0])
limit(resource.RLIMIT_FSIZE, 1 << 16)
report(lambda: library.connect(socket))
rank.allreduce(np.ones(1 << 20), total := np.zeros(1 << 20)).wait()
print(total.all())
""")
    assert lines[0].startswith(f"{UNAVAILABLE} ") and "ulimit -f" in lines[0] and lines[1:] == ["True"]


def test_clients_need_few_more_addresses_than_they_use(application: Callable[[str], list[str]]) -> None:
    lines = application("""
in_use = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
limit(resource.RLIMIT_AS, in_use + (3 << 30))
for client in [library.connect(socket) for _ in range(3)]:
    client.join(client.draw_id(), 0, [0]).allreduce(np.ones(1 << 20), total := np.zeros(1 << 20)).wait()
    print(total.all())
for _ in range(20):
    library.call("free", client.handle, library.make("alloc", client.handle, 900 << 20))
report(lambda: library.make("alloc", client.handle, 4 << 30))
""")
    assert lines[:3] == ["True"] * 3 and lines[3].startswith(f"{UNAVAILABLE} ") and "ulimit -v" in lines[3]


@pytest.mark.parametrize("is_limited_first, gibibytes", [(True, 3), (False, 3), (True, 1)])
def test_small_buffers_between_large_ones_do_not_use_up_the_addresses(application: Callable[[str], list[str]], is_limited_first: bool, gibibytes: int) -> None:
    application(f"""
in_use = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
client = None if {is_limited_first} else library.connect(socket)
limit(resource.RLIMIT_AS, in_use + ({gibibytes} << 30))
client = client or library.connect(socket)
for _ in range(300):
    library.call("free", client.handle, library.make("alloc", client.handle, 16 << 20))
    library.make("alloc", client.handle, 4096)
""")


def test_under_a_limit_on_data_buffers_outlast_a_frozen_daemon(fabric, application):
    """The application takes all the memory that it may, in buffers, before the daemon freezes."""
    try:
        refusal, freeze, kept = application("""
limit(resource.RLIMIT_DATA, 2 << 30)
client = library.connect(socket)
rank = client.join(client.draw_id(), 0, [0, 1], 1)
buffers = []
def take_all():
    for _ in range(16):
        buffers.append(library.make("alloc", client.handle, 300 << 20))
report(take_all)
import ctypes
for buffer in buffers:
    ctypes.memset(buffer, 7, 1 << 20)
os.kill(int(sys.argv[2]), signal.SIGSTOP)
requests = [rank.start("receive", buffer, 100_000, 6, 1) for buffer in buffers]
report(requests[0].wait)
print(all(ctypes.string_at(buffer.value + 200_000, 2) == b"\\7\\7" for buffer in buffers))
""")
    finally:
        os.kill(fabric.pid("host0"), signal.SIGCONT)
    assert "ulimit -d" in refusal and "frozen" in freeze and kept == "True"


@pytest.mark.parametrize("data_limit, size, source, target", [
    (1 << 30, 2 << 30, slice(100, 20_100), slice(20_200, 40_200)),
    (1 << 20, 60_000, slice(0, 20_200), slice(20_200, 60_000)),
    (1 << 20, 2 << 30, slice(100, 20_100), slice(20_200, 40_200)),
], ids=["below its buffers", "below its heap", "below its heap, beside other bytes"])
def test_so_they_do_if_the_limit_comes_after_them(fabric, application, data_limit, size, source, target):
    """The library's file of shared memory is what the daemon sees, and can write."""
    try:
        lines = application(f"""
import ctypes, glob
client = library.connect(socket)
rank = client.join(client.draw_id(), 0, [0, 1], 1)
address = library.make("alloc", client.handle, {size}).value
buffer = np.frombuffer((ctypes.c_byte * 60_000).from_address(address), np.uint8)
buffer[:] = 7
source, target = buffer[{source}], buffer[{target}]
[file] = [int(os.path.basename(path)) for path in glob.glob("/proc/self/fd/*")
          if "memfd:weft" in os.path.realpath(path)]
mappings = [(int(line.split("-")[0], 16), int(line.split()[2], 16)) for line in open("/proc/self/maps")]
start, offset = max(each for each in mappings if each[0] <= address)
base = start - offset
os.kill(int(sys.argv[2]), signal.SIGSTOP)
while ") T " not in open(f"/proc/{{sys.argv[2]}}/stat").read():
    pass
requests = [rank.send(source, 1), rank.send(source[5:], 1), rank.receive(target, 1)]
resource.setrlimit(resource.RLIMIT_DATA, ({data_limit}, -1))
status = library.raw.weft_wait(requests[2].handle, -1.0)
if {data_limit} > 1 << 20:
    bytearray(100 << 20)
resource.setrlimit(resource.RLIMIT_DATA, (-1, -1))
print(status, (buffer[:20_200] == 7).all() and (buffer[{target.stop}:] == 7).all())
source[:], target[:] = 8, 9
print(os.pread(file, 60_000, address - base) == b"\\7" * 60_000)
os.pwrite(file, bytes(len(target)), target.ctypes.data - base)
print((target == 9).all())
""")
    finally:
        os.kill(fabric.pid("host0"), signal.SIGCONT)
    assert lines == [f"{UNAVAILABLE} True", "True", "True"]


@pytest.mark.parametrize("data_limit", [1 << 30, 1 << 20], ids=["below its buffers", "below its heap"])
def test_no_write_beside_a_withdrawn_input_is_lost(fabric, application, data_limit):
    """A thread counts in the pages of the inputs."""
    try:
        lines = application(f"""
import ctypes, threading
limit(resource.RLIMIT_CORE, 0)
client = library.connect(socket)
rank = client.join(client.draw_id(), 0, [0, 1], {PATIENCE})
address = library.make("alloc", client.handle, 2 << 30).value
pages = np.frombuffer((ctypes.c_byte * (400 * 4096)).from_address(address), np.int64).reshape(400, -1)
counters, rounds, is_over = pages[:, -1], 0, False
def count():
    global rounds
    while not is_over:
        np.add(counters, 1, out=counters)
        rounds += 1
os.kill(int(sys.argv[2]), signal.SIGSTOP)
while ") T " not in open(f"/proc/{{sys.argv[2]}}/stat").read():
    pass
requests = [rank.send(page[:8], 1) for page in pages]
(thread := threading.Thread(target=count, daemon=True)).start()
while rounds == 0:
    pass
library.call("group_set_timeout", rank.handle, 1.0)
last = rank.receive(pages[0, 8:16], 1)
resource.setrlimit(resource.RLIMIT_DATA, ({data_limit}, -1))
status = library.raw.weft_wait(last.handle, -1.0)
resource.setrlimit(resource.RLIMIT_DATA, (-1, -1))
is_over = True
thread.join()
print(status, (counters != rounds).sum())
""")
    finally:
        os.kill(fabric.pid("host0"), signal.SIGCONT)
    assert lines == [f"{UNAVAILABLE} 0"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may lock any amount of memory")
@pytest.mark.parametrize("is_limit_early", [False, True], ids=["late limit", "early limit"])
def test_a_process_that_locks_its_memory_loses_no_write(fabric, application, is_limit_early):
    """The kernel then copies a private mapping at once, and not when it is first written."""
    try:
        lines = application(f"""
import ctypes
MCL_FUTURE = 2
client = library.connect(socket)
rank = client.join(client.draw_id(), 0, [0, 1], {PATIENCE})
library.call("group_set_timeout", rank.handle, 1.0)
if {is_limit_early}:
    resource.setrlimit(resource.RLIMIT_DATA, (1 << 40, -1))
assert ctypes.CDLL(None).mlockall(MCL_FUTURE) == 0
numbers = client.share(np.zeros(1000, np.int64))
os.kill(int(sys.argv[2]), signal.SIGSTOP)
while ") T " not in open(f"/proc/{{sys.argv[2]}}/stat").read():
    pass
numbers[:8] = 7
request = rank.send(numbers[:8], 1)
numbers[8:] = 7
resource.setrlimit(resource.RLIMIT_DATA, (1 << 20, -1))
status = library.raw.weft_wait(request.handle, -1.0)
resource.setrlimit(resource.RLIMIT_DATA, (-1, -1))
print(status, (numbers != 7).sum())
""")
    finally:
        os.kill(fabric.pid("host0"), signal.SIGCONT)
    assert lines == [f"{UNAVAILABLE} 0"]


def test_a_child_forms_groups_whatever_its_parents_threads_were_doing(fabric, program, tmp_path):
    here = Path(__file__).parent
    subprocess.run(["cc", "-pthread", here / "forking_client.c", "-o", tmp_path / "client",
                    f"-I{here.parents[1] / 'include'}", f"-L{program.parent}",
                    f"-Wl,-rpath,{program.parent}", "-lweft"], check=True)
    assert fabric.spawn(tmp_path / "client", host=0).wait(PATIENCE) == 0


FAILING_REQUEST = """
#include <weft/weft.hpp>
weft_status weft_wait(weft_request*, double) { return WEFT_PEER_LOST; }
void weft_discard(weft_request*) {}
const char* weft_last_error() { return "lost"; }
int main() {
  int failures = 0;
  auto request = weft::Request::of([&](weft_request** handle) {
    *handle = reinterpret_cast<weft_request*>(&failures);
    return WEFT_OK;
  });
  for (int each = 0; each < 2; ++each) {
    try { request.wait(); } catch (const weft::Failure&) { ++failures; }
  }
  return failures;
}
"""


def test_a_cpp_request_that_has_failed_never_succeeds(tmp_path):
    subprocess.run(["c++", "-std=c++17", "-xc++", "-", f"-I{Path(__file__).parents[2] / 'include'}",
                    "-o", tmp_path / "client"], input=FAILING_REQUEST, text=True, check=True)
    assert subprocess.run([tmp_path / "client"]).returncode == 2


def test_blocks_that_live_long_leave_room_for_a_large_one(fabric, library):
    client = library.connect(fabric.socket(0))
    for _ in range(21):
        temporary = library.make("alloc", client.handle, 3 << 30)
        client.join(client.draw_id(), 0, [0])
        library.make("alloc", client.handle, 50 << 20)
        library.call("free", client.handle, temporary)
    assert library.make("alloc", client.handle, 50 << 30)
