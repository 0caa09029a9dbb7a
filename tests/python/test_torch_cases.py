"""Under PyTorch a result is right, or the script gets an error; and nothing waits in vain."""
from pathlib import Path

import pytest

from fabrics import Fabric, wait_for
from jobs import Job, await_ranks, free_port, start_case, succeed

CASES = Path(__file__).parent / "ranks/cases.py"


def start(fabric, folder, case, hosts):
    return start_case(fabric, folder, CASES.stem, case, hosts)


@pytest.mark.parametrize("case, hosts", [
    ("power_sgd", [0, 1, 2]),
    ("built_in_hooks", [0, 2]),
    ("all_gather_in_place_behind_another", [0, 2]),
    ("callbacks_in_any_timing", [0, 2]),
    ("callback_that_waits_for_a_future", [0, 2]),
    ("all_buckets_in_flight", [0, 2]),
    ("all_compressed_buckets_in_flight", [0, 2]),
    ("every_way_of_asking", [0, 2]),
    ("more_than_fit_in_flight", [0, 2]),
    ("many_calls_in_many_groups", [0, 2]),
    ("more_tags_than_fit_in_flight", [0, 2]),
    ("one_kind_of_call_takes_all_it_can", [0, 2]),
    ("messages_behind_all_that_fit", [0, 2]),
    ("messages_behind_all_that_fit", [0, 0]),
    ("more_than_fit_in_memory", [0, 2]),
    ("memory_that_never_comes_free", [0, 2]),
    ("refused_calls_do_nothing", [0, 2]),
    ("different_collectives", [0, 2]),
    ("different_types", [0, 2]),
    ("different_types_in_messages_and_lists", [0, 2]),
    ("different_types_in_messages_and_lists", [0, 0]),
    ("all_to_all_with_any_splits", [0, 2, 0]),
    ("what_gloo_takes", [0, 2]),
    ("the_scripts_draws_are_its_own", [0, 2]),
    ("nothing_keeps_a_tensor", [0, 2]),
    ("sends_long_before_their_receives", [0, 2]),
    ("sends_long_before_their_receives", [0, 0]),
    ("sends_time_out_however_they_are_asked", [0, 2]),
    ("gather_that_one_rank_never_calls", [0, 1, 2]),
    ("timeouts_of_one_call", [0, 2]),
    ("waits_after_polls", [0, 2]),
    ("short_timeout_behind_a_gather_that_waits", [0, 2]),
    ("results_land_in_order_before_a_gather", [0, 2]),
    ("a_calls_timeout_is_not_the_next_ones", [0, 2]),
    ("many_groups", [0, 0]),
    ("last_work_before_destroying", [0, 2]),
    ("last_work_before_exiting", [0, 2]),
    ("last_work_in_an_exit_handler", [0, 2]),
    ("last_work_before_sys_exit", [0, 2]),
    ("last_collective_long_before_the_root", [0, 2]),
    ("destroyed_on_the_way_out_of_an_error", [0, 2]),
    ("destroyed_by_a_signal_handler", [0, 2]),
    ("interrupted_anywhere", [0]),
    ("ctrl_c_in_every_wait", [0, 2]),
    ("interrupted_before_the_wait", [0, 2]),
    ("forked_with_work_in_flight", [0, 2]),
    ("dead_rank", [0, 2]),
    ("departed_rank", [0, 0]),
    ("departed_rank_among_others", [0, 1, 2]),
    ("receives_that_nobody_is_left_for", [0, 2]),
    ("receive_that_is_never_matched", [0, 1, 2]),
    ("receives_that_nobody_asks_for", [0, 0, 2]),
    ("columns_from_any_rank", [0, 2]),
    ("daemon_threads_that_call_during_the_exit", [0, 2]),
    ("others_go_on_after_a_rank_has_left", [0, 1, 2]),
], ids=lambda value: value if isinstance(value, str) else len(value))
def test_case(fabric, tmp_path, case, hosts):
    succeed(start(fabric, tmp_path, case, hosts))


@pytest.mark.parametrize("case", ["inputs_are_intact_after_an_error", "exchange_that_outlasts_the_timeout"])
def test_case_on_slow_links(make_fabric, tmp_path, case):
    succeed(start(make_fabric("--link-rate", "20Mbps"), tmp_path, case, [0, 0, 2]))


@pytest.mark.parametrize("case", ["exchanges_after_a_long_broadcast", "gather_behind_a_long_broadcast",
                                  "shorter_timeout_behind_a_long_broadcast"])
def test_exchanges_wait_for_ranks_that_are_still_in_a_broadcast(make_fabric, tmp_path, case):
    fabric = make_fabric("--link-rate", "200Mbps")
    fabric.run("fault", "degrade", "host2-leaf1", "--share", "0.05")
    succeed(start(fabric, tmp_path, case, [0, 1, 2]))


def test_callbacks_keep_their_order_while_shapes_are_compared(fabric: Fabric, tmp_path: Path,
                                                              monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TORCH_DISTRIBUTED_DEBUG", "DETAIL")
    succeed(start(fabric, tmp_path, "power_sgd", [0, 2]))


def test_a_gather_that_advances_does_not_time_out(make_fabric, tmp_path):
    fabric = make_fabric("--link-rate", "20Mbps")
    succeed(start(fabric, tmp_path, "gather_that_outlasts_the_timeout", [0, 1, 2, 3]))


def test_a_rank_that_exits_with_stuck_work_holds_nobody(fabric, tmp_path):
    job = start(fabric, tmp_path, "exit_with_stuck_work", [0, 2])
    wait_for(lambda: all(process.poll() is not None for process in job.processes), "the ranks to end")
    assert [process.returncode for process in job.processes] == [3, 0], job.output(0) + job.output(1)


@pytest.mark.parametrize("method, ending", [
    ("fork", "returns"), ("fork", "raises"), ("fork", "returns in a retry"), ("forkserver", "returns"),
])
def test_a_forked_rank_that_ends_has_not_died(fabric, tmp_path, method, ending):
    job = Job(fabric, tmp_path / "job")
    job.start(0, CASES.with_name("forked.py"), method, ending, *map(fabric.socket, range(3)),
              MASTER_ADDR="127.0.0.1", MASTER_PORT=str(free_port()))
    succeed(job)


def test_a_group_is_formed_while_a_daemon_restarts(fabric, tmp_path):
    job = start(fabric, tmp_path, "group_formed_during_a_restart", [0, 2])
    await_ranks(job, tmp_path)
    fabric.run("fault", "kill", "host2", "--for", "2s")
    (tmp_path / "killed").touch()
    succeed(job)


def test_a_limited_wait_in_an_exchange_ends_during_a_freeze(fabric: Fabric, tmp_path: Path) -> None:
    job = start(fabric, tmp_path, "limited_wait_in_an_exchange", [0, 2])
    await_ranks(job, tmp_path)
    fabric.run("fault", "pause", "host2", "--for", "6s")
    (tmp_path / "frozen").touch()
    succeed(job)


def test_a_group_outlasts_a_freeze_that_another_does_not(fabric: Fabric, tmp_path: Path) -> None:
    job = start(fabric, tmp_path, "one_group_gives_a_frozen_daemon_up", [0, 2])
    await_ranks(job, tmp_path)
    fabric.run("fault", "pause", "host2", "--for", "6s")
    (tmp_path / "frozen").touch()
    succeed(job)


@pytest.mark.parametrize("links", ["--unshaped", "--link-rate=400Mbps"])  # On which a call takes 10 ms.
def test_blocking_calls_wake_no_other_thread(make_fabric, tmp_path: Path, links: str) -> None:
    succeed(start(make_fabric(links), tmp_path, "blocking_calls_wake_no_other_thread", [0, 2]))


def test_tensors_with_a_lazy_sign_get_what_plain_ones_get(make_fabric, tmp_path: Path) -> None:
    succeed(start_case(make_fabric("--unshaped"), tmp_path, "lazy_signs", "", [0, 2]))
