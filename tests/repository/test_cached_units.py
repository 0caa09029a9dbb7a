"""A unit test is spared only if it simulates, and its very program has passed it."""
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

TOOL = Path(__file__).resolve().parents[2] / "tools/cached_units.py"
LAYERS = ("collective", "health", "io", "membership", "node", "sim", "soak")
EACH = 20


class Build:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        (folder / "tests").mkdir()
        lines = []
        for layer in LAYERS:
            self.write_program(layer)
            for number in range(EACH):
                lines += [f"add_test({layer}.{number} {folder}/tests/{layer}_test)",
                          f"set_tests_properties({layer}.{number} PROPERTIES LABELS {layer})"]
        (folder / "CTestTestfile.cmake").write_text("\n".join(lines))

    def write_program(self, layer: str, ending: str = "") -> None:
        program = self.folder / "tests" / f"{layer}_test"
        program.write_text(f"#!/bin/sh\necho {layer} >>{self.folder}/ran\n{ending}\n")
        program.chmod(0o755)

    def run(self) -> tuple[bool, Counter[str]]:
        """Whether all passed, and how many tests of each layer ran."""
        (self.folder / "ran").write_text("")
        done = subprocess.run([sys.executable, TOOL, self.folder, "ctest", "--test-dir", self.folder, "--no-tests=error"],
                              capture_output=True, env=os.environ | {"XDG_CACHE_HOME": str(self.folder / "cache")})
        return done.returncode == 0, Counter((self.folder / "ran").read_text().split())


@pytest.fixture
def build(tmp_path: Path) -> Build:
    return Build(tmp_path)


def test_only_unchanged_simulations_are_sampled(build: Build) -> None:
    assert build.run() == (True, dict.fromkeys(LAYERS, EACH))
    build.write_program("node", "true")
    assert build.run() == (True, dict.fromkeys(LAYERS, 1) | {"io": EACH, "node": EACH})


def test_a_failure_in_the_sample_fails_the_run_and_all_run_again(build: Build) -> None:
    build.write_program("sim", f"! test -e {build.folder}/broken")
    assert build.run()[0]
    (build.folder / "broken").touch()
    assert build.run() == (False, dict.fromkeys(LAYERS, 1) | {"io": EACH})
    assert build.run() == (False, dict.fromkeys(LAYERS, EACH))
