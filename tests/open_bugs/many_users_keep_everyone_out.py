"""A few dozen unrelated users who hold idle connections take every place for tenants' clients.

Broken: docs/service.md, "a newcomer finds room".

Each greedy user takes half of the usual places that are left, and then up to 8 of those in reserve. Only the ids of one owner in
/etc/subuid share. The control is a dozen such users. Needs root, to act as other users.
"""
import os, sys
import wlib

ALICE = 2001


def connect(fabric, user):
    os.seteuid(user)
    try:
        return wlib.Client(fabric.sock(0))
    except wlib.Err:
        return None
    finally:
        os.seteuid(0)


def leave_room(fabric, users, held):
    for user in users:
        while client := connect(fabric, user):
            held.append(client)
    newcomer = connect(fabric, ALICE)
    print(f"{users[-1] - 2999} users hold {len(held)} clients; a newcomer is {'served' if newcomer else 'refused'}")
    if newcomer:
        newcomer.close()
    return newcomer is not None


if os.geteuid() != 0:
    sys.exit(2)
wlib.load(sys.argv[1])
with wlib.Fabric(sys.argv[1], 2, 2, 1, extra=["--shared"]) as fabric:
    os.chmod(fabric.root, 0o755)
    held = []
    if not leave_room(fabric, range(3000, 3012), held):
        sys.exit(2)
    sys.exit(int(not leave_room(fabric, range(3012, 3040), held)))
