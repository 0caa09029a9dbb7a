"""One `weft cabling apply` removes the only spine and adds one that is dead. It calls the first safe to unplug.

In the control the same change takes two steps, and the removal is refused."""
import sys
import time

import apilib


def is_confirmed(*steps: list[int]) -> bool:
    with apilib.running(sys.argv[1]) as (fabric, _):
        def apply(spines: list[int]) -> bool:
            cables = [f"leaf{host // 2} -- host{host}" for host in range(4)]
            cables += [f"leaf{leaf} -- spine{spine}" for leaf in (0, 1) for spine in spines]
            (drawing := fabric.directory.with_name("plan.dot")).write_text("graph {\n" + "\n".join(cables) + "\n}\n")
            fabric.run("cabling", "update", drawing)
            return fabric.run("cabling", "apply", status=None).returncode == 0

        assert apply([0])
        fabric.run("fault", "kill", "spine1")
        for spines in steps[:-1]:
            assert apply(spines)
            time.sleep(5)
        return apply(steps[-1])


assert not is_confirmed([0, 1], [1])
sys.exit(is_confirmed([1]))
