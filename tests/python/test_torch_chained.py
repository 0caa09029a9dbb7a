"""PyTorch's calls give what they would give one at a time, and touch no other memory."""
from pathlib import Path

import pytest

from fabrics import Fabric
from jobs import start_case, succeed


@pytest.mark.parametrize("case", [
    "sparse_sums_of_every_type",
    "sparse_sums_among_other_calls",
    "factor_that_an_unfinished_call_writes",
    "coalesced_sum_aborted_at_its_end",
    "calls_that_outlast_the_profiler",
    "tensor_that_is_given_other_memory",
    "failure_that_nobody_has_waited_for",
    "complex_parameters_in_shared_buckets",
])
def test_case(fabric: Fabric, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, case: str) -> None:
    monkeypatch.setenv("DDP_DISABLE_COMM_MEM", "0")
    succeed(start_case(fabric, tmp_path, "chained", case))


def test_sparse_sums_while_shapes_are_compared(fabric: Fabric, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TORCH_DISTRIBUTED_DEBUG", "DETAIL")
    succeed(start_case(fabric, tmp_path, "chained", "sparse_sum_of_unequal_parts"))


def test_no_rank_succeeds_in_a_call_in_which_two_others_differ(fabric: Fabric, tmp_path: Path) -> None:
    succeed(start_case(fabric, tmp_path, "chained", "one_rank_differs", [0, 1, 2, 3]))


def test_an_all_to_all_may_be_in_place_on_some_ranks_only(fabric: Fabric, tmp_path: Path) -> None:
    succeed(start_case(fabric, tmp_path, "chained", "in_place_on_some_ranks", [0, 1, 2]))
