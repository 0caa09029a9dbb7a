"""A call that gives a frozen daemon up fails its own group, and not its client's others."""
import os
import signal

import pytest

from c_api import OK, UNAVAILABLE, Library, check_sum, failure_of, wait_all
from fabrics import Fabric
from test_api_endings import status_of
from test_api_queues import numbers

pytestmark = pytest.mark.sanitized


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("daemon_ends_by", [signal.SIGCONT, signal.SIGKILL], ids=["waking", "a restart"])
def test_other_groups_go_on(fabric: Fabric, library: Library, daemon_ends_by: int, is_shared: bool) -> None:
    clients, count = [library.connect(fabric.socket(host)) for host in (0, 2)], 1 << 18
    hasty, idle, patient = [[client.join(group_id, rank, [0, 2]) for rank, client in enumerate(clients)]
                            for group_id in [clients[0].draw_id() for _ in range(3)]]
    check_sum(hasty, 10)
    library.call("group_set_timeout", hasty[0].handle, 4.0)
    source, target, kept = [clients[0].share(each) if is_shared else each for each in (numbers(count, 1), numbers(count), numbers(10, 5))]
    daemon = fabric.pid("host0")
    os.kill(daemon, signal.SIGSTOP)
    waiting = patient[0].allreduce(kept, kept)
    given_up = [hasty[0].allreduce(source, target), hasty[0].receive(numbers(10), 1), hasty[0].barrier()]
    theirs = hasty[1].allreduce(numbers(count, 2), their_sum := numbers(count))
    assert [failure_of(each.wait).status for each in given_up] == [UNAVAILABLE] * 3
    assert (source == 1).all()
    source[:], target[:] = 100, 7
    if daemon_ends_by == signal.SIGCONT:
        os.kill(daemon, signal.SIGCONT)
    else:
        fabric.run("fault", "kill", "host0", "--for", "20ms")

    assert status_of(theirs) != OK or (their_sum == 3).all()
    wait_all([waiting, patient[1].allreduce(numbers(10, 1), numbers(10))])
    check_sum(idle, count)
    assert (kept == 6).all() and (source == 100).all() and (target == 7).all()
    wait_all([idle[0].allreduce(source[:1000], target[:1000]), idle[1].allreduce(numbers(1000, 1), numbers(1000))])
    assert (target[:1000] == 101).all() and (target[1000:] == 7).all()
    for each in (source, target) if is_shared else ():
        clients[0].free(each)
    check_sum(idle, count)


@pytest.mark.parametrize("daemon_ends_by", [signal.SIGCONT, signal.SIGKILL], ids=["waking", "a restart"])
def test_a_question_fails_alone(fabric: Fabric, library: Library, daemon_ends_by: int) -> None:
    ranks = library.form(fabric, [0, 2])
    check_sum(ranks, 10)
    os.kill(daemon := fabric.pid("host0"), signal.SIGSTOP)
    assert failure_of(lambda: ranks[0].client.find_host("host1", 1.0)).status == UNAVAILABLE
    waiting = ranks[0].allreduce(total := numbers(10, 1), total)  # The late answer must not end it.
    if daemon_ends_by == signal.SIGCONT:
        os.kill(daemon, signal.SIGCONT)
    else:
        fabric.run("fault", "kill", "host0", "--for", "20ms")
    assert ranks[0].client.find_host("host3") == 3
    wait_all([ranks[1].allreduce(numbers(10, 2), numbers(10)), waiting])
    assert (total == 3).all()
