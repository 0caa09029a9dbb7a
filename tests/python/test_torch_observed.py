"""What PyTorch's own tools show of Weft's calls."""
from pathlib import Path

import pytest

from fabrics import Fabric
from jobs import start_case, succeed


@pytest.mark.parametrize("case", ["flight_recorder_tells_how_far_a_rank_got", "result_of_a_failure"])
def test_case(fabric: Fabric, tmp_path: Path, case: str) -> None:
    succeed(start_case(fabric, tmp_path, "observed", case))


def test_the_profiler_shows_waiting_apart_from_transfer(fabric: Fabric, tmp_path: Path) -> None:
    """Rank 1 shares the late rank's host, and rank 0 has a host of its own."""
    succeed(start_case(fabric, tmp_path, "observed", "profiler_shows_waiting_apart_from_transfer", hosts=[0, 2, 2]))
