"""Scripts whose groups lose or gain ranks. The arguments are a case's name and a folder."""
import os
import signal
import sys
from datetime import timedelta
from pathlib import Path
from typing import Callable, Sequence

import pytest
import torch
import torch.distributed as dist
from torch.distributed.distributed_c10d import SHRINK_ABORT

import weft
from weft.torch_backend.elastic import ElasticJob
from weft.torch_backend.lobby import Lobby

ME, SIZE = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
FOLDER = Path(sys.argv[2])
STORE = dist.FileStore(str(FOLDER / "store"))  # It must outlast rank 0.


def start(reconfigures: bool = False) -> None:
    dist.init_process_group("weft", store=STORE, rank=ME, world_size=SIZE, enable_reconfigure=reconfigures)


def meet(name: str, members: Sequence[int], value: str = "") -> list[str]:
    STORE.set(f"{name}/{ME}", value)
    return [STORE.get(f"{name}/{each}").decode() for each in members]


def assert_members(members: Sequence[int], group: dist.ProcessGroup | None = None) -> None:
    group = group or dist.group.WORLD
    assert (group.rank(), group.size()) == (members.index(ME), len(members))
    gathered = [torch.zeros(1, dtype=torch.int64) for _ in members]
    dist.all_gather(gathered, torch.tensor([ME]), group)
    assert torch.cat(gathered).tolist() == list(members)
    dist.all_reduce(sparse := torch.eye(2).to_sparse(), group=group)
    assert sparse.to_dense().equal(len(members) * torch.eye(2))


def reconfigure(uuid: int, members: Sequence[int], kind: type = list) -> list[str]:
    handles = meet(f"handles {uuid}", members, dist._get_reconfigure_handle())
    dist._reconfigure(uuid, kind(handles)).wait()
    assert_members(members)
    meet(f"formed {uuid}", members)
    return handles


def lose(victim: int, members: Sequence[int]) -> None:
    meet(f"losing {victim}", members)
    if ME == victim:
        os.kill(os.getpid(), signal.SIGKILL)
    with pytest.raises((weft.PeerLostError, weft.AbortedError)):
        dist.all_reduce(torch.eye(2).to_sparse())


def commit_without_a_majority(job: ElasticJob, ranks: range) -> None:
    """Each of these commits alone."""
    for turn in ranks:
        meet(f"turn {turn}", range(SIZE))
        if ME == turn:
            dist.group.WORLD.set_timeout(timedelta(seconds=0.2))
            with pytest.raises(weft.TimedOutError, match="no majority"):
                job.commit()
            dist.group.WORLD.set_timeout(timedelta(minutes=5))
    meet("all turns", range(SIZE))


def shrinking() -> None:
    start()
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1, bias=False))
    sound = dist.new_group()
    if ME != 3:
        assert_members([0, 1, 2, 4], dist.shrink_group([3], sound))
    assert_members(range(5))

    lose(0, range(5))  # Rank 1 is on its host, and stays.
    dist.shrink_group([0], shrink_flags=SHRINK_ABORT)
    assert_members([1, 2, 3, 4])
    assert_members([1, 2, 3, 4], dist.new_group())
    model._update_process_group(dist.group.WORLD)
    model(torch.tensor([float(ME)])).backward()
    assert model.module.weight.grad.item() == 2.5

    meet("trained", [1, 2, 3, 4])
    if ME != 2:  # It hangs, so the others' work is unfinished.
        stuck = dist.all_reduce(ones := torch.ones(1 << 20), async_op=True)
        meet("stuck", [1, 3, 4])
        dist.shrink_group([1], shrink_flags=SHRINK_ABORT)
        with pytest.raises(weft.AbortedError):
            stuck.wait()
        assert ones.eq(1).all()
        assert_members([1, 3, 4])
    meet("shrunk", [1, 2, 3, 4])


def roots_after_reconfiguring() -> None:
    """A subgroup's `src` is a present rank of the default group, whichever of the two has changed."""
    def assert_root(members: Sequence[int], root: int) -> None:
        dist.broadcast(came_from := torch.tensor([ME]), members.index(root), subgroup)
        assert came_from.item() == root

    start(reconfigures=True)
    reconfigure(1, range(SIZE))
    subgroup = dist.new_group([1, 2, 3, 4])
    if ME == 0:
        return
    for uuid, members in enumerate([[1, 2, 3, 4], [3, 1, 4], [4, 1, 3, 2]], 2):
        if ME in members:
            reconfigure(uuid, members)
        if 2 in members:
            assert_root(members, 2)
        meet(f"tried {uuid}", [1, 2, 3, 4])
    for uuid, rest in enumerate([[2, 3, 4], [4, 3], [4, 2]], 5):
        if ME in rest:
            dist._reconfigure(uuid, meet(f"handles {uuid}", rest, dist._get_reconfigure_handle(subgroup)), subgroup).wait()
            assert_root(members, min(rest))
        meet(f"tried {uuid}", members)
    meet("done", members)


def roots_after_a_first_reconfiguring(reconfigures: bool = False) -> None:
    """Rank 1 misses it, and returns. Rank 4 has begun alone, and so as another rank 0."""
    if ME == 4:
        dist.init_process_group("weft", store=dist.HashStore(), rank=0, world_size=1)
    else:
        dist.init_process_group("weft", store=STORE, rank=ME, world_size=4, enable_reconfigure=reconfigures)
        subgroup = dist.new_group()
    for uuid, members in enumerate([[3, 4, 0, 2], [2, 1, 4, 3, 0]]):
        if ME in members:
            reconfigure(uuid, members)
        for root in sorted({*members} - {4}) if ME != 4 else ():
            source = {"src": members.index(root)} if ME in members else {"group_src": root}
            dist.broadcast(came_from := torch.tensor([ME]), group=subgroup, **source)
            assert came_from.item() == root
        meet(f"tried {uuid}", range(SIZE))


def roots_after_forming_the_default_group() -> None:
    roots_after_a_first_reconfiguring(reconfigures=True)


def roots_of_shrunk_and_foreign_subgroups() -> None:
    start()
    groups = [dist.new_group([2, 3, 4], backend="gloo"), dist.new_group([1, 2, 3, 4])]
    if ME >= 2:
        groups[1] = dist.shrink_group([0], groups[1])
    for uuid, members in enumerate([[0, 1, 2, 3, 4], [1, 2, 3, 4], [4, 2, 3]]):
        if ME in members and uuid > 0:
            reconfigure(uuid, members)
        for group in groups if ME >= 2 else ():
            dist.broadcast(came_from := torch.tensor([ME]), members.index(3), group)
            assert came_from.item() == 3
    meet("done", range(SIZE))


def reconfiguring() -> None:
    start(reconfigures=True)
    assert dist._supports_reconfigure()
    with pytest.raises(weft.InvalidError, match="until _reconfigure"):
        dist.barrier()
    if ME != 4:
        handles = reconfigure(1, range(4), set)
        others = handles[:ME] + handles[ME + 1:]
        for uuid, wrong, words in [(1, handles, "has been used"), (2, others, "own handle"), (2, [], "own handle"),
                                   (2, handles * 2, "twice"), (2, [*handles, "gloo:0"], "not from the weft")]:
            with pytest.raises(weft.InvalidError, match=words):
                dist._reconfigure(uuid, wrong)
        assert_members(range(4))
        lose(0, range(4))
        reconfigure(2, [3, 1, 2])
    handles = reconfigure(3, [4, 3, 2, 1])

    stuck = dist.all_reduce(torch.ones(1 << 20), async_op=True) if ME == 1 else None
    meet("stuck", [1, 2, 3, 4])
    if ME == 2:
        dist.group.WORLD.abort()  # As torchft does when a step takes too long.
    if ME == 3:
        with pytest.raises(weft.TimedOutError):
            dist._reconfigure(4, handles, timeout=timedelta(seconds=0.5)).wait()
    reconfigure(5, [1, 2, 3, 4])
    if stuck is not None:
        with pytest.raises(weft.Error):
            stuck.wait()
    reconfigure(6 + ME, [ME])


def interrupted_steps() -> None:
    model = torch.nn.Linear(1, 1, bias=False)
    job = ElasticJob(STORE, SIZE, model)

    def die_if(victim: int) -> None:
        meet(f"losing {victim}", range(victim + 1))
        if ME == victim:
            os.kill(os.getpid(), signal.SIGKILL)

    def attempt(before: Callable[[], object]) -> None:
        with job.attempt() as parallel:
            model.zero_grad()
            before()
            parallel(torch.tensor([float(ME)])).backward()

    with pytest.raises(RuntimeError, match="negative"):
        attempt(lambda: torch.ones(-1))
    attempt(lambda: None)
    die_if(3)  # All hold the sum, so it stands.
    assert job.commit() and (model.weight.grad.item(), dist.get_world_size()) == (1.5, 3)
    attempt(lambda: die_if(2))
    assert not job.commit()
    attempt(lambda: None)
    assert job.commit() and (model.weight.grad.item(), job.step) == (0.5, 2)
    job.close()


def interrupted_admission() -> None:
    """Rank 2 dies in the last barrier before an admission. Rank 0 passes that barrier, and rank 1 does not."""
    meet("started", range(SIZE))
    if ME > 2:
        STORE.wait(["founded"])
    job = ElasticJob(STORE, 3, torch.nn.Linear(1, 1), timeout=timedelta(seconds=60))
    barrier = dist.barrier

    def fatal_barrier() -> None:
        dist.barrier = barrier
        barrier()
        meet("passed", range(3))
        if ME == 2:
            os.kill(os.getpid(), signal.SIGKILL)
        if ME == 1:
            barrier()

    if ME <= 2:
        dist.barrier = fatal_barrier
    train_until(job, [0, 1, *range(3, SIZE)])


def lost_invitation() -> None:
    """Rank 0 dies as it invites the fourth host, without which the rest are no majority."""
    meet("started", range(SIZE))
    if ME == 3:
        STORE.wait(["founded"])
    if ME == 0:
        Lobby.invite = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
    job = ElasticJob(STORE, 3, torch.nn.Linear(1, 1))
    train_until(job, [1, 2, 3])


def train_until(job: ElasticJob, wanted: list[int]) -> None:
    members: list[int] = []
    while sorted(members) != wanted:
        with job.attempt():
            dist.all_gather_object(members := [0] * dist.get_world_size(), ME)
        assert job.commit()
    job.close()


def losing_a_host() -> None:
    """The test cuts the last rank's cable once that rank has printed."""
    reconfigures = os.environ.get("RECONFIGURES") == "1"
    start(reconfigures)
    if reconfigures:
        reconfigure(1, range(SIZE))
    dist.barrier()
    meet("ready", range(SIZE))
    print("ready", flush=True)
    STORE.wait(["cut"])
    try:
        dist.all_reduce(torch.ones(1))
    except weft.TimedOutError as error:
        print("gave up:", error)


if __name__ == "__main__":
    globals()[sys.argv[1]]()
    print("all well", flush=True)
