"""A group waits out its timeout for a newcomer that drew its ticket, and went, while its daemon was down.

In the control the daemon is up."""
import ctypes, os, sys, time
import wlib

library = wlib.load(sys.argv[1])


def is_missed(fabric: wlib.Fabric, is_down: bool) -> bool:
    group, newcomer = fabric.client(0).join(os.urandom(16), 0, [0], 6), fabric.client(1)
    assert group.barrier().wait() == "OK"
    if is_down:
        fabric.fault("kill", "host1")
        time.sleep(0.5)
    wlib.ck(library.weft_draw_ticket(newcomer.h, ticket := ctypes.create_string_buffer(16)))
    newcomer.close()
    fabric.fault("heal")
    wlib.ck(library.weft_group_admit(group.h, ticket, ctypes.c_size_t(1)))
    print(result := group.barrier().wait())
    return result == "PEER_LOST"


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=1) as fabric:
    control, unheard = [is_missed(fabric, is_down) for is_down in (False, True)]
sys.exit(2 if not control else int(not unheard))
