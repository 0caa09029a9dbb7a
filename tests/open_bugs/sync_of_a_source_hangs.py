"""A send outlasts its timeout if the source is open for writing and its disk hangs: the library syncs it within the call.

The disk is a FUSE file system that answers no read and no sync. Control: nobody has the source open, and the send times out. Needs root.
"""
import ctypes, os, struct, subprocess, sys, threading
import small_disk, wlib

LOOKUP, FORGET, GETATTR, OPEN, READ, FSYNC, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 20, 26, 36, 42
DIRECT_IO, KEEP_CACHE = 1, 2  # So that nobody waits for the lock of a page.
libc = ctypes.CDLL(None)


def attributes(node):
    return struct.pack("6Q10I", node, 1000, 2, 0, 0, 0, 0, 0, 0, 0o40755 if node == 1 else 0o100644, 1, 0, 0, 0, 4096, 0)


def serve(device, held):
    while True:
        try:
            _, call, unique, node = struct.unpack_from("IIQQ", os.read(device, 1 << 20))
        except OSError:
            return
        if call in (READ, FSYNC):
            held.append(unique)
        elif call not in (FORGET, INTERRUPT, BATCH_FORGET):
            answer(device, unique, {INIT: struct.pack("4I2HI", 7, 22, 0, 0, 0, 0, 4096), OPEN: struct.pack("Q2I", 0, DIRECT_IO | KEEP_CACHE, 0),
                                    LOOKUP: struct.pack("4Q2I", 2, 0, 99, 99, 0, 0) + attributes(2),
                                    GETATTR: struct.pack("Q2I", 99, 0, 0) + attributes(node)}.get(call))


def answer(device, unique, body, error=38):
    os.write(device, struct.pack("IiQ", 16 + len(body or b""), 0 if body else -error, unique) + (body or b""))


def times_out(fabric, source, name):
    sending = subprocess.Popen([fabric.weft, "send", source, "--from", "host0", "--to", "host1", "--as", name, "--timeout", "1s",
                                "--fabric", fabric.dir], stderr=subprocess.PIPE, text=True)
    try:
        said = sending.communicate(timeout=10)[1].splitlines()[-1]
    except subprocess.TimeoutExpired:
        said = "no answer after 10 s"
    while held:
        answer(device, held.pop(), None, error=5)
    sending.wait()
    print(f"{name}: {said}")
    return "does not respond" in said


small_disk.begin()
with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
    os.mkdir(folder := fabric.root + "/disk")
    device, held = os.open("/dev/fuse", os.O_RDWR), []
    if libc.mount(b"hung", folder.encode(), b"fuse", 0, f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()):
        sys.exit(2)
    fabric.mounts.append(folder)
    threading.Thread(target=serve, args=(device, held), daemon=True).start()
    if not times_out(fabric, folder + "/source", "closed"):
        sys.exit(2)
    writer = os.open(folder + "/source", os.O_WRONLY)
    is_sound = times_out(fabric, folder + "/source", "open")
    os.close(writer)
    sys.exit(int(not is_sound))
