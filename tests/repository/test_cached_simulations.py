"""The cache of simulated results gives only what the program would, and the programs under it are `weft`'s own."""
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
SCENARIO = """seed = 1
fabric = {leaves = 2, spines = 2, hosts_per_leaf = 2, link_rate = "100Gbps"}
job = [{kind = "allreduce", size = "1MiB"}]
"""


class Cache:
    def __init__(self, folder: Path, program: Path) -> None:
        self.folder, self.scenario, self.result = folder, folder / "case.toml", folder / "result.json"
        for name in "weft", "weft-sim", "weft-soak", "weft-soak-clients":
            (folder / name).symlink_to(program.with_name(name))
        self.scenario.write_text(SCENARIO)
        self.environment = os.environ | {"XDG_CACHE_HOME": str(folder / "cache"), "WEFT_BUILD": str(folder),
                                         "WEFT_CACHE_LOG": str(folder / "log")}

    def run(self, *arguments: object, recompute: int = 0) -> tuple[str, int]:
        """What the cache did, and the exit status."""
        (self.folder / "log").write_text("")
        self.done = subprocess.run([sys.executable, ROOT / "tools/cached_weft.py", *map(str, arguments)], text=True,
                                   capture_output=True, env=self.environment | {"WEFT_RECOMPUTE": str(recompute)})
        return (self.folder / "log").read_text().partition(" ")[0], self.done.returncode

    def simulate(self, *options: object, recompute: int = 0) -> tuple[str, int]:
        self.result.unlink(missing_ok=True)
        return self.run("sim", self.scenario, "--json", self.result, *options, recompute=recompute)

    def replace(self, name: str, script: str) -> None:
        (self.folder / name).unlink()
        (self.folder / name).write_text(f"#!/bin/sh\n{script}\n")
        (self.folder / name).chmod(0o755)


@pytest.fixture
def cache(tmp_path: Path, program: Path) -> Cache:
    return Cache(tmp_path, program)


def test_a_result_is_wefts_own_and_is_the_same_on_other_threads(cache: Cache, program: Path) -> None:
    def simulated() -> dict:
        return json.loads(cache.result.read_text()) | {"wall_s": 0, "cpu_s": 0, "peak_rss_bytes": 0}

    subprocess.run([program, "sim", cache.scenario, "--json", cache.result], check=True)
    own = simulated()
    for threads, recompute, expected in (1, 0, "computed"), (2, 0, "cached"), (2, 1, "confirmed"):
        assert cache.simulate("--threads", threads, recompute=recompute) == (expected, 0)
        assert simulated() == own


def test_the_key_holds_the_scenario_the_arguments_and_the_program_but_no_path(cache: Cache, program: Path) -> None:
    assert cache.simulate() == ("computed", 0)
    (cache.folder / "elsewhere").mkdir()
    cache.scenario = cache.scenario.rename(cache.folder / "elsewhere/case.toml")
    (cache.folder / "weft-sim").unlink()
    shutil.copy(program.with_name("weft-sim"), cache.folder)
    assert cache.simulate() == ("cached", 0)
    assert cache.simulate("--seed", 2) == ("computed", 0)
    assert cache.simulate("--html", cache.folder / "page.html") == ("computed", 0)
    cache.scenario.write_text(SCENARIO.replace("1MiB", "2MiB"))
    assert cache.simulate() == ("computed", 0)
    with open(cache.folder / "weft-sim", "ab") as file:
        file.write(b"\0")
    assert cache.simulate() == ("computed", 0)


def test_a_result_that_changes_is_an_error(cache: Cache) -> None:
    cache.replace("weft-sim", 'echo "{\\"process\\": $$}" >"$4"')
    assert cache.simulate() == ("computed", 0)
    assert cache.simulate(recompute=1) == ("DIFFERED", 70)


def test_a_failure_is_kept_as_one_and_a_crash_is_not_kept(cache: Cache) -> None:
    cache.replace("weft-sim", 'echo {} >"$4"; exit 3')
    assert [cache.simulate(), cache.simulate()] == [("computed", 3), ("cached", 3)]
    cache.replace("weft-sim", 'echo {} >"$4"; kill -KILL $$')
    assert [cache.simulate(), cache.simulate()] == [("computed", 137)] * 2


def test_a_damaged_entry_is_computed_again(cache: Cache) -> None:
    cache.simulate()
    (entry,) = (cache.folder / "cache/weft/results").iterdir()
    entry.write_bytes(entry.read_bytes()[:-9])
    assert cache.simulate() == ("computed", 0)


@pytest.mark.parametrize("mode", [[], ["--clients"], ["--elastic"]])
def test_the_soak_is_kept_only_on_one_thread(cache: Cache, mode: list[str]) -> None:
    assert cache.run("soak", "--seeds", 2, *mode) == ("", 0)
    own = cache.done.stdout.splitlines()[:-1]
    for recompute, expected in (0, "computed"), (0, "cached"), (1, "confirmed"):
        assert cache.run("soak", "--seeds", 2, *mode, "--threads", 1, recompute=recompute) == (expected, 0)
        assert cache.done.stdout.splitlines()[:-1] == own


def test_real_processes_are_never_cached(cache: Cache) -> None:
    for name in "weft", "weft-sim":
        cache.replace(name, f"echo {name}")
    assert cache.run("run", cache.scenario, "--json", cache.result) == ("", 0)
    assert cache.done.stdout == "weft\n"


def test_what_was_used_longest_ago_goes_first(cache: Cache) -> None:
    for seed in 1, 2, 1:
        cache.simulate("--seed", seed)
    largest = max(path.stat().st_blocks * 512 for path in (cache.folder / "cache/weft/results").iterdir())
    subprocess.run([sys.executable, "-c", f"import result_cache; result_cache.trim({largest})"], cwd=ROOT / "tools",
                   env=cache.environment, check=True)
    assert [cache.simulate("--seed", seed)[0] for seed in (1, 2)] == ["cached", "computed"]


@pytest.mark.parametrize("name", ["weft-sim", "weft-soak"])
def test_a_simulator_holds_nothing_of_the_daemon_the_client_or_the_checkout(name: str, program: Path) -> None:
    inputs = subprocess.check_output(["ninja", "-t", "commands", "-s", name], cwd=program.parent, text=True)
    assert "libweft_transport.a" in inputs
    assert [layer for layer in ("daemon", "client", "controller", "testbed") if f"libweft_{layer}.a" in inputs] == []
    assert bytes(ROOT) + b"/" not in program.with_name(name).read_bytes()
