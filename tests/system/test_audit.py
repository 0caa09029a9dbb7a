"""The audit's mode for several machines, on one: a real history passes, and its mutations do not."""
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from fabrics import PATIENCE

AUDIT = Path(__file__).resolve().parent.parent / "audit"
ENVIRONMENT = {"PYTHONPATH": str(Path(__file__).resolve().parent), "OPENBLAS_NUM_THREADS": "1"}


def judge(records):
    return subprocess.run([sys.executable, AUDIT / "audit.py", "--judge", records], text=True,
                          capture_output=True, env=os.environ | ENVIRONMENT, check=False)


@pytest.mark.needs_switches("its false histories blame their links")
def test_a_healthy_fabric_passes_and_mutated_histories_do_not(make_fabric, program, tmp_path):
    fabric = make_fabric("--link-rate", "20Mbps", hosts_per_leaf=1)
    records = tmp_path / "records"
    records.mkdir()
    machine = fabric.spawn(sys.executable, AUDIT / "machine.py", "--weft", program, "--fabric",
                           fabric.directory, "--machine", 0, "--records", records, "--until",
                           time.time() + 12, "--grace", 0, "--largest", 1_000_000,
                           env=os.environ | ENVIRONMENT)
    assert machine.communicate(timeout=PATIENCE) == ("", "")

    # The judge itself mutates the history, and fails unless the right checker objects each time.
    verdict = judge(records)
    assert verdict.returncode == 0, verdict.stdout + verdict.stderr
    for checker in ("results_are_exact", "memory_is_left_alone", "saved_means_on_disk",
                    "confirmed_is_never_lost", "no_partial_file_has_a_name", "each_disk_gets_one_copy",
                    "calls_end_within_their_timeout", "work_fails_only_without_a_path",
                    "only_broken_machines_are_blamed"):
        assert [checker, "ok"] in map(str.split, verdict.stdout.splitlines()), verdict.stdout

    blame = {"event": "verdict", "time": 0, "link": "leaf0>spine0", "condition": "lossy"}
    (records / "false.jsonl").write_text(json.dumps(blame) + "\n")
    verdict = judge(records)
    assert verdict.returncode == 1, verdict.stderr
    assert ["only_broken_machines_are_blamed", "1", "VIOLATIONS"] in map(str.split,
                                                                         verdict.stdout.splitlines())
