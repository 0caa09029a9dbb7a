"""A join that times out on a frozen daemon fails its client's idle group too. The control is a question."""
import os
import signal
import sys
from typing import Callable

import apilib
from c_api import Client, check_sum, failure_of


def breaks_client(action: Callable[[Client, bytes], object]) -> bool:
    ranks = library.form(fabric, [0, 2])
    check_sum(ranks, 10)
    client, group_id = ranks[0].client, ranks[0].client.draw_id()
    os.kill(daemon := fabric.pid("host0"), signal.SIGSTOP)
    print(failure_of(lambda: action(client, group_id)))
    os.kill(daemon, signal.SIGCONT)
    return bool(library.raw.weft_is_broken(client.handle))


with apilib.running(sys.argv[1]) as (fabric, library):
    assert not breaks_client(lambda client, _: client.find_host("host1", 1.0))
    shows = breaks_client(lambda client, group_id: client.join(group_id, 0, [0, 2], 1.0))
sys.exit(shows)
