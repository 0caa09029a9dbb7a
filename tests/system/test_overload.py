"""Simulated fabrics that are short of processor time do not collapse."""
import subprocess
import sys
from pathlib import Path

import pytest

CHECKOUT = Path(__file__).resolve().parents[2]


def check(scenario: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.executable, CHECKOUT / "tests/open_bugs/overload_collapses.py", CHECKOUT, "1", scenario],
                          capture_output=True, text=True, check=False)


@pytest.mark.parametrize("scenario", ["idle", "slow-racks", "racks-in-turn"])
def test_a_starved_fabric_keeps_every_limit(scenario: str) -> None:
    result = check(scenario)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("scenario", ["crowd", "frozen-rack"])
def test_one_that_still_sends_too_much_blames_no_link_and_keeps_its_plan(scenario: str) -> None:
    assert "wrong 0, blamed 0, named 0, replans 0," in check(scenario).stdout
