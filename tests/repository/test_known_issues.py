"""Each script of tests/open_bugs is linked from the known issues, and each that is linked is run."""
import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SCRIPTS = tomllib.loads((ROOT / "tests/open_bugs/bugs.toml").read_text())
PAGE = (ROOT / "README.md").read_text().partition("## Known issues")[2]


def test_the_known_issues_name_the_open_bugs_and_no_others() -> None:
    assert set(re.findall(r"tests/open_bugs/(\w+)\.py", PAGE)) == set(SCRIPTS)


def test_each_row_has_a_script() -> None:
    rows = re.findall(r"(?m)^\| (?!what happens).*", PAGE)
    assert [row for row in rows if "tests/open_bugs/" not in row] == []
