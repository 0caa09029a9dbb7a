"""After a restart, files that are offered during the first walk of a tenant's folder pass that tenant's share of the disk.

Broken: docs/service.md, a tenant holds at most "its share of the disk".

Only that walk counts files for which the daemon keeps no hard link, as it does not for most of a tenant that has thousands. To save time
the script makes such files itself. The control has only the large one, so the walk is short. Needs root, to act as another user and to mount.
"""
import os, sys, time
import small_disk

MALLORY = 2002


def takes_more(empty_files):
    with small_disk.make_fabric() as fabric:
        small_disk.mount(fabric, "-o", "remount,nr_inodes=1m", fabric.state(1))
        fabric.mounts.pop()
        if not small_disk.takes(fabric, MALLORY, "first", 1):
            sys.exit(2)
        folder = f"{fabric.state(1)}/users/{MALLORY}"
        with open(f"{folder}/large", "wb") as file:
            file.write(bytes(small_disk.DISK // 2))
        for number in range(empty_files):
            os.mknod(f"{folder}/{number}")
        fabric.fault("kill", "host1", "--for", "20ms")
        time.sleep(1.5)
        is_taken = small_disk.takes(fabric, MALLORY, "more", small_disk.DISK // 8)
        print(f"with half the disk and {empty_files} empty files, one more is {'saved' if is_taken else 'refused'}")
        return is_taken


small_disk.begin()
if takes_more(empty_files=0):
    sys.exit(2)
sys.exit(int(takes_more(empty_files=150_000)))
