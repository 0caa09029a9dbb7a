"""Each bug of tests/open_bugs is named under "Known issues" in the README, and each that is named there has a script."""
import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SCRIPTS = tomllib.loads((ROOT / "tests/open_bugs/bugs.toml").read_text())


def test_the_readme_names_the_open_bugs_and_no_others():
    section = re.search(r"(?ms)^## Known issues\n(.*?)(?=^## |\Z)", (ROOT / "README.md").read_text())
    assert section, "the README has no known issues"
    assert set(re.findall(r"\b[WHSFTN]\d{1,2}\b", section[1])) == {entry["bug"] for entry in SCRIPTS.values()}
