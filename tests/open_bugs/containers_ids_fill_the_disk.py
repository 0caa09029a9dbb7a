"""One user fills the disk under the ids of its containers, and another user's file is refused.

Broken: docs/service.md, "a newcomer finds room".

The ids of one owner in /etc/subuid have one share of clients, but each has its own of the disk, of transfers and of the link.
The control is the same files under one id. Needs root, to act as other users and to mount.
"""
import sys
import small_disk


def leaves_room(users):
    fabric = small_disk.make_fabric()
    with open(f"{fabric.root}/subuid", "w") as file:
        file.write("mallory:300000:65536\n")
    small_disk.mount(fabric, "--bind", file.name, "/etc/subuid")
    with fabric:
        return small_disk.leaves_room(fabric, users)


small_disk.begin()
if not leaves_room([300000] * 12):
    sys.exit(2)
sys.exit(int(not leaves_room(range(300000, 300012))))
