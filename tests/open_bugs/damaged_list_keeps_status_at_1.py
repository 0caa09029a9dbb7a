"""Once both copies of a host's list of failed sends are damaged, `weft status` exits with 1 for a week.

The notice of the damage is listed as a failed send, but has no identity by which to cancel it. In the control one copy is
damaged, and cancelling the send that the other lists clears it."""
import sys
import time
from pathlib import Path

import apilib
from fabrics import wait_for
from test_api_power_cuts import kill
from test_send_fates import fail_unseen


def stays_listed(damaged_copies: int) -> bool:
    with apilib.running(sys.argv[1]) as (fabric, library):
        def is_listed() -> bool:
            status = fabric.run("status", status=None)
            return status.returncode == 1 and "Sends that failed" in status.stdout

        def is_stored(copy: Path) -> bool:
            return copy.exists() and b"refused" in copy.read_bytes()

        copies = [fabric.directory / f"host0/state/transfers/failed.{number}" for number in (0, 1)]
        fail_unseen(library, client := library.connect(fabric.socket(0)), "refused")
        client.close()
        wait_for(lambda: all(map(is_stored, copies)), "the failure to be stored")
        kill(fabric, 0)
        for copy in copies[:damaged_copies]:
            copy.write_bytes(b"x" * copy.stat().st_size)
        fabric.run("fault", "heal")
        wait_for(is_listed, "the status to list a failure")
        for identity in "refused", "(unknown)":
            fabric.run("send", "--cancel", "--id", identity, "--from", "host0", "--to", "host0", status=None)
        time.sleep(1)
        return is_listed()


assert not stays_listed(1)
sys.exit(stays_listed(2))
