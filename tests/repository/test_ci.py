"""`.ci/run` and the tiers, on machines of either size, with stand-ins for what they run."""
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
TIERS = ["test", *(path.stem for path in ROOT.glob("tools/tiers/*.sh"))]


def write_program(path: Path, text: str) -> None:
    path.parent.mkdir(exist_ok=True)
    path.write_text(f"#!/usr/bin/env bash\n{text}\n")
    path.chmod(0o755)


@pytest.fixture
def checkout(tmp_path: Path) -> Path:
    for folder in ".ci", "tools":
        shutil.copytree(ROOT / folder, tmp_path / folder)
    return tmp_path


def run_on(cores: int, checkout: Path, script: str) -> subprocess.CompletedProcess[str]:
    write_program(checkout / "bin/nproc", f"echo {cores}")
    environment = os.environ | {"PATH": f"{checkout / 'bin'}:{os.environ['PATH']}"}
    write_program(checkout / "bin/sync", "")  # It would hold up the tests beside this one.
    return subprocess.run(["bash", "-c", script], cwd=checkout, env=environment, capture_output=True, text=True)


@pytest.mark.parametrize("cores", [2, 32])
@pytest.mark.parametrize("failing", ["none", "test", "soak", "audit"])
def test_every_tier_runs_once_and_any_can_fail_the_run(checkout: Path, cores: int, failing: str) -> None:
    write_program(checkout / "dev", f"""echo "$*" >>ran
        printf 'details of %s\\n=== 3 passed in 0.1s ===\\nmore\\n' "$*"
        [[ $* != {failing} && -z $(trap -p INT) ]]""")
    write_program(checkout / "bin/chrt", "")  # A busy machine would starve the stand-ins.
    done = run_on(cores, checkout, "bash .ci/run")

    assert sorted(step for step in (checkout / "ran").read_text().splitlines() if step in TIERS) == sorted(TIERS)
    failed = [failing] if failing in TIERS else []
    assert done.returncode == len(failed)
    assert re.findall(r"details of (.*)", done.stdout) == failed
    assert done.stdout.count("3 passed") >= len(TIERS)
    outcomes = dict(re.findall(r"(?m)^(\S+) +(ok|FAILED) .* took .* CPU", done.stdout))
    assert outcomes.items() >= {tier: "FAILED" if tier in failed else "ok" for tier in TIERS}.items()


@pytest.mark.parametrize("tier, least", [("soak", "--seeds 64000"), ("worlds", "0 256 --least 0.99"),
                                         ("judge", "scenarios/sim-herd.toml --aims")])
def test_a_tier_does_no_less_on_a_few_cores_of_a_large_machine(checkout: Path, tier: str, least: str) -> None:
    for folder in "scenarios", "tests":
        (checkout / folder).symlink_to(ROOT / folder)
    for program in "build/weft", "bin/python3":
        write_program(checkout / program, 'echo "$@"')
    script = f"""set -e; WEFT_MACHINE_CORES=32; source tools/common.sh
        build_in() {{ :; }}; need() {{ :; }}; source tools/tiers/{tier}.sh"""
    confined, whole = (run_on(cores, checkout, script).stdout for cores in (2, 32))
    assert least in confined
    assert sorted(confined.splitlines()) == sorted(whole.splitlines())
