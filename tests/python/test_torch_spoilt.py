"""No call of PyTorch's reads what a failed one has left, until the script has learnt of that failure."""
from pathlib import Path

import pytest

from fabrics import Fabric
from jobs import start_case, succeed


@pytest.mark.parametrize("records", ["2000", "0"])
def test_another_group_cannot_read_a_failed_output(fabric: Fabric, tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
                                                   records: str) -> None:
    monkeypatch.setenv("TORCH_FR_BUFFER_SIZE", records)
    succeed(start_case(fabric, tmp_path, "spoilt", "what_does_not_tell_the_script"))


@pytest.mark.parametrize("case", [
    "what_tells_the_script",
    "every_way_to_read",
    "what_is_not_spoilt",
    "overwritten_outputs",
    "freed_output",
    "receive_that_fails_alone",
    "sparse_sum_that_fails",
    "backward_that_fails",
])
def test_case(fabric: Fabric, tmp_path: Path, case: str) -> None:
    succeed(start_case(fabric, tmp_path, "spoilt", case))
