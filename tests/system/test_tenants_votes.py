"""Two users have groups with the same id. Neither has any part in the other's vote."""
import contextlib
import os
import shutil
from pathlib import Path

import pytest

from c_api import LONG, Library, on_each, wait_all
from fabrics import PATIENCE, Fabric
from surviving import Job, Player, job
from test_tenants import ALICE, MALLORY, acting_as, fabric, folder

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")

GROUP_ID = bytes(range(16))


def form_as(user: int, job: Job, fabric: Fabric, group_id: bytes) -> list[Player]:
    with acting_as(user):
        clients = [job.connect(fabric.socket(host)) for host in range(4)]
    players = [Player(client.join(group_id, rank, range(4), timeout=10 * LONG)) for rank, client in enumerate(clients)]
    job.on_each(players, lambda each: each.group.barrier().wait())
    return players


def test_one_users_vote_decides_nothing_for_another(fabric: Fabric, job: Job, program: Path, tmp_path: Path) -> None:
    alice = form_as(ALICE, job, fabric, GROUP_ID)
    alice[3].group.close()
    waiting = [job.pool.submit(each.group.shrink, 5) for each in alice[:2]]

    # One copy of the library lets no id be used twice.
    with contextlib.closing(Library(shutil.copy(program.with_name("libweft.so"), tmp_path))) as library:
        with acting_as(MALLORY):
            mallory = [library.connect(fabric.socket(host)).join(GROUP_ID, host, range(4)) for host in range(4)]
        wait_all([each.barrier() for each in mallory])
        mallory.pop(2).leave()
        for smaller in on_each(mallory, lambda each: library.make("group_shrink", each.handle, 1, 0.0, None)):
            assert [library.raw.weft_group_host(smaller, rank) for rank in range(4)] == [0, 1, 3, -1]
    assert not any(each.done() for each in waiting)

    shrunk = [alice[2].group.shrink(6), *(each.result(PATIENCE) for each in waiting)]
    assert [(group.hosts, least) for group, least in shrunk] == [([0, 1, 2], 5)] * 3
    assert job.step([Player(group) for group, _ in shrunk], 1) == (0, 1, 2)


def test_one_users_many_groups_do_not_make_another_wait_for_a_rank_that_is_gone(fabric: Fabric, job: Job) -> None:
    *alice, gone = form_as(ALICE, job, fabric, bytes(range(1, 17)))
    gone.group.close()
    with acting_as(MALLORY):
        mallory = job.connect(fabric.socket(3))
    for _ in range(2000):
        mallory.join(mallory.draw_group_id(), 0, [3], timeout=LONG).close()
    assert job.on_each(alice, lambda each: each.group.shrink()[0].hosts) == [[0, 1, 2]] * 3
