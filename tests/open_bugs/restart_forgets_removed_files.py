"""A daemon that restarts forgets the removed files that a tenant still holds, so each restart gives that tenant a new share of the disk.

Broken: docs/service.md, a tenant holds at most "its share of the disk".

A removed file that is held by O_PATH or by a mount has no name, and the watch by which the daemon follows it ends with the daemon. A tenant
cannot cause the restarts. The control has none. Needs root, to act as other users and to mount.
"""
import os, sys, time
import small_disk

MALLORY = 2002


def leaves_room(restarts):
    def hold_and_remove(path):
        os.seteuid(MALLORY)
        try:
            os.open(path, os.O_PATH)
            os.unlink(path)
        finally:
            os.seteuid(0)
        if restarts:
            fabric.fault("kill", "host1", "--for", "20ms")
            time.sleep(1.5)

    with small_disk.make_fabric() as fabric:
        return small_disk.leaves_room(fabric, [MALLORY] * 12, hold_and_remove)


small_disk.begin()
if not leaves_room(restarts=False):
    sys.exit(2)
sys.exit(int(not leaves_room(restarts=True)))
