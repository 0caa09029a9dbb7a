"""Planting the bugs takes a slow tier. This says at once when one no longer fits the code."""
import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUGS = tomllib.loads((ROOT / "tests/planted/bugs.toml").read_text())


def test_every_bug_has_its_place():
    stale = [name for name, bug in BUGS.items() for change in [bug, *bug.get("also", [])]
             if (ROOT / change["file"]).read_text().count(change["right"]) != 1]
    assert not stale, "update these in tests/planted/bugs.toml"


def test_no_bug_lies_in_a_header():
    """Only the one file is compiled again."""
    assert [name for name, bug in BUGS.items() if not bug["file"].endswith(".cc")] == []


def test_every_checker_has_a_bug_to_catch():
    promises = {re.search(r'Checker\("([^"]+)"', checker.read_text())[1]
                for checker in (ROOT / "lab/soak/checkers").glob("*.cc")}
    for source in (ROOT / "lab/soak/elastic").glob("*.cc"):
        promises |= set(re.findall(r'\breport\(\s*"([^"]+)"', source.read_text()))
    # Of lab/soak/clients.
    promises |= {"inputs are intact", "memory is left alone", "what is sent is received", "a short outage fails nothing"}
    assert promises == {bug["breaks"] for bug in BUGS.values()}
