"""Forming a PyTorch group waits for nothing that cannot come, and harms no other group or job."""
import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch.distributed as dist

import weft
from fabrics import Fabric, wait_for
from jobs import Job, await_ranks, start_case, succeed
from weft.torch_backend import rendezvous


def take_daemon_out(fabric: Fabric, fault: str) -> None:
    status = Path(f"/proc/{fabric.pid('host0')}/status")
    fabric.run("fault", fault, "host0")
    wait_for(lambda: fabric.pid("host0") is None if fault == "kill" else "State:\tT" in status.read_text(), "the fault")


@pytest.mark.parametrize("case", ["with_a_bound_device", "after_a_death", "after_a_departure", "after_a_second_death",
                                  "beside_a_rank_that_has_done_its_part", "after_a_change_of_folder"])
def test_case(fabric: Fabric, tmp_path: Path, case: str) -> None:
    succeed(start_case(fabric, tmp_path, "forming", case, [0, 1, 2]))


@pytest.mark.parametrize("case, word, fault", [
    ("interrupted_without_a_daemon", "ready 0", "kill"),
    ("interrupted_without_a_daemon", "ready 0", "pause"),
    ("short_timeout_without_a_daemon", "formed", "pause"),
])
def test_case_in_an_outage(fabric: Fabric, tmp_path: Path, case: str, word: str, fault: str) -> None:
    job = start_case(fabric, tmp_path, "forming", case, [0])
    wait_for((tmp_path / word).exists, "the rank")
    take_daemon_out(fabric, fault)
    (tmp_path / "out").touch()
    wait_for(lambda: (tmp_path / "given up").exists() or job.processes[0].poll() is not None, "the rank to give up")
    fabric.run("fault", "heal")
    succeed(job)


def test_a_restarted_rank_replaces_the_answer_of_its_dead_predecessor() -> None:
    def meet(rank: int) -> list[int]:
        if rank == 1:
            store.wait([f"{b'id'.hex()}/hosts"])
        return rendezvous.meet(SimpleNamespace(host=rank + 5, draw_group_id=lambda: b"id"), store, rank, 2, timeout=30)[1]

    (store := dist.HashStore()).set(f"{b'id'.hex()}/1", "6 dead")
    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(meet, range(2))) == [[5, 6]] * 2


@pytest.mark.parametrize("size, its_round", [(3, 2), (2, 1), (3, None)])
def test_a_worker_of_an_earlier_round_takes_no_rank(size: int, its_round: int | None) -> None:
    def meet(host: int, rank: int, size: int, timeout: float, torchrun_round: int | None) -> list[int]:
        client = SimpleNamespace(host=host, draw_group_id=lambda: b"id")
        return rendezvous.meet(client, store, rank, size, timeout, torchrun_round=torchrun_round)[1]

    store = dist.HashStore()
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(meet, 5, 0, 2, 30, 2)
        store.wait(["offer"])
        with pytest.raises(weft.TimedOutError, match="last seen with 2 ranks"):
            meet(9, 1, size, 0.2, its_round)
        assert meet(6, 1, 2, 30, 2) == first.result() == [5, 6]


def test_an_agent_hears_of_a_group_of_all_workers_beside_another_backend(fabric: Fabric, tmp_path: Path) -> None:
    job, script = Job(fabric, tmp_path / "job"), ("import torch.distributed as d; d.init_process_group('gloo', store=d.HashStore(), "
                                                  "rank=0, world_size=1); d.new_group(backend='weft')")
    job.start(2, "-c", script, WORLD_SIZE="1", WEFT_TORCHRUN_ROUND="0", WEFT_TORCHRUN_HOSTS=str(tmp_path / "hosts"),
              GLOO_SOCKET_IFNAME="lo")
    succeed(job)
    assert (tmp_path / "hosts").read_text() == "2"


def test_the_first_group_waits_for_its_daemon(fabric: Fabric, tmp_path: Path) -> None:
    take_daemon_out(fabric, "pause")
    job = start_case(fabric, tmp_path, "forming", "with_a_bound_device", [0])
    wait_for(lambda: "waiting for this host's daemon" in job.output(0) or job.processes[0].poll(), "the rank to say so")
    fabric.run("fault", "heal")
    succeed(job)


def test_a_jobs_groups_leave_the_last_places_to_other_jobs(fabric: Fabric, tmp_path: Path) -> None:
    def can_connect() -> bool:
        with contextlib.suppress(weft.UnavailableError), weft.connect(fabric.socket(0)):
            return True
        return False

    job = start_case(fabric, tmp_path, "forming", "places_are_left_for_other_jobs", [0])
    await_ranks(job, tmp_path)
    wait_for((tmp_path / "formed").exists, "the groups")
    wait_for(can_connect, "a place")
    (tmp_path / "connected").touch()
    succeed(job)
