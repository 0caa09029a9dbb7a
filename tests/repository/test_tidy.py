"""Batches and the cache hide nothing from clang-tidy."""
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
pytestmark = pytest.mark.skipif(not shutil.which("clang-tidy"), reason="`./dev lint` installs clang-tidy")


def faults_in(checkout: Path, sources: dict[str, str]) -> set[str]:
    """The checks that object to the sources."""
    batch = checkout / "build/Unity/batch.cxx"
    files = {".clang-tidy": (ROOT / ".clang-tidy").read_text(), "tests/.clang-tidy": (ROOT / "tests/.clang-tidy").read_text()}
    compiled = [checkout / name for name in sources if name.endswith(".cc")]
    files[str(batch)] = "".join(f'#include "{path}"\n' for path in compiled)
    files["build/compile_commands.json"] = json.dumps([{"file": str(batch), "command": f"c++ -std=c++17 -o out -c {batch}"}])
    for name, text in (files | sources).items():
        (checkout / name).parent.mkdir(parents=True, exist_ok=True)
        (checkout / name).write_text(text)
    done = subprocess.run([sys.executable, ROOT / "tools/tidy.py", "build", *compiled], cwd=checkout, text=True,
                          capture_output=True, env=os.environ | {"XDG_CACHE_HOME": str(checkout / "cache")})
    found = set(re.findall(r"(?m)error: .* \[([a-z-]+)[^\]]*\]$", done.stdout))
    assert done.returncode == bool(found), done.stdout + done.stderr
    return found


def test_every_check_sees_into_a_batch(tmp_path: Path) -> None:
    long_function = "void long_one() {" + "name();\n" * 81 + "}\n"
    sources = {"src/header.h": "int defined_here;\n",
               "src/faults.cc": Path(__file__).with_name("faults_for_tidy.txt").read_text() + long_function + '#include "header.h"\n',
               "src/neighbour.cc": "Unused uses_the_declaration;\n"}
    checks = set(re.findall(r"(?m)^  ([a-z-]+),?$", (ROOT / ".clang-tidy").read_text()))
    # That one does not know libstdc++'s string_view, in a batch or not.
    assert faults_in(tmp_path, sources) == checks - {"bugprone-dangling-handle"}


def test_a_batch_has_the_configuration_of_its_sources(tmp_path: Path) -> None:
    text = "int f(int n) {\n  if (n)\n    return 1;\n  return 0;\n}\n"
    assert faults_in(tmp_path, {"tests/a.cc": text}) == set()
    assert faults_in(tmp_path, {"src/a.cc": text}) == {"readability-braces-around-statements"}


def test_a_pass_is_forgotten_when_a_header_changes_and_a_failure_is_never_kept(tmp_path: Path) -> None:
    source = {"src/a.cc": '#include "a.h"\n'}
    assert faults_in(tmp_path, source | {"src/a.h": "int defined;  // NOLINT\n"}) == set()
    assert len(list((tmp_path / "cache/weft/results").iterdir())) == 1
    for _ in range(2):
        assert faults_in(tmp_path, source | {"src/a.h": "int defined;\n"}) == {"misc-definitions-in-headers"}
