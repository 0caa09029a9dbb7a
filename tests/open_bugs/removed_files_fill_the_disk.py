"""A tenant fills the disk with files that it has removed but still holds, and another user's file is refused.

Broken: docs/service.md, a tenant holds at most "its share of the disk".

The daemon counts a removed file until a lease shows that nobody has it open. A lease overlooks descriptors made with O_PATH, and mounts of
the file, which keep its blocks all the same. The control holds the files by ordinary descriptors. Needs root, to act as other users and to mount.
"""
import os, sys
import small_disk

MALLORY = 2002


def leaves_room(flags):
    def hold_and_remove(path):
        os.seteuid(MALLORY)
        try:
            os.open(path, flags)
            os.unlink(path)
        finally:
            os.seteuid(0)

    with small_disk.make_fabric() as fabric:
        return small_disk.leaves_room(fabric, [MALLORY] * 12, hold_and_remove)


small_disk.begin()
if not leaves_room(os.O_RDONLY):
    sys.exit(2)
sys.exit(int(not leaves_room(os.O_PATH)))
