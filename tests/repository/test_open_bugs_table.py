"""No outcome fails the tier of open bugs, so a script that is missing would go unnoticed there."""
import tomllib
from pathlib import Path

FOLDER = Path(__file__).resolve().parents[1] / "open_bugs"


def test_each_listed_script_exists_and_compiles():
    for name in tomllib.loads((FOLDER / "bugs.toml").read_text()):
        compile((FOLDER / f"{name}.py").read_text(), name, "exec")
