"""How processes wait at a store to be admitted to an ElasticJob."""
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import timedelta
from typing import Iterator

import pytest
import torch.distributed as dist

import weft
from fabrics import PATIENCE, Fabric, wait_for
from weft.torch_backend.lobby import Lobby, Offer, choose_founders

pytestmark = pytest.mark.timeout(900)

OFFER = Offer(2, b"ticket")


@pytest.fixture
def lobbies(fabric: Fabric, monkeypatch: pytest.MonkeyPatch) -> Iterator[tuple[dist.Store, Lobby, Lobby]]:
    """Those of rank 0 and of a newcomer, with their store."""
    monkeypatch.setenv("WEFT_SOCKET", str(fabric.socket(OFFER.host)))
    store = dist.HashStore()
    leader, newcomer = Lobby(store), Lobby(store)
    leader.lead([0, 1])
    yield store, leader, newcomer
    leader.close()
    leader.stop()
    newcomer.stop()


def test_offers_are_found_while_the_job_is_in_a_step(lobbies: tuple[dist.Store, Lobby, Lobby]) -> None:
    store, leader, newcomer = lobbies
    waiting = ThreadPoolExecutor(1).submit(newcomer.await_invitation, OFFER.ticket, PATIENCE)
    wait_for(lambda: int(store.get("round")) > 2)
    leader.invite(wait_for(leader.take_offers), b"invitation")
    assert leader.take_offers() == [] and waiting.result(PATIENCE) == b"invitation"


def test_a_host_with_a_wrong_mtu_makes_no_offer(fabric: Fabric, lobbies: tuple[dist.Store, Lobby, Lobby]) -> None:
    store, _, newcomer = lobbies
    fabric.run("fault", "blackhole", "host2-leaf1", "--over", "1000B")
    store.wait(["hosts"])
    with pytest.raises(weft.TimedOutError):
        ThreadPoolExecutor(1).submit(newcomer.await_invitation, OFFER.ticket, 2).result(PATIENCE)
    assert not store.check(["offers/0"])


def test_a_newcomer_waits_on_while_its_daemon_is_down(fabric: Fabric, lobbies: tuple[dist.Store, Lobby, Lobby]) -> None:
    _, leader, newcomer = lobbies
    fabric.run("fault", "kill", "host2")
    wait_for(lambda: fabric.pid("host2") is None)
    waiting = ThreadPoolExecutor(1).submit(newcomer.await_invitation, OFFER.ticket, PATIENCE)
    assert not wait([waiting], timeout=2).done, waiting.exception()
    fabric.run("fault", "heal")
    leader.invite(wait_for(leader.take_offers), b"invitation")
    assert waiting.result(PATIENCE) == b"invitation"


def test_a_founder_that_has_died_is_replaced() -> None:
    store = dist.HashStore()
    with pytest.raises(RuntimeError):
        choose_founders(store, 2, "dead", timedelta(seconds=0.01))
    with ThreadPoolExecutor(2) as pool:
        chosen = pool.map(lambda handle: choose_founders(store, 2, handle, timedelta(seconds=PATIENCE)), "ab")
        assert list(chosen) == [{"a", "b"}] * 2


def test_a_process_ends_beside_a_silent_store() -> None:
    script = """
import threading, torch.distributed as dist
from weft.torch_backend.lobby import Lobby

class Silent(dist.HashStore):
    def set(self, key, value):
        threading.Event().wait()

Lobby(Silent()).close()
"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=PATIENCE)
