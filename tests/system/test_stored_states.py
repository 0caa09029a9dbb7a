"""What earlier releases stored opens whole. They wrote the states themselves: see stored_states.py."""
import contextlib
import os
import re
import subprocess
import time
from pathlib import Path
from typing import Iterator

import pytest

from fabrics import PATIENCE, wait_for
from halls import loopback, wait_for_hosts
from operating import Job, path_states, status_of
from stored_states import LONG, RELEASES, WHOLE, StoredFabric


@pytest.fixture(params=["0.1", "0.2", "0.3", "0.4", "0.4.1"])
def stored(request: pytest.FixtureRequest, program: Path, tmp_path: Path) -> Iterator[StoredFabric]:
    """As if the release had just been stopped. Only the address is new, so that tests can run side by side."""
    subprocess.run(["tar", "--extract", "--touch", "--no-same-owner", "--same-permissions", "--directory", tmp_path,
                    "--file", RELEASES / f"{request.param}-state.tar.xz"], check=True)
    (tmp_path / "source").write_bytes(LONG)
    cluster = tmp_path / "fabric/cluster.toml"
    cluster.write_text(re.sub(r"127(\.\d+){3}", loopback(), cluster.read_text()))
    with contextlib.closing(StoredFabric(program, tmp_path, request.param)) as fabric:
        yield fabric


def test_transfers_keep_their_outcomes_and_half_sent_files_resume(stored: StoredFabric) -> None:
    if stored.release < "0.3":
        stored.run("adopt")
    stored.up()
    wait_for((stored.inbox / "resumes").exists, "the send that no application waits for")
    assert stored.is_half_sent("sent-again")
    assert stored.send("sent-again", LONG).wait(PATIENCE) == 0

    for name in "kept", "consumed", "archived":
        assert stored.ask(name).startswith("saved")
        assert stored.send(name, WHOLE).wait(PATIENCE) == 0
    assert stored.ask("cancelled").startswith("cancelled")
    assert stored.send("cancelled", WHOLE).wait(PATIENCE) == 1
    assert {file.name: file.read_bytes() for file in stored.inbox.iterdir()} == {
        "kept": WHOLE, "resumes": LONG, "sent-again": LONG}


@pytest.mark.parametrize("stored", ["0.3", "0.4", "0.4.1"], indirect=True)
def test_a_live_copy_of_an_earlier_release_confirms_no_file_that_it_missed(stored: StoredFabric) -> None:
    state = stored.inbox.parent
    (stored.inbox / "kept").unlink()
    for mark in [*state.glob("as-of-*"), *state.glob("stopped-*")]:
        mark.unlink()
    for path in stored.inbox, *state.glob("transfers/records/*"):  # The copy has kept their times.
        os.utime(path, (0, time.time() - 60))
    stored.up()
    assert "new identity" in stored.run(*stored.transfer("kept"), "--ask", status=1).stderr


@pytest.mark.parametrize("stored", ["0.2", "0.3", "0.4", "0.4.1"], indirect=True)
def test_a_half_sent_file_fails_if_only_coarse_stamps_tie_it_to_its_call(stored: StoredFabric, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("COARSE_STAMPS", "1")
    if stored.release < "0.3":
        stored.run("adopt")
    stored.up()
    if stored.release < "0.4":  # That one took the digest in the call.
        wait_for(lambda: "hashed it only after the call" in stored.ask("resumes"), "the failure")
        assert stored.is_half_sent("resumes")
        assert stored.send("resumes", LONG).wait(PATIENCE) == 0
    wait_for((stored.inbox / "resumes").exists, "the file")
    assert (stored.inbox / "resumes").read_bytes() == LONG


@pytest.mark.parametrize("lost", ["controller/state/*", "*/state/path-set*"], ids=["hosts", "controller"])
def test_drains_cabling_and_keys_hold_by_either_record_alone(stored: StoredFabric, lost: str) -> None:
    key = (stored.directory / "key").read_text()
    others = list(stored.directory.glob(lost))
    assert others
    for record in others:
        record.unlink()
    if stored.release < "0.3" or (stored.release == "0.3" and "path-set" in lost):
        stored.run("adopt")
    stored.up()
    wait_for_hosts(stored, 2)
    status = status_of(stored)
    assert sorted(status["drains"]) == sorted(stored.drains)
    assert (status["fabric"]["spines"], status["fabric"]["cabling_version"]) == (3, 2 if stored.has_plan else 0)
    wait_for(lambda: list(path_states(stored, stored.sender, stored.receiver).values()).count("drained") == 2, "the drains")
    with Job(stored, list(stored.hosts), count=1024):
        stored.run("key")
    assert (stored.directory / "key").read_text() == key


def records_of(fabric: StoredFabric) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in fabric.directory.glob("*/state/**/*") if path.is_file()}


@pytest.mark.parametrize("stored, has_salt", [("0.1", True), ("0.1", False), ("0.2", True), ("0.2", False), ("0.3", False)],
                         indirect=["stored"])
def test_a_new_fabric_without_an_id_is_refused_the_disks(stored: StoredFabric, has_salt: bool) -> None:
    for secret in "key", "token", "salt":
        (stored.directory / secret).touch(0o600)
        (stored.directory / secret).write_text(os.urandom(32).hex())
    if not has_salt:
        (stored.directory / "salt").unlink()
    before = records_of(stored)
    for program, node in ("weftd", stored.sender), ("weftd", stored.receiver), ("weft-controller", "controller"):
        refused = stored.spawn(stored.program.with_name(program), node)
        assert f"`weft adopt --fabric {stored.directory}`" in refused.communicate(timeout=PATIENCE)[1]
        assert refused.returncode == 2
    refusal = stored.run("up", status=None)
    assert refusal.returncode != 0 and "`weft adopt" in refusal.stderr
    assert records_of(stored) == before


@pytest.mark.parametrize("stored", ["0.3"], indirect=True)
def test_records_of_another_salt_are_adopted_only_on_request(stored: StoredFabric) -> None:
    (stored.directory / "salt").write_text("ab" * 32)
    assert "another `salt`" in stored.run("adopt", status=2).stderr
    stored.run("adopt", "--marked")
    stored.up()
    assert stored.ask("kept").startswith("saved") and (stored.inbox / "kept").read_bytes() == WHOLE
