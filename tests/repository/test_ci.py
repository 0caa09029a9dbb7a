"""`.ci/run` and the tiers, on machines of either size, with stand-ins for what they run."""
import os
import re
import shutil
import subprocess
from collections import defaultdict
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
    environment = os.environ | {"PATH": f"{checkout / 'bin'}:{os.environ['PATH']}", "WEFT_CORES": ""}
    write_program(checkout / "bin/sync", "")  # It would hold up the tests beside this one.
    return subprocess.run(["bash", "-c", script], cwd=checkout, env=environment, capture_output=True, text=True)


@pytest.mark.parametrize("cores", [2, 32])
@pytest.mark.parametrize("failing", ["none", "test", "soak", "audit"])
def test_every_tier_runs_once_and_any_can_fail_the_run(checkout: Path, cores: int, failing: str) -> None:
    write_program(checkout / "dev", f"""echo "$*" >>ran; echo "${{ON-}}" >"cores of $*"
        printf 'details of %s\\n=== 3 passed in 0.1s ===\\nmore\\n' "$*"
        [[ $* != {failing} && -z $(trap -p INT) ]]""")
    write_program(checkout / "tools/when-idle", 'ON=idle exec "$@"')  # A busy machine would starve the stand-ins.
    write_program(checkout / "bin/taskset", """[[ $2 == --pid ]] || ON=$2 exec "${@:3}"
        echo "pid $3's current affinity list: 0-29,40,42" """)
    done = run_on(cores, checkout, "bash .ci/run")

    assert sorted(step for step in (checkout / "ran").read_text().splitlines() if step in TIERS) == sorted(TIERS)
    failed = [failing] if failing in TIERS else []
    assert done.returncode == len(failed)
    assert re.findall(r"details of (.*)", done.stdout) == failed
    assert done.stdout.count("3 passed") >= len(TIERS)
    outcomes = dict(re.findall(r"(?m)^(\S+) +(ok|FAILED) .* took .* CPU", done.stdout))
    assert outcomes.items() >= {tier: "FAILED" if tier in failed else "ok" for tier in TIERS}.items()

    if "setup" in outcomes:  # They ran side by side.
        places = {tier: set((checkout / f"cores of {tier}").read_text().strip().split(",")) for tier in TIERS}
        own = places.pop("audit")
        assert len(own) == 8
        assert [tier for tier, place in places.items() if place & own] == []
        assert {tier for tier, place in places.items() if place == {""}} == {"rivals", "timed"}  # These run alone.


def commands_of(tier: str, cores: int, checkout: Path) -> list[str]:
    """What a tier runs on so many cores of a large machine."""
    for folder in "scenarios", "tests":
        if not (checkout / folder).exists():
            (checkout / folder).symlink_to(ROOT / folder)
    (checkout / "ran").write_text("")
    for program in "tools/cached_weft.py", "bin/python3":
        write_program(checkout / program, 'echo "$@" >>ran')
    done = run_on(cores, checkout, f"""set -e; WEFT_MACHINE_CORES=32; source tools/common.sh
        build_in() {{ :; }}; need() {{ :; }}; source tools/tiers/{tier}.sh""")
    assert done.returncode == 0, done.stderr
    return sorted((checkout / "ran").read_text().splitlines())


@pytest.mark.parametrize("tier, least", [("soak", "--first 63501 --seeds 500"), ("worlds", "0 256 --least 0.99"),
                                         ("judge", "scenarios/sim-herd.toml --aims")])
def test_a_tier_does_no_less_on_a_few_cores_of_a_large_machine(checkout: Path, tier: str, least: str) -> None:
    confined = commands_of(tier, 2, checkout)
    assert least in "\n".join(confined)
    assert confined == commands_of(tier, 32, checkout)


def test_the_soaks_batches_hold_each_seed_once_but_those_known_to_fail(checkout: Path) -> None:
    seeds = defaultdict(list)
    for first, count, rest in re.findall(r"--first (\d+) --seeds (\d+)(.*)", "\n".join(commands_of("soak", 32, checkout))):
        seeds[re.sub(r" --except=\d+", "", rest).strip()] += [
            seed for seed in range(int(first), int(first) + int(count)) if f"--except={seed}" not in rest.split()]
    known = (ROOT / "tests/open_bugs/failing_seeds.txt").read_text()
    modes = re.findall(r"(?m)^soak (\d+) ?([^#\n]*?) *(?:#.*)?$", (ROOT / "tools/tiers/soak.sh").read_text())
    assert ("1", "") in modes
    for part, mode in modes:
        failing = set(map(int, re.findall(rf"(?m)^(\d+)\|{mode}\|", known)))
        wanted = [seed for seed in range(1, 64000 // int(part) + 1) if seed not in failing]
        assert sorted(seed for seed in seeds[mode] if seed <= 64000) == wanted, mode


def test_the_judge_gets_each_scenario_once(checkout: Path) -> None:
    judged = [word for line in commands_of("judge", 32, checkout) for word in line.split() if word.endswith(".toml")]
    wanted = {str(path.relative_to(ROOT)) for path in ROOT.glob("scenarios/**/sim-*.toml") if "full-size" not in path.name}
    assert sorted(judged) == sorted(wanted - {"scenarios/sim-controller-lost.toml"})  # Its link in wider/ is judged.


def test_a_changed_result_fails_a_tier_that_would_tolerate_it(checkout: Path) -> None:
    write_program(checkout / "bin/python3", 'echo "DIFFERED 1 sim" >>"$WEFT_CACHE_LOG"')
    done = run_on(32, checkout, "set -e; source tools/common.sh; build_in() { :; }; need() { :; }; source tools/tiers/worlds.sh")
    assert done.returncode == 1
    assert "two results" in done.stderr


def test_idle_work_gives_its_status_and_ends_with_its_starter() -> None:
    assert subprocess.run([ROOT / "tools/when-idle", "sh", "-c", "exit 7"]).returncode == 7
    with subprocess.Popen([ROOT / "tools/when-idle", "sh", "-c", "sleep 600 & chrt --pid $$; wait"],
                          stdout=subprocess.PIPE, text=True) as starter:
        assert "SCHED_IDLE" in starter.stdout.readline()
        starter.kill()
        starter.stdout.read()  # It ends only once all that hold the pipe have.
