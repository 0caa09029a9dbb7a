"""A send that has failed at its sender stays in `weft status` as a stalled operation of its receiver, until its timeout.

The control then cancels it."""
import json
import os
import sys
import tempfile
import time

import apilib
from c_api import failure_of
from fabrics import wait_for


def is_listed() -> bool:
    return bool(json.loads(fabric.run("status", "--json", status=None).stdout)["operations"])


with apilib.running(sys.argv[1]) as (fabric, library), tempfile.NamedTemporaryFile() as source:
    source.write(os.urandom(32 << 20))
    source.flush()
    fabric.run("fault", "degrade", "leaf1>host3", "--share", 0.3)
    request = library.connect(fabric.socket(0)).send_file("changed", 3, os.fsencode(source.name), "changed", 600)
    wait_for(lambda: any((fabric.directory / "host3/state/transfers").glob("partial/*")), "the transfer to begin")
    source.truncate(1)
    failure_of(request.wait)
    time.sleep(5)
    stays = is_listed()
    fabric.run("send", "--cancel", "--id", "changed", "--from", "host0", "--to", "host3")
    wait_for(lambda: not is_listed(), "the cancellation to clear it")
print(stays)
sys.exit(stays)
