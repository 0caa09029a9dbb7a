"""PyTorch jobs that lose ranks and hosts, and go on."""
import os
import signal
import subprocess
import sys
from datetime import timedelta
from pathlib import Path

import pytest
import torch.distributed as dist

import weft
from elastic_jobs import ElasticRanks
from fabrics import Fabric, wait_for
from jobs import Job, free_port
from weft.torch_backend.groups import unreachable_timeout

HERE = Path(__file__).parent
SCRIPT = HERE / "ranks/new_ranks.py"

pytestmark = pytest.mark.timeout(900)


def assert_success(job: Job, ranks: list[int]) -> None:
    survivors = [job.processes[rank] for rank in ranks]
    wait_for(lambda: any(each.poll() for each in survivors) or all(each.poll() == 0 for each in survivors))
    assert all(each.poll() == 0 for each in survivors), "\n".join(map(job.output, ranks))


@pytest.mark.parametrize("case", ["shrinking", "reconfiguring", "roots_after_reconfiguring"])
def test_a_group_goes_on_without_rank_0(fabric: Fabric, tmp_path: Path, case: str) -> None:
    job = Job(fabric, tmp_path / "job").start_ranks([0, 0, 2, 3, 2], SCRIPT, case, tmp_path)
    assert_success(job, [1, 2, 3, 4])


@pytest.mark.parametrize("case", ["roots_after_a_first_reconfiguring", "roots_after_forming_the_default_group",
                                  "roots_of_shrunk_and_foreign_subgroups"])
def test_a_subgroup_follows_the_first_change_of_ranks(fabric: Fabric, tmp_path: Path, case: str) -> None:
    job = Job(fabric, tmp_path / "job").start_ranks([0, 0, 2, 3, 2], SCRIPT, case, tmp_path)
    assert_success(job, [0, 1, 2, 3, 4])


def test_an_interrupted_step_stands_only_if_all_hold_its_sum(fabric: Fabric, tmp_path: Path) -> None:
    job = Job(fabric, tmp_path / "job").start_ranks([0, 1, 2, 3], SCRIPT, "interrupted_steps", tmp_path)
    assert_success(job, [0, 1])


@pytest.mark.parametrize("newcomers", [1, 3], ids=["one newcomer", "more than survive"])
def test_a_loss_just_before_an_admission_costs_no_other_rank(fabric: Fabric, tmp_path: Path, newcomers: int) -> None:
    hosts = [0, 1, 2, *[3] * newcomers]
    job = Job(fabric, tmp_path / "job").start_ranks(hosts, SCRIPT, "interrupted_admission", tmp_path)
    assert_success(job, [0, 1, *range(3, len(hosts))])


def test_an_invitation_outlives_rank_0(fabric: Fabric, tmp_path: Path) -> None:
    assert_success(Job(fabric, tmp_path / "job").start_ranks([0, 1, 2, 3], SCRIPT, "lost_invitation", tmp_path), [1, 2, 3])


@pytest.mark.parametrize("case", ["newcomer", "some_commits_in_doubt", "all_commits_in_doubt"])
def test_the_ranks_of_an_elastic_job_keep_equal_states(fabric: Fabric, tmp_path: Path, case: str) -> None:
    job = Job(fabric, tmp_path / "job").start_ranks([0, 1, 2], HERE / "ranks/elastic_states.py", case, tmp_path)
    assert_success(job, [0, 1, 2])


@pytest.mark.parametrize("case, hosts, survivors", [
    ("failed_attempt", [0, 1, 2], [0, 1]),
    ("call_that_the_library_refuses", [0, 1], [0, 1]),
    ("call_of_a_background_thread", [0, 1], [0, 1]),
    ("asynchronous_call_of_a_background_thread", [0, 1], [0, 1]),
    ("timeout_in_a_subgroup_of_wrap", [0, 1, 2], [0, 1]),
    ("failure_that_a_callback_hides", [0, 1, 2], [0, 1]),
    ("failure_that_nobody_waits_for", [0, 1, 2], [0, 1]),
    ("failure_in_another_group", [0, 1, 2], [0, 1, 2]),
    ("newcomer", [0, 1, 2], [0, 1, 2]),
    ("death_amid_accumulation", [0, 1, 2], [0, 1]),
    ("no_majority_amid_accumulation", [0, 1, 2], [0, 1, 2]),
    ("newcomer_amid_accumulation", [0, 1, 2], [0, 1, 2]),
    ("death_on_every_host", [0, 0], [0]),
    ("death_on_every_host", [0, 1, 0, 1], [0, 1]),
    ("death_on_every_host", [0, 0, 1], [0]),
    ("long_step_without_a_host", [0, 1, 2, 2], [0, 1, 2]),
    ("newcomer_that_dies", [0, 1, 1], [0, 1]),
    ("founder_that_never_joins", [0, 1, 2], [0, 1]),
    ("founder_that_never_joins", [0, 1, 2, 2], [0, 1]),
    ("founder_that_dies_in_the_first_barrier", [0, 1, 2], [0, 1]),
    ("early_close", [0, 0, 1, 2], [0, 1, 2, 3]),
    ("death_among_subgroups", [0, 1, 2, 3], [0, 1, 2, 3]),
    ("close_among_subgroups", [0, 1, 2, 3], [0, 1, 2, 3]),
    ("close_among_messages_of_a_subgroup", [0, 1, 2, 3], [0, 1, 2, 3]),
    pytest.param("renumbering_beside_a_save", [0, 1, 2, 3], [0, 1, 2, 3], marks=pytest.mark.xfail(reason="a known issue")),
    ("death_before_a_subgroups_first_call", [0, 1, 2, 3], [0, 1, 2, 3]),
    ("death_beside_a_background_thread", [0, 1, 2, 3], [0, 1, 2, 3]),
    ("new_subgroups_after_a_commit", [0, 0, 1, 2, 3], [0, 1, 2, 3, 4]),
    ("death_as_subgroups_are_formed", [0, 1, 2, 2, 3], [0, 1, 2, 3, 4]),
    ("subgroup_whose_ranks_are_renumbered", [0, 1, 2, 3], [0, 1, 2, 3]),
    ("slow_callback_of_a_failed_attempt", [0, 1, 2], [0, 1, 2]),
    ("close_before_a_new_subgroup", [0, 1, 2], [0, 1, 2]),
    pytest.param("call_between_steps_in_an_interrupted_subgroup", [0, 1, 2], [0, 1, 2],
                 marks=pytest.mark.xfail(reason="a known issue")),
    ("close_beside_a_last_attempt_of_some", [0, 1, 2], [0, 1, 2]),
    ("close_beside_messages", [0, 1, 2], [0, 1, 2]),
    pytest.param("failed_functional_calls", [0, 1, 2], [0, 1], marks=pytest.mark.xfail(reason="a known issue")),
    ("close_beside_an_admission", [0, 1, 2, 3], [0, 1, 2, 3]),
    ("different_calls", [0, 1], [0, 1]),
])
def test_an_elastic_job_with_lasting_gradients(
        fabric: Fabric, tmp_path: Path, case: str, hosts: list[int], survivors: list[int]) -> None:
    job = Job(fabric, tmp_path / "job").start_ranks(hosts, HERE / "ranks/elastic_gradients.py", case, tmp_path)
    assert_success(job, survivors)


@pytest.mark.parametrize("case", ["delayed_sums_and_a_death", "delayed_sums_and_a_newcomer", "python_reducer_and_a_newcomer",
                                  "death_in_inference_mode", "death_after_an_evaluation"])
def test_an_elastic_job_changes_its_wrapper(fabric: Fabric, tmp_path: Path, case: str) -> None:
    job = Job(fabric, tmp_path / "job").start_ranks([0, 1, 2], HERE / "ranks/elastic_wrappers.py", case, tmp_path)
    assert_success(job, [0, 1, 2])


@pytest.mark.parametrize("case", [
    "wait_for_a_message_of_the_last_attempt",
    pytest.param("wait_for_a_future_of_the_last_attempt", marks=pytest.mark.xfail(reason="a known issue")),
    pytest.param("poll_for_a_message_of_the_last_attempt", marks=pytest.mark.xfail(reason="a known issue")),
    "death_beside_a_receive_that_was_posted_ahead",
])
def test_an_elastic_job_with_lasting_messages(fabric: Fabric, tmp_path: Path, case: str) -> None:
    job = Job(fabric, tmp_path / "job").start_ranks([0, 1, 2], HERE / "ranks/elastic_messages.py", case, tmp_path)
    assert_success(job, [0, 1, 2])


def test_only_a_job_that_can_go_on_gives_an_unreachable_host_up(fabric: Fabric, tmp_path: Path) -> None:
    def start(name: str, **variables: str) -> Job:
        with pytest.MonkeyPatch.context() as environment:
            for variable, value in variables.items():
                environment.setenv(variable, value)
            return Job(fabric, tmp_path / name).start_ranks([0, 3], SCRIPT, "losing_a_host", tmp_path / name)

    plain = start("plain", TORCHELASTIC_MAX_RESTARTS="0")
    elastic = [start("restarts", TORCHELASTIC_MAX_RESTARTS="3"), start("reconfigures", RECONFIGURES="1")]
    for job in [plain, *elastic]:
        wait_for(lambda: "ready" in job.output(1))
    fabric.run("fault", "down", "host3-leaf1")
    for job in [plain, *elastic]:
        dist.FileStore(str(job.directory / "store")).set("cut", "")
        wait_for(lambda: "host3" in job.output(0), "the host's name in the log")
    for job in elastic:
        assert "host3" in job.succeed().output(0).split("gave up:")[1]
    fabric.run("fault", "heal")
    assert "gave up" not in plain.succeed().output(0)


@pytest.mark.parametrize("setting", ["soon", "-1", "nan", "inf"])
def test_a_wrong_timeout_for_unreachable_hosts_is_refused(monkeypatch: pytest.MonkeyPatch, setting: str) -> None:
    monkeypatch.setenv("WEFT_UNREACHABLE_TIMEOUT", "0")
    assert unreachable_timeout(can_go_on=True) == timedelta()
    monkeypatch.setenv("WEFT_UNREACHABLE_TIMEOUT", setting)
    with pytest.raises(weft.InvalidError, match="WEFT_UNREACHABLE_TIMEOUT"):
        unreachable_timeout(can_go_on=True)


def test_a_host_that_is_cut_off_stays_out_of_torchruns_rendezvous(fabric: Fabric, tmp_path: Path) -> None:
    job, port = Job(fabric, tmp_path / "job"), free_port()

    def start(host: int) -> None:
        job.start(host, "-m", "torch.distributed.run", "--nnodes=2:3", "--max-restarts=9", "--rdzv-backend=c10d",
                  f"--rdzv-endpoint=127.0.0.1:{port}", "--local-addr=127.0.0.1",
                  f"--rdzv-conf=last_call_timeout=1,is_host={int(host == 0)}",
                  HERE / "ranks/count_ranks.py", WEFT_UNREACHABLE_TIMEOUT="2")

    def wait_for_size(size: int) -> None:
        old = len(job.output(0))
        wait_for(lambda: f"{size} ranks" in job.output(0)[old:], f"a step of {size} ranks")

    fabric.run("fault", "kill", "host3")  # So its agent also misses the first round.
    for host in [0, 1, 3]:
        start(host)
    wait_for(lambda: "so torchrun stays out" in job.output(2))
    wait_for_size(2)
    fabric.run("fault", "heal")
    wait_for_size(3)
    fabric.run("fault", "down", "host3-leaf1")
    wait_for(lambda: "host3 is cut off from the fabric, so torchrun stays out" in job.output(2))
    wait_for_size(2)
    fabric.run("fault", "heal")
    wait_for_size(3)
    for spine in range(2):
        fabric.run("fault", "down", f"leaf1-spine{spine}")
    wait_for(lambda: "host3 is cut off from most of its job" in job.output(2))
    wait_for_size(2)


def test_torchrun_restarts_a_worker_that_failed_before_joining(fabric: Fabric, tmp_path: Path) -> None:
    job, port = Job(fabric, tmp_path / "job"), free_port()
    for host in 0, 2:
        job.start(host, "-m", "torch.distributed.run", "--nnodes=2", "--max-restarts=2", "--rdzv-backend=c10d",
                  f"--rdzv-endpoint=127.0.0.1:{port}", "--local-addr=127.0.0.1", f"--rdzv-conf=is_host={int(host == 0)}",
                  HERE / "ranks/fails_once_before_joining.py", tmp_path, fabric.socket(host), WEFT_SOCKET="")
    wait_for(lambda: all("all have joined" in job.output(each) for each in range(2)), "both workers to join")


NOTE_ON_A_FULL_DISK = """
import errno, os, tempfile
from weft.torch_backend import torchrun

def fail(*_, **__):
    raise OSError(errno.ENOSPC, "No space left on device")

note = torchrun._Note("WEFT_TORCHRUN_SOCKETS")
tempfile.tempdir = "/dev/full"
note.renew()
torchrun.tell_agent_of("socket")
os.pwrite = fail
assert note.renew() == b"socket\\0"
torchrun.tell_agent_of("socket")
assert note.renew() == b""
"""


def test_torchruns_agent_outlasts_a_temporary_folder_that_takes_no_file() -> None:
    subprocess.run([sys.executable, "-c", NOTE_ON_A_FULL_DISK], check=True)


def test_ddp_loses_hosts_and_takes_them_back(fabric: Fabric, tmp_path: Path) -> None:
    job = ElasticRanks(fabric, tmp_path / "job", [0, 2, 3, 3], WEFT_UNREACHABLE_TIMEOUT="3")
    job.wait_for_a_step_of(0, 1, 2, 3)

    job.processes[3].kill()  # The other rank of its host is left out too, and comes back by itself.
    job.wait_for_a_step_of(0, 1, 2)

    fabric.run("fault", "down", "host3-leaf1")
    job.wait_for_a_step_of(0, 1)
    fabric.run("fault", "heal")
    job.wait_for_a_step_of(0, 1, 2)

    fabric.run("fault", "kill", "host0")  # That of rank 0.
    job.processes[0].kill()
    job.wait_for_a_step_of(1, 2)
    fabric.run("fault", "heal")
    job.add(0)
    job.wait_for_a_step_of(1, 2, 4)

    os.kill(wait_for(lambda: fabric.pid("host2")), signal.SIGKILL)
    job.wait_for_a_step_of(1, 2, 4)
    job.assert_one_outcome()


def test_an_elastic_job_ends_and_tells_a_latecomer(fabric: Fabric, tmp_path: Path) -> None:
    job = ElasticRanks(fabric, tmp_path / "job", [0, 2], steps=5)
    assert [step.number for step in job.succeed().steps(1)] == [1, 2, 3, 4, 5]
    job.assert_one_outcome()
    job.add(3)
    assert job.processes[2].wait() == 1
    assert "the job of this store has ended" in job.output(2)
