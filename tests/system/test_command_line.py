"""The mistakes that a new user makes with the weft command, and what it answers."""
import contextlib
import os
import re
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path

import pytest

from fabrics import Fabric, wait_for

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


@pytest.fixture
def bundled(program: Path, tmp_path: Path) -> Path:
    """A bundle's programs are run through a loader of its own, as here."""
    libraries = run("ldd", program).stdout
    if re.search(r"lib[at]san", libraries):
        pytest.skip("a bundle has no sanitizer, whose runtime must be started by the system's loader")
    loader, command = re.search(r"/\S*ld-linux\S*", libraries)[0], tmp_path / "command"
    shutil.copy(loader, tmp_path / "ld.so")
    (tmp_path / "weft").symlink_to(program)
    command.write_text(f'#!/bin/sh\nexec {tmp_path}/ld.so {tmp_path}/weft "$@"\n')
    command.chmod(0o755)
    return command


def test_a_bundle_simulates(bundled: Path) -> None:
    """The simulators start themselves again, for a larger heap."""
    done = run("env", "--unset=GLIBC_TUNABLES", bundled, "soak", "--seeds", "1", "--threads", "1")
    assert done.returncode == 0, done.stderr


def test_a_launcher_restarts_nodes_after_its_bundle_was_unpacked_anew(bundled: Path, tmp_path: Path) -> None:
    with contextlib.closing(Fabric(bundled, tmp_path / "fabric")) as fabric:
        fabric.up("--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1)
        shutil.copy(tmp_path / "ld.so", tmp_path / "new.so")
        (tmp_path / "new.so").replace(tmp_path / "ld.so")
        os.kill(fabric.pid("host1"), signal.SIGKILL)
        fabric.send_file(bundled, 0, 1)


@pytest.mark.parametrize("words", [["--help"], ["status"], ["status", "--json"]], ids=" ".join)
def test_output_that_a_full_disk_has_lost_is_a_failure(fabric: Fabric, words: list[str]) -> None:
    with open("/dev/full", "w") as full:
        assert "cannot write" in fabric.run(*words, stdout=full, status=1).stderr
        fabric.run(*words, stdout=full, stderr=full, status=1)
