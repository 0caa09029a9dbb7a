"""tests/promises/list.md names the tests that guard each promise."""
import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
ROWS = re.findall(r"(?m)^\| P(\d+) \| .* \| (.*) \|$", (ROOT / "tests/promises/list.md").read_text())
WITHDRAWN = {205, 334}


def exists(guard):
    path, _, name = guard.partition("::")
    return (ROOT / path).is_file() and (not name or f"def {name}(" in (ROOT / path).read_text())


def test_every_promise_has_a_guard_or_says_that_it_has_none():
    assert [int(number) for number, _ in ROWS] == [each for each in (*range(1, 133), *range(201, 364)) if each not in WITHDRAWN]
    assert not [number for number, guards in ROWS if "`" not in guards and guards != "none"]


def test_the_guards_exist():
    assert not [guard for _, guards in ROWS for guard in re.findall(r"`(.*?)`", guards) if not exists(guard)]
