"""`weft explain`, its timeline and its part of the page, and the history and metrics of calls."""
import json
import re
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from playwright.sync_api import Page, expect

from browsers import browser, perfetto  # The first is a fixture.
from c_api import OK, RING, SUM
from fabrics import PATIENCE, Fabric, wait_for
from operating import Job, page_of, request, status_of, wait_for_status

STRIPED = [0, 2, 1, 3]
STALL = 3.0  # Longer than a busy machine holds up any other call.


@pytest.fixture(autouse=True)
def job_name(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("WEFT_JOB", "llama")


def run_with_a_stall(fabric: Fabric, hosts: list[int] = STRIPED, late: int = 3, count: int = 1 << 18) -> Job:
    """Only call 2 has a late rank. Call 0 is the group's roll call."""
    job = Job(fabric, hosts, count)
    for lateness in {}, {late: STALL}, {}:
        job.lateness = lateness
        job.step()
    return job


def explain(fabric: Fabric, *words: object, status: int = 0) -> Any:
    return json.loads(fabric.run("explain", *words, "--json", status=status).stdout)


def first_cause(call: Any) -> tuple[str, str, int]:
    cause = call["causes"][0]
    return cause["kind"], cause["culprit"], cause["rank"]


@pytest.mark.sanitized
@pytest.mark.parametrize("hosts, late", [(STRIPED, 3), ([0, 0, 3, 3, 1, 2], 2)])
def test_the_slowest_call_comes_first_and_names_its_late_rank(fabric: Fabric, hosts: list[int], late: int) -> None:
    run_with_a_stall(fabric, hosts, late).close()
    calls = explain(fabric, "llama")["calls"]
    assert len(calls) == 4 and calls[0]["sequence"] == 2
    slow = calls[0]
    assert first_cause(slow) == ("late_rank", "host3", late)
    assert slow["hosts_heard"] == 4 and slow["gap"] == ""
    assert slow["limit_s"] == pytest.approx(1.5 * (1 << 20) * 8 / 100e6, rel=0.01)
    assert explain(fabric, "--slowest", 1)["calls"] == [slow]

    text = fabric.run("explain", "llama").stdout
    assert re.search(rf"(?m)^{slow['call']} .* late rank: host3$", text) and slow["text"] in text
    assert [call["sequence"] for call in explain(fabric, "--call", calls[2]["call"])["calls"]] == [calls[2]["sequence"]]

    fabric.run("fault", "kill", "controller")
    assert explain(fabric, "llama")["calls"][0] == slow


def test_what_cannot_be_explained_gets_a_clear_error(fabric: Fabric, tmp_path: Path) -> None:
    assert "no host has finished a call" in fabric.run("explain", status=2).stderr
    job = Job(fabric, STRIPED, count=16)
    job.step()
    group = explain(fabric)["calls"][0]["group"]
    for words, mend in [(["lama"], "no host keeps a call of a job named lama. They keep calls of llama"),
                        (["--call", f"{group}:9"], f"no host keeps call {group}:9"),
                        (["--call", "9"], "such as"),
                        (["llama", "--call", f"{group}:0"], "not both"),
                        (["--slowest", 17], "1 to 16"),
                        (["x" * 20_000], "at most 64"),
                        (["--timeline", tmp_path / "absent/call.json"], "cannot write the timeline")]:
        assert mend in fabric.run("explain", *words, status=2).stderr
    for query in "slowest=0", "slowest=x", "timeline=2049", "call=%ff", "job=%ff%00":
        assert request(page_of(fabric) + f"api/explain?{query}")[0] == 400

    for _ in range(400):
        job.step()
    job.close()
    assert any(fabric.run("explain", "--call", f"{group}:{number}", status=None).returncode == 2 for number in range(1, 200))


def test_a_host_that_does_not_answer_is_named(fabric: Fabric) -> None:
    run_with_a_stall(fabric).close()
    fabric.run("fault", "pause", "host1")
    answer = explain(fabric, "llama", status=1)
    assert answer["silent_hosts"] == ["host1"]
    assert first_cause(answer["calls"][0]) == ("late_rank", "host3", 3)
    assert "host1 does not answer" in fabric.run("explain", "--call", answer["calls"][0]["call"], status=1).stdout
    assert "But host1 does not answer" in fabric.run("explain", "other", status=1).stderr


def test_a_call_that_hangs_can_be_explained_meanwhile(fabric: Fabric) -> None:
    job = Job(fabric, STRIPED)
    entered = [job.enter(rank) for rank in range(3)]
    status = wait_for_status(fabric, lambda status: [each["hosts"] for each in status["operations"]] == [3], "the call")
    [call] = explain(fabric, "--call", status["operations"][0]["call"], status=1)["calls"]
    assert call["running"] and call["hosts_heard"] == 3 and "not entered it" in call["gap"]
    for finish in [*entered, job.enter(3)]:
        finish()
    job.close()


def test_the_timeline_shows_who_waited_and_perfetto_reads_all_of_it(fabric: Fabric, browser: Page, tmp_path: Path) -> None:
    run_with_a_stall(fabric).close()
    assert "timeline" not in explain(fabric, "llama", "--timeline", tmp_path / "call.json")
    events = json.loads((tmp_path / "call.json").read_text())["traceEvents"]
    hosts = {event["pid"]: event["args"]["name"] for event in events if event["name"] == "process_name"}
    assert sorted(hosts.values()) == ["host0", "host1", "host2", "host3"]
    slices = [event for event in events if event["ph"] == "X"]
    for process, host in hosts.items():
        ports = [each for each in slices if (each["pid"], each["cat"]) == (process, "ports")]
        assert (ports[0]["ts"] > 1e6 * STALL / 2) == (host == "host3")
        assert ports[-1]["ts"] + ports[-1]["dur"] > 1e6 * STALL / 2
        assert any(each["name"].startswith("waiting") for each in ports) or host == "host3"

    with perfetto(browser, tmp_path / "call.json") as query:
        assert query("select name from stats where severity != 'info' and value > 0") == []
        assert query("select count(*) from slice where depth = 0") == [str(len(slices))]
        assert query("select p.name from slice s join thread_track t on s.track_id = t.id join thread h using (utid) "
                     "join process p using (upid) where h.name = 'ports' group by p.name order by min(s.ts) desc limit 1") == ["host3"]


def test_a_click_on_a_step_or_a_job_draws_its_call(fabric: Fabric, browser: Page) -> None:
    run_with_a_stall(fabric).close()
    slow = explain(fabric)["calls"][0]
    browser.goto(page_of(fabric))
    panel = browser.locator("#explanation")
    for choice in f'#steps [data-call="{slow["call"]}"]', "#jobs a":
        expect(browser.locator(choice)).to_be_visible()
        expect(panel).to_be_hidden()
        browser.locator(choice).dispatch_event("pointerdown")
        expect(panel).to_contain_text(f"call {slow['call']} of llama")
        expect(panel).to_contain_text(slow["causes"][0]["text"])
        expect(panel.locator("#timeline .culprit")).to_have_text("host3")
        starts = [panel.locator(f'[data-row="{host}"][data-activity]').first.bounding_box() for host in ("host0", "host3")]
        assert starts[0] and starts[1] and starts[1]["x"] - starts[0]["x"] > 300
        browser.locator("#close-explanation").click()
    browser.goto(page_of(fabric) + "#job=<b>lama")
    expect(panel).to_contain_text("no host keeps a call of a job named <b>lama")


def test_a_stall_outlasts_the_quick_calls_that_follow_it(fabric: Fabric) -> None:
    job = run_with_a_stall(fabric, count=16)
    for _ in range(200):
        job.step()

    def stalls(status: Any) -> list[tuple[str, int]]:
        return [(step["last_to_enter"], step["hosts"]) for step in status["steps"]
                if step["call"].endswith(":2") and step["seconds"] - step["seconds_after_last_entry"] > STALL / 2]

    wait_for_status(fabric, lambda status: stalls(status) == [("host3", 4)], "the late host's report")
    while len(status_of(fabric)["steps"]) <= 240:
        for _ in range(20):
            job.step()
    job.close()
    assert stalls(status_of(fabric)) == [("host3", 4)]
    assert first_cause(explain(fabric, "llama")["calls"][0]) == ("late_rank", "host3", 3)


def test_calls_that_overlap_are_compared_with_the_ideal_of_all_of_them(fabric: Fabric, library: Any) -> None:
    groups = library.form(fabric, STRIPED, PATIENCE)
    buckets = [(group, np.ones(1 << 18, np.float32)) for _ in range(6) for group in groups]
    for call in [group.allreduce(tensor, tensor, SUM, RING) for group, tensor in buckets]:
        assert call.wait(PATIENCE) == OK
    steps = wait_for_status(fabric, lambda status: [step["hosts"] for step in status["steps"]] == [4] * 7, "the calls")["steps"]
    steps = [step for step in steps if step["ideal_s"] > 0]
    assert 3 < max(step["shared_ideal_s"] / step["ideal_s"] for step in steps) < 6.3

    metrics = request(page_of(fabric) + "metrics")[1]
    ratio = float(re.findall(r'weft_job_slowdown_ratio\{job_name="llama"\} (.*)', metrics)[0])
    all_together = max(step["seconds"] for step in steps) / sum(step["ideal_s"] for step in steps)
    assert 0.95 < ratio < 2 * all_together
