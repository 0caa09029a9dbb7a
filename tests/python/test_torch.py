"""The torch.distributed backend on a running fabric."""
import os
import random
import re
import signal
import time
from pathlib import Path

import pytest

from fabrics import Fabric, wait_for
from jobs import Job

HERE = Path(__file__).parent
EXAMPLE = HERE.parent.parent / "python/examples/train_ddp.py"

# Importing PyTorch twenty times on two cores is slow.
pytestmark = pytest.mark.timeout(900)


def assert_same_losses(job, reference, steps):
    losses = job.losses()
    assert sorted(losses) == list(range(steps))
    assert losses == pytest.approx(reference.losses(), rel=1e-4)
    assert losses[steps - 1] < losses[0] / 2


def test_every_collective_gives_gloos_answer(fabric, tmp_path):
    job = Job(fabric, tmp_path / "job").start_ranks([0, 0, 2, 3, 2], HERE / "ranks/against_gloo.py")
    job.succeed()
    assert all("all equal" in job.output(rank) for rank in range(5))


@pytest.mark.parametrize("backend, debug", [("weft", "OFF"), ("weft", "DETAIL"),
                                            ("cpu:weft,cuda:gloo", "OFF"), ("cpu:weft,cuda:gloo", "DETAIL")])
def test_what_gloo_lacks(fabric: Fabric, tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
                         backend: str, debug: str) -> None:
    monkeypatch.setenv("TORCH_DISTRIBUTED_DEBUG", debug)
    job = Job(fabric, tmp_path / "job").start_ranks([0, 0, 2, 3], HERE / "ranks/beyond_gloo.py", backend)
    assert "all well" in job.succeed().output(0)


def test_pytorchs_own_suite_passes_whatever_it_passes_with_gloo(fabric, tmp_path):
    sockets = ":".join(str(fabric.socket(host)) for host in [0, 2, 0])
    job = Job(fabric, tmp_path / "job")
    passed = []
    for index, backend in enumerate(["gloo", "weft"]):
        job.start(0, "-m", "pytest", HERE / "pytorchs_suite.py", "-rfEp", "-pno:cacheprovider",
                  f"--basetemp={tmp_path / backend}", BACKEND=backend, WEFT_SOCKETS=sockets)
        job.processes[index].wait()
        passed.append(set(re.findall(r"^PASSED (\S+)", job.output(index), re.MULTILINE)))
    assert job.processes[1].returncode == 0, job.output(1)
    assert passed[0] and passed[1] >= passed[0] and len(passed[1]) >= 90


@pytest.mark.parametrize("script, backend", [
    ("training_tools.py", "weft"),
    ("training_tools.py", "cpu:weft,cuda:gloo"),  # NCCL cannot start without a GPU.
    ("hugging_face.py", "weft"),
])
def test_what_is_built_on_torch_distributed(fabric, tmp_path, script, backend):
    job = Job(fabric, tmp_path / "job")
    job.start_ranks([0, 2], HERE / "ranks" / script, backend, tmp_path / "shared").succeed()
    assert all("all well" in job.output(rank) for rank in range(2))


def test_training_matches_gloo_through_a_blackhole_and_a_daemons_death(fabric, tmp_path):
    ranks_by_host = {0: 8, 1: 1, 2: 8, 3: 2}
    script = EXAMPLE, "--steps=100"
    gloo = Job(fabric, tmp_path / "gloo").start_torchrun(ranks_by_host, *script, "--backend=gloo")
    gloo.succeed()

    job = Job(fabric, tmp_path / "weft").start_torchrun(ranks_by_host, *script)
    job.wait_for_step(2)
    fabric.run("fault", "blackhole", "leaf0>spine1")
    job.wait_for_step(20)
    daemon = fabric.pid("host2")
    os.kill(daemon, signal.SIGKILL)
    assert max(job.losses()) < 98, "the faults came too late to test anything"

    assert_same_losses(job.succeed(), gloo, 100)
    assert fabric.pid("host2") not in (None, daemon)
    [blackhole] = fabric.run("fault", "list").stdout.splitlines()[1:]
    assert int(blackhole.split()[-1]) > 0, "the blackhole swallowed nothing"


def test_operations_of_several_steps_outlast_loss_and_many_restarts(fabric, tmp_path):
    job = Job(fabric, tmp_path / "job")
    job.start_ranks([0, 0, 2, 3, 2], HERE / "ranks/many_steps.py", tmp_path / "stop")
    job.wait_for_step(1)
    fabric.run("fault", "loss", "leaf0>spine1", "--share", 0.05)
    chance = random.Random(1)
    for _ in range(30):
        time.sleep(chance.uniform(0, 0.05))  # So that the deaths fall in different operations.
        host = chance.choice(["host0", "host2", "host3"])
        os.kill(wait_for(lambda: fabric.pid(host)), signal.SIGKILL)
        job.wait_for_step(max(job.losses()) + 2)
    (tmp_path / "stop").touch()
    job.succeed()


def test_a_dead_rank_is_named_on_all_the_others(fabric, tmp_path):
    job = Job(fabric, tmp_path / "job").start_ranks([0, 0, 1, 2, 2], EXAMPLE, "--steps=1000000")
    job.wait_for_step(3)
    job.processes[3].kill()
    for rank in [0, 1, 2, 4]:
        assert job.processes[rank].wait() == 1, job.output(rank)
        assert "PeerLostError: rank 3" in job.output(rank)


def test_torchrun_restarts_after_a_rank_dies_and_carries_on(fabric, tmp_path):
    ranks_by_host = {0: 2, 2: 2}
    script = EXAMPLE, "--steps=100"
    gloo = Job(fabric, tmp_path / "gloo").start_torchrun(ranks_by_host, *script, "--backend=gloo")
    job = Job(fabric, tmp_path / "weft").start_torchrun(
        ranks_by_host, *script, f"--checkpoint={tmp_path / 'checkpoint'}", restarts=1)
    job.wait_for_step(5)
    agent = job.processes[1].pid
    workers = Path(f"/proc/{agent}/task/{agent}/children").read_text().split()
    os.kill(int(workers[-1]), signal.SIGKILL)

    assert_same_losses(job.succeed(), gloo.succeed(), 100)
    assert "PeerLostError: rank 3" in job.output(0)
