"""The known issues and the journal's indexes say what their entries do."""
import re
from pathlib import Path

import pytest

from known_issues import ROOT, read_issues, read_scripts
from make_lists import END_OF_LIST, NOTICE, lists

SCRIPTS = ROOT / "tests/open_bugs"


@pytest.fixture
def checkout(tmp_path: Path) -> Path:
    for folder in "journal/bugs", "tests/open_bugs/issues":
        (tmp_path / folder).mkdir(parents=True)
    (tmp_path / "README.md").write_text(f"Before.\n\n{NOTICE}\n\n- Mended.\n\n{END_OF_LIST}\n\nAfter.\n")
    return tmp_path


def test_the_lists_are_fresh() -> None:
    stale = [str(file.relative_to(ROOT)) for file, text in lists().items() if file.read_text() != text]
    assert not stale, "run tools/make_lists.py"


def test_each_script_compiles_and_belongs_to_one_issue() -> None:
    """On a small machine only the quickest scripts get their turn, so the others could rot unseen."""
    names = [name for issue in read_issues() for name in issue.scripts]
    assert len(names) == len(set(names))
    for name, script in read_scripts().items():
        assert {"bug", "seconds", "what"} <= set(script) <= {"bug", "seconds", "what", "cores"}, name
        compile((SCRIPTS / f"{name}.py").read_text(), name, "exec")


def test_each_issue_has_a_test_that_is_expected_to_fail() -> None:
    untested = [issue.name for issue in read_issues() if not issue.scripts and not issue.cases]
    # That one leaves the very same disk as a history without the bug.
    assert untested == ["old_half_sent_file_hides_a_change"], "see tests/open_bugs/README.md"


def test_the_cases_that_are_expected_to_fail_are_those_of_the_issues() -> None:
    marked = {(case, str(file.relative_to(ROOT))) for file in ROOT.glob("tests/*/test_*.py")
              for case in re.findall(r'pytest\.param\("(\w+)"[^()]*marks=pytest\.mark\.xfail', file.read_text())}
    assert marked == {case for issue in read_issues() for case in issue.cases.items()}


def test_an_issue_is_listed_by_its_rank_and_its_headline_reaches_the_readme(checkout: Path) -> None:
    issues = checkout / "tests/open_bugs/issues"
    (issues / "a.toml").write_text('kind = "hang"\ntext = "[Mild](docs/api.md)."')
    (issues / "b.toml").write_text('kind = "hang"\nrank = 1\ntext = "[Bad](journal/b.md)."\nheadline = "Worst."\n[scripts.b]')
    made = lists(checkout)
    assert ("## Hangs and crashes\n\n- [Bad](../journal/b.md). ([test](../tests/open_bugs/b.py))\n- [Mild](api.md).\n"
            in made[checkout / "docs/known-issues.md"])
    assert made[checkout / "README.md"] == (checkout / "README.md").read_text().replace("Mended", "Worst")


def test_an_entry_is_listed_under_its_topic(checkout: Path) -> None:
    (checkout / "journal/lanes.md").write_text("# Lanes\n\n> **Speed.** They help.\n\nThe problem.\n")
    assert lists(checkout)[checkout / "journal/README.md"].endswith("## Speed\n\n- [Lanes](lanes.md). They help.\n")


@pytest.mark.parametrize("file, text", [
    ("journal/bugs/bad.md", "# A title\n\nNo topic.\n"),
    ("tests/open_bugs/issues/bad.toml", 'kind = "nuisance"\ntext = "."'),
    ("tests/open_bugs/issues/bad.toml", 'kind = "hang"'),
])
def test_a_malformed_entry_is_named(checkout: Path, file: str, text: str) -> None:
    (checkout / file).write_text(text)
    with pytest.raises(ValueError, match=file):
        lists(checkout)
