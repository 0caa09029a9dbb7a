"""For the scripts: a shared fabric whose host1 has a disk of 32 MiB, which a tenant tries to fill."""
import ctypes, os, subprocess, sys
import wlib

ALICE, DISK = 2001, 32 << 20
CLONE_NEWNS = 0x20000


def begin():
    """Gives the script mounts of its own."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0 or subprocess.run(["mount", "--make-rprivate", "/"]).returncode != 0:
        sys.exit(2)
    wlib.load(sys.argv[1])


def mount(fabric, *arguments):
    if subprocess.run(["mount", *arguments]).returncode != 0:
        sys.exit(2)
    fabric.mounts.append(arguments[-1])


def make_fabric():
    fabric = wlib.Fabric(sys.argv[1], 2, 2, 1, extra=["--shared"])
    os.chmod(fabric.root, 0o755)
    os.makedirs(fabric.state(1))
    mount(fabric, "-t", "tmpfs", "-o", f"size={DISK},mode=755", "small", fabric.state(1))
    return fabric


def takes(fabric, user, name, size):
    source = f"{fabric.root}/{os.urandom(8).hex()}"
    with open(source, "wb") as file:
        file.truncate(size)
    os.seteuid(user)
    try:
        client = fabric.client(0)
    finally:
        os.seteuid(0)
    status = client.send_file(os.path.basename(source), 1, source, name, 10).wait()
    client.close()
    return status == "OK"


def leaves_room(fabric, users, after_each=lambda path: None):
    """Each of `users` in turn is sent the largest file that it can get. Returns whether another user then gets 1 MB."""
    size, held = DISK // 3, 0
    for number, user in enumerate(users):
        while size > 100_000 and not takes(fabric, user, f"file{number}", size):
            size //= 2
        if size <= 100_000:
            break
        held += size
        after_each(f"{fabric.state(1)}/users/{user}/file{number}")
    is_saved = takes(fabric, ALICE, "hers", 1_000_000)
    print(f"the tenant holds {held / DISK:.0%} of the disk; another user's file is {'saved' if is_saved else 'refused'}")
    return is_saved
