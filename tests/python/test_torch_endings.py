"""However a rank was started, its end either completes its work or tells the others why not."""
from pathlib import Path

import pytest

from fabrics import Fabric, wait_for
from jobs import start_case


@pytest.mark.parametrize("case", [
    "plain sparse returns",
    "plain callback returns",
    "plain callback destroys",
    "plain dense destroys_by_calling_its_handler",
    "plain dense destroys_after_trying_receives",
    "plain late returns",
    "plain dense returns_after_printing_an_error",
    "plain dense returns_beside_a_computing_thread",
    "plain dense raises",
    "plain callback raises_and_destroys_at_exit",
    "plain dense partial_handler",
    "plain sparse object_as_handler",
    "spawn callback returns",
    "spawn sparse raises",
    "fork sparse returns",
    "fork dense raises",
    "forkserver callback raises",
])
def test_start_work_and_ending(fabric: Fabric, tmp_path: Path, case: str) -> None:
    job = start_case(fabric, tmp_path, "endings", case)
    wait_for(lambda: all(process.poll() is not None for process in job.processes), "the ranks to end")
    assert [process.returncode for process in job.processes] == [0, "raises" in case], job.output(0) + job.output(1)
