"""A daemon's work for one group does not grow with the number of other groups."""
import os

from c_api import wait_all
from fabrics import wait_for

MOST_GROUPS = 4096  # Of one client.


def test_clients_of_many_groups_outlast_a_restart(fabric, library):
    """They all join again at once, and give up on a daemon that is silent for their timeout."""
    clients = [library.connect(fabric.socket(0)) for _ in range(6)]
    groups = [[client.join(os.urandom(16), 0, [0], 10) for _ in range(MOST_GROUPS)] for client in clients]
    old = fabric.pid("host0")
    fabric.run("fault", "kill", "host0", "--for", "100ms")
    wait_for(lambda: fabric.pid("host0") not in (None, old))
    wait_all([each[-1].barrier() for each in groups])
