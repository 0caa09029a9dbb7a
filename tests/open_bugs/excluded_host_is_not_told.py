"""A host that was cut off never learns that it is out, if its group has since changed twice and all other daemons have restarted.

In the control the group changes once."""
import os, sys
import wlib
from wlib import step

library = wlib.load(sys.argv[1])
EXCLUDED, HOSTS = 10, [0, 1, 2, 3]


def is_told(fabric: wlib.Fabric, changes_twice: bool) -> bool:
    group_id = os.urandom(16)
    *others, cut = groups = [fabric.client(host).join(group_id, host, HOSTS, 3) for host in HOSTS]
    assert step(groups) == {0}
    fabric.fault("down", "host3-leaf1")
    assert step(others) == {0}
    if changes_twice:
        library.weft_group_destroy(others.pop().h)
        assert step(others) == {0}
    for host in HOSTS[:-1]:
        fabric.fault("kill", f"host{host}", "--for", "20ms")
    assert step(others) == {0}
    fabric.fault("heal")
    answer = any(step([cut]) == {EXCLUDED} for _ in range(3))
    print(f"changes twice: {changes_twice}; is told: {answer}")
    return answer


with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=2) as fabric:
    control, case = is_told(fabric, False), is_told(fabric, True)
sys.exit(int(not case) if control else 2)
