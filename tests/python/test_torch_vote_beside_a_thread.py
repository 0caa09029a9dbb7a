"""A vote releases an attempt that waits in a subgroup for a rank that has gone to vote."""
from pathlib import Path

import pytest

from fabrics import Fabric
from jobs import Job

SCRIPT = Path(__file__).parent / "ranks/vote_beside_a_thread.py"

pytestmark = pytest.mark.timeout(900)


@pytest.mark.parametrize("case", ["in_own_thread", pytest.param("in_another_thread", marks=pytest.mark.xfail(reason="a known issue"))])
def test_a_vote_ends_the_call_that_an_attempt_waits_for(fabric: Fabric, tmp_path: Path, case: str) -> None:
    Job(fabric, tmp_path / "job").start_ranks([0, 1, 2], SCRIPT, case, tmp_path).succeed()
    assert "made no progress" not in (tmp_path / "reason").read_text()
