"""The mistakes that a new user makes with the weft command, and what it answers."""
import re
import subprocess
import tomllib
from pathlib import Path

import pytest

from fabrics import wait_for

ROOT = Path(__file__).resolve().parents[2]


def run(*command):
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize("name", ["weft", "weftd", "weft-controller"])
def test_programs_package_and_changelog_agree_on_the_version(program, name):
    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    assert run(program.with_name(name), "--version").stdout.split()[:2] == [name, version]
    assert re.search(r"(?m)^## (\S+)", (ROOT / "CHANGELOG.md").read_text())[1] == version


@pytest.mark.parametrize("word, advice", [("stauts", "weft status"), ("falt", "weft fault"),
                                          ("undr", "weft undrain"), ("xylophone", "weft --help")])
def test_a_mistyped_command_gets_a_suggestion(program, word, advice):
    done = run(program, word)
    assert done.returncode == 2 and f"`{advice}`" in done.stderr


def test_a_fault_is_explained_in_terms_of_options(fabric):
    for words, mend in [(["loss", "leaf0-spine0"], "needs --share"),
                        (["loss", "leaf0-spine0", "--share", 2], "--share: write a number"),
                        (["flap", "leaf0-spine0"], "needs --period"),
                        (["down"], "needs a link"),
                        (["down", "host0"], "needs a link"),
                        (["kill", "leaf0-spine0"], "needs a node"),
                        (["kill", "it's"], "it's"),
                        (["down", "leaf0-spine0", "--by-size"], "--by-size is not for"),
                        (["down", "leaf0-spine0", "--for", "0s"], "--for: ")]:
        answer = fabric.run("fault", *words, status=2).stderr
        assert mend in answer and not re.search(r"TOML|\[\[| = |\bkey\b|quotes", answer), answer


def test_a_step_bound_by_latency_is_not_compared_with_the_ideal(fabric):
    def last_step_after(size):
        fabric.run("bench", "allreduce", "-b", size, "-e", size, "-n", 1)
        return wait_for(lambda: re.search("Last step.*", fabric.run("status", status=None).stdout))[0]

    assert "too small to compare" in last_step_after("8B")
    assert "times the ideal" in last_step_after("1MiB")
