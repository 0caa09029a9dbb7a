"""On a small machine, only the quickest scripts of open bugs get their turn."""
import tomllib
from pathlib import Path

FOLDER = Path(__file__).resolve().parents[1] / "open_bugs"


def test_each_listed_script_exists_and_compiles():
    for name in tomllib.loads((FOLDER / "bugs.toml").read_text()):
        compile((FOLDER / f"{name}.py").read_text(), name, "exec")
