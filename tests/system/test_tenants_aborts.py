"""A tenant's aborts outlive its daemon too, in a file that is not on the daemon's disk."""
import os
from pathlib import Path
from typing import Callable

import pytest

from c_api import Client
from fabrics import Fabric, wait_for
from test_departures import TIMEOUT, check_that_an_abort_outlives_its_client
from test_send_unawaited import check_that_a_send_lost_with_a_frozen_daemon_is_listed
from test_tenants import ALICE, connect, fabric, folder  # Fixtures too.

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


def test_a_tenants_abort_outlives_its_client(fabric: Fabric, connect: Callable[[int, int], Client]) -> None:
    hosts = [0, 2, 3]
    clients = [connect(ALICE, host) for host in hosts]
    key = clients[0].draw_id()
    ranks = [client.join(key, rank, hosts, TIMEOUT) for rank, client in enumerate(clients)]
    link = fabric.directory / f"host3/aborts/{ALICE}"
    wait_for(link.exists, "the log")
    log = link.resolve()
    assert not log.is_relative_to(fabric.directory)
    check_that_an_abort_outlives_its_client(fabric, ranks, "kill")
    wait_for(lambda: not log.exists(), "the log to be removed")


def test_so_does_a_send_that_it_leaves_to_a_frozen_daemon(fabric: Fabric, connect: Callable[[int, int], Client], folder: Path) -> None:
    (source := folder / "weights").write_text("step 9")
    client = connect(ALICE, 1)
    wait_for((fabric.directory / f"host1/aborts/{ALICE}").exists, "the log")
    check_that_a_send_lost_with_a_frozen_daemon_is_listed(fabric, client, "host1", source)
