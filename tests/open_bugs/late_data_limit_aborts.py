"""A process that sets `ulimit -d` after it has allocated, to less than its heap, is aborted when its daemon freezes under an operation on part of a page.

It must get UNAVAILABLE and keep the bytes beside the output, and neither it nor the daemon may see what the other then writes. The control sets no limit."""
import glob, os, resource, signal, sys
import numpy as np
import wlib

wlib.load(sys.argv[1])


def gets_its_buffers_back(fabric, is_limited):
    client = fabric.client(0)
    group, buffer = client.join(os.urandom(16), 0, [0, 1], 1), client.alloc(2 << 30, np.uint8)[:60_000]
    buffer[:] = 7
    source, target = buffer[100:20_100], buffer[20_200:40_200]
    [file] = [int(os.path.basename(path)) for path in glob.glob("/proc/self/fd/*") if "memfd:weft" in os.path.realpath(path)]
    base = min(int(line.split("-")[0], 16) for line in open("/proc/self/maps") if "memfd:weft" in line)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    fabric.signal("host0", signal.SIGSTOP)
    requests = [group.send(source, 1), group.send(source, 1), group.receive(target, 1)]
    if is_limited:
        resource.setrlimit(resource.RLIMIT_DATA, (1 << 20, -1))
    status = requests[2].wait()
    resource.setrlimit(resource.RLIMIT_DATA, (-1, -1))
    is_kept = (buffer[:20_200] == 7).all() and (buffer[40_200:] == 7).all()
    source[:], target[:] = 8, 9
    is_hidden = os.pread(file, 60_000, buffer.ctypes.data - base) == b"\7" * 60_000
    os.pwrite(file, bytes(len(target)), target.ctypes.data - base)
    return status == "UNAVAILABLE" and is_kept and is_hidden and (target == 9).all()


def meets_frozen_daemon(fabric, is_limited):
    if (child := os.fork()) == 0:
        os._exit(int(not gets_its_buffers_back(fabric, is_limited)))
    status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    fabric.signal("host0", signal.SIGCONT)
    return status


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
    control, limited = [meets_frozen_daemon(fabric, is_limited) for is_limited in (False, True)]
print(f"the control ended with {control}, and the limited process with {limited}")
sys.exit(2 if control != 0 else int(limited != 0))
