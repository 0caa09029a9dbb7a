"""The daemon may not use userfaultfd. A tenant lends half its share, the daemon is killed with `weft-watches`, and the tenant lends as much again.

In the control only the daemon is killed, and the second loan is refused.
"""
import contextlib
import os
import resource
import sys
import tempfile
from pathlib import Path

import fileslib

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
from fabrics import Fabric
from seccomp import forbidding
from test_tenants_in_containers import SHARE, kill_watcher_of_host1
from test_tenants_memory import FIRST, Lender, restart_host1


def lends_again(loses_watches: bool) -> bool:
    with tempfile.TemporaryDirectory() as root, contextlib.closing(Fabric(Path(fileslib.CHECKOUT, "build/weft"), Path(root, "fabric"))) as fabric:
        os.chmod(root, 0o755)
        fabric.up("--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1, under=forbidding("userfaultfd"))
        resource.prlimit(fabric.pid("host1"), resource.RLIMIT_RSS, (4 * SHARE, 4 * SHARE))
        first = Lender(fabric, host=1)
        assert first.copy(FIRST, SHARE // 2)
        if loses_watches:
            kill_watcher_of_host1(fabric)
        restart_host1(fabric, SHARE)
        return Lender(fabric, host=1).copy(FIRST, SHARE // 2)


def test() -> bool:
    assert os.geteuid() == 0, "only root can act as another user"
    assert not lends_again(loses_watches=False), "the control failed"
    return lends_again(loses_watches=True)


fileslib.main(test)
