"""What a peer has yet to hear of a group outlasts a power cut of the host that knows it."""
import os
import shutil
import signal
from typing import Callable

import pytest

from c_api import ABORTED, OK, Library, Rank, check_sum, failure_of
from fabrics import PATIENCE, Fabric, wait_for
from test_api_endings import status_of
from test_api_joint_outcomes import BlockedReceive
from test_api_queues import numbers

pytestmark = pytest.mark.sanitized


def kill(fabric: Fabric, host: int) -> None:
    earlier = fabric.pid(f"host{host}")
    fabric.run("fault", "kill", f"host{host}")
    wait_for(lambda: fabric.pid(f"host{host}") != earlier)


def lose_power(fabric: Fabric, host: int, ranks: list[Rank]) -> None:
    """The ranks end, and all that lies beside the socket is lost. They have no time to save more."""
    folder = fabric.socket(host).parent
    kill(fabric, host)
    saved = {path: path.read_bytes() for path in folder.glob("state/intents/*/*")}
    for rank in ranks:
        rank.client.close()
    for path in folder.glob("state/intents/*/*"):
        path.write_bytes(saved.get(path, b""))
    shutil.rmtree(folder / "aborts")
    for name in "memberships", "presence":
        (folder / name).unlink()


@pytest.mark.parametrize("daemon", ["up", "frozen"])
def test_an_abort_that_has_returned_keeps_its_reason(fabric: Fabric, library: Library, daemon: str) -> None:
    waiter, quitter = ranks = library.form(fabric, [0, 2], PATIENCE / 2)
    check_sum(ranks, 10)
    kill(fabric, 0)
    if daemon == "frozen":
        os.kill(fabric.pid("host2"), signal.SIGSTOP)
    quitter.abort("for a reason")
    lose_power(fabric, 2, [quitter])
    fabric.run("fault", "heal")
    failure = failure_of(waiter.barrier().wait)
    assert failure.status == ABORTED and "for a reason" in str(failure)


@pytest.mark.parametrize("part", [lambda rank: rank.client.close(),
                                  lambda rank: rank.library.raw.weft_prepare_exit(rank.client.handle)],
                         ids=["disconnect", "prepare_exit"])
def test_a_send_hears_of_its_success_from_a_rank_that_has_gone(fabric: Fabric, library: Library,
                                                               part: Callable[[Rank], None]) -> None:
    sender, receiver = library.form(fabric, [0, 2], PATIENCE / 2)
    send, receive = sender.send(numbers(1000), 1), BlockedReceive(receiver)
    assert receive.is_writing.wait(PATIENCE)
    kill(fabric, 0)
    assert receive.end(True) == OK
    part(receiver)
    lose_power(fabric, 2, [receiver])
    fabric.run("fault", "heal")
    assert status_of(send) == OK
