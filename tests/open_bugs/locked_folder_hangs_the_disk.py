"""A tenant that can stall a page fault in the kernel holds the lock of its folder, and no other user's file reaches that host.

Broken: docs/threat-model.md, a tenant is kept from "more than its share".

The tenant lists its folder into a page that never comes, and then renames a file into that folder. The rename waits with the lock that
all renames between folders of that file system need, the daemon's too. A tenant needs FUSE for such a page; here userfaultfd stands in for it.
The control is the same file once the page has been let go. Needs root, to act as other users and to mount.
"""
import ctypes, fcntl, mmap, os, platform, select, signal, struct, sys, threading, time
import small_disk

MALLORY = 2002
USERFAULTFD, UFFDIO_API, UFFDIO_REGISTER = {"x86_64": 323, "aarch64": 282}[platform.machine()], 0xc018aa3f, 0xc020aa00
libc = ctypes.CDLL(None)


def lock(folder, says_ready):
    page = mmap.mmap(-1, mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(page))
    faults = libc.syscall(USERFAULTFD, os.O_CLOEXEC | os.O_NONBLOCK)
    if faults < 0:
        sys.exit(2)
    fcntl.ioctl(faults, UFFDIO_API, struct.pack("3Q", 0xaa, 0, 0))
    fcntl.ioctl(faults, UFFDIO_REGISTER, struct.pack("4Q", address, len(page), 1, 0))
    listing = os.open(folder, os.O_RDONLY)
    threading.Thread(target=libc.getdents64, args=(listing, ctypes.c_void_p(address), len(page)), daemon=True).start()
    if not select.select([faults], [], [], 5)[0]:
        sys.exit(2)
    threading.Thread(target=os.rename, args=(f"{folder}/inner/file", f"{folder}/file"), daemon=True).start()
    time.sleep(0.5)
    os.write(says_ready, b".")
    time.sleep(60)


small_disk.begin()
with small_disk.make_fabric() as fabric:
    if not small_disk.takes(fabric, MALLORY, "inner/file", 1000):
        sys.exit(2)
    ready, says_ready = os.pipe()
    # Not in this process, which could not change its user while a thread is stuck.
    if (child := os.fork()) == 0:
        try:
            lock(f"{fabric.state(1)}/users/{MALLORY}", says_ready)
        finally:
            os._exit(0)
    try:
        os.close(says_ready)
        if not os.read(ready, 1):
            sys.exit(2)
        is_saved = small_disk.takes(fabric, small_disk.ALICE, "during", 1000)
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)
    print(f"while the folder is locked, another user's file is {'saved' if is_saved else 'not saved'}")
    if not small_disk.takes(fabric, small_disk.ALICE, "after", 1000):
        sys.exit(2)
    sys.exit(int(not is_saved))
