"""A daemon's work for one group does not grow with the number of other groups."""
import ctypes
import os
import signal

import numpy as np
import pytest

from c_api import ABORTED, PEER_LOST, failure_of, wait_all
from fabrics import PATIENCE, wait_for

MOST_GROUPS = 4096  # Of one client.


def test_clients_of_many_groups_outlast_a_restart(fabric, library):
    """They all join again at once, and give up on a daemon that is silent for their timeout."""
    clients = [library.connect(fabric.socket(0)) for _ in range(6)]
    groups = [[client.join(os.urandom(16), 0, [0], 10) for _ in range(MOST_GROUPS)] for client in clients]
    old = fabric.pid("host0")
    fabric.run("fault", "kill", "host0", "--for", "100ms")
    wait_for(lambda: fabric.pid("host0") not in (None, old))
    wait_all([each[-1].barrier() for each in groups])


def test_a_restart_remembers_who_left_however_many_ranks_are_present(fabric, library):
    crowd = [library.connect(fabric.socket(1)) for _ in range(3)]
    for client in crowd:
        for _ in range(MOST_GROUPS):
            client.join(os.urandom(16), 0, [1])
    stayer, leaver = library.form(fabric, [0, 1], 1800)
    leaver.client.close()
    old = fabric.pid("host1")
    fabric.run("fault", "kill", "host1", "--for", "100ms")
    wait_for(lambda: fabric.pid("host1") not in (None, old))
    assert failure_of(lambda: stayer.receive(np.ones(1), 1).wait(PATIENCE)).status == PEER_LOST


def test_a_daemon_that_reads_a_clients_backlog_is_not_frozen(fabric, library):
    """Each naming visits every group, so these take seconds to read, as very many joins do."""
    client = library.connect(fabric.socket(0))
    groups = [client.join(os.urandom(16), 0, [0]) for _ in range(MOST_GROUPS)]
    for _ in range(40_000):
        library.call("name_job", client.handle, b"a job with a name that is not short")
    library.call("group_set_timeout", groups[0].handle, 1.0)
    groups[0].barrier().wait()


def form_many(fabric, library, hosts, timeout):
    """Returns a client for each rank, and more groups than their sockets hold messages."""
    clients = [library.connect(fabric.socket(host)) for host in hosts]
    keys = [os.urandom(16) for _ in range(600)]
    return clients, [[client.join(key, rank, hosts, timeout) for rank, client in enumerate(clients)] for key in keys]


@pytest.mark.parametrize("aborts", [False, True], ids=["in good order", "after an abort"])
def test_a_client_of_many_groups_leaves_while_its_daemon_is_paused(fabric, library, aborts):
    clients, groups = form_many(fabric, library, [0, 0, 0], 1800)
    os.kill(daemon := fabric.pid("host0"), signal.SIGSTOP)
    if aborts:
        for leaver, _, _ in groups:
            leaver.abort("for a reason")
    clients[0].close()
    os.kill(daemon, signal.SIGCONT)
    _, sender, receiver = groups[-1]
    has_left = ctypes.c_int()

    def exchange():
        wait_for(lambda: library.call("group_has_left", sender.handle, 0, ctypes.byref(has_left)) or has_left.value)
        wait_all([sender.send(np.ones(1), 2), receiver.receive(np.ones(1), 1)])

    if aborts:
        assert failure_of(exchange).status in (ABORTED, PEER_LOST)
    else:
        exchange()


def test_an_abort_that_found_no_room_keeps_its_reason_and_fails_no_other_group(fabric, library):
    clients, groups = form_many(fabric, library, [0, 0, 0], 1800)
    os.kill(daemon := fabric.pid("host0"), signal.SIGSTOP)
    for leaver, _, _ in groups[:-3]:
        leaver.leave()
    reasons = ["a bad batch", "a long story " * 100]
    for (leaver, _, _), reason in zip(groups[-2:], reasons):
        leaver.abort(reason)
    clients[0].close()
    os.kill(daemon, signal.SIGCONT)
    for (_, stayer, _), reason in zip(groups[-2:], reasons):
        failure = failure_of(lambda: stayer.receive(np.ones(1), 0).wait(PATIENCE))
        assert failure.status == ABORTED and reason[:100] in str(failure)
    _, sender, receiver = groups[-3]
    wait_all([sender.send(np.ones(1), 2), receiver.receive(np.ones(1), 1)])


def test_a_restart_hears_of_departures_that_the_last_daemon_never_read(fabric, library):
    _, groups = form_many(fabric, library, [0, 1], 1800)
    os.kill(daemon := fabric.pid("host0"), signal.SIGSTOP)
    for leaver, _ in groups:
        leaver.leave()
    os.kill(daemon, signal.SIGKILL)
    assert failure_of(lambda: groups[0][1].barrier().wait(PATIENCE)).status == PEER_LOST
