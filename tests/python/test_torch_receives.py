"""Under PyTorch each receive gets its own message, however early it is posted, or an error."""
import time
from pathlib import Path
from typing import Callable

import pytest

from fabrics import Fabric
from jobs import await_ranks, start_case, succeed


@pytest.mark.parametrize("case, hosts", [
    ("random_programs", [0, 0, 1, 2]),
    ("receives_into_one_tensor", [0, 2]),
    ("blocking_sends_in_another_order", [0, 2]),
    ("blocking_sends_into_tensors_that_partly_overlap", [0, 2]),
    pytest.param("blocking_send_into_part_of_an_element", [0, 2], marks=pytest.mark.xfail(reason="a known issue")),
    pytest.param("passed_by_a_strided_receive", [0, 2], marks=pytest.mark.xfail(reason="a known issue")),
    pytest.param("second_receive_behind_one_that_is_put_off", [0, 2], marks=pytest.mark.xfail(reason="a known issue")),
    ("named_receive_behind_one_that_is_put_off", [0, 2]),
    ("calls_that_never_begin_fail_the_group", [0, 2]),
    ("very_many_posted", [0, 0]),
    ("leaving_with_sends_waiting", [0, 0]),
    ("leaving_with_the_future_of_an_unmatched_receive", [0, 2]),
    ("needless_receives_fail_nothing", [0, 0, 0, 2]),
    ("long_batches", [0, 2]),
    ("messages_to_itself_once_alone", [0, 2]),
], ids=lambda value: value if isinstance(value, str) else len(value))
def test_case(fabric: Fabric, tmp_path: Path, case: str, hosts: list[int]) -> None:
    succeed(start_case(fabric, tmp_path, "receives", case, hosts))


def test_receives_behind_one_that_advances_do_not_time_out(make_fabric: Callable[..., Fabric], tmp_path: Path) -> None:
    succeed(start_case(make_fabric("--link-rate", "20Mbps"), tmp_path, "receives", "queued_receives_outlast_the_timeout"))


def test_a_receive_that_nobody_has_asked_for_outlasts_any_outage(fabric: Fabric, tmp_path: Path) -> None:
    job = start_case(fabric, tmp_path, "receives", "posted_before_a_long_outage")
    await_ranks(job, tmp_path)
    fabric.run("fault", "kill", "host0")
    time.sleep(7)  # The outage must outlast the timeout.
    fabric.run("fault", "heal")
    (tmp_path / "back").touch()
    succeed(job)


def test_a_receive_from_any_rank_names_a_lost_host(fabric: Fabric, tmp_path: Path) -> None:
    job = start_case(fabric, tmp_path, "receives", "all_senders_cut_off", [0, 1, 2])
    await_ranks(job, tmp_path)
    fabric.run("fault", "down", "host2-leaf1")
    (tmp_path / "cut").touch()
    succeed(job)
    assert "waits for a host that is unreachable: host2" in job.output(0)
