"""What an operator sees of a job and of a fault: in status, in a browser, and on the dashboard."""
import json
import os
import re
import signal

import pytest
from playwright.sync_api import Page, expect

from browsers import browser  # A fixture.
from fabrics import Fabric, wait_for
from namespaces import namespace_of, needs_root
from operating import (PROMETHEUS, Job, page_of, request, start_prometheus, status_of,
                       wait_for_status)

STRIPED = [0, 2, 1, 3]
DASHBOARD = PROMETHEUS.parent / "grafana/weft.json"


def last_step_is(fabric, start):
    return wait_for_status(
        fabric, lambda status: status["steps"] and status["steps"][-1]["description"].startswith(start),
        f"a step of {start}")


def test_a_job_goes_by_its_name_even_after_its_daemons_restart(fabric, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_NAME", "from-slurm")
    monkeypatch.setenv("WEFT_JOB", "llama-70b")
    with Job(fabric, STRIPED) as job:
        assert "placement" not in last_step_is(fabric, "llama-70b: allreduce")["steps"][-1]["description"]
        assert "Last step   llama-70b: allreduce" in fabric.run("status", status=None).stdout

        for client in job.library.clients:
            job.library.call("name_job", client.handle, b'a"b\n\x1b[' + 100 * b"c")
        for host in STRIPED:
            os.kill(fabric.pid(f"host{host}"), signal.SIGKILL)
        job.advance(10)
        assert last_step_is(fabric, "a_b___")["steps"][-1]["job"] == "a_b___" + 58 * "c"

    monkeypatch.delenv("WEFT_JOB")
    waiting = Job(fabric, STRIPED)
    waiting.enter(0)
    wait_for_status(fabric, lambda status: [each["job"] for each in status["operations"]] == ["from-slurm"],
                    "the unfinished operation")
    waiting.close()


def test_the_benchmark_has_a_name_of_its_own_unless_it_is_given_one(fabric, monkeypatch):
    monkeypatch.delenv("WEFT_JOB", raising=False)
    fabric.run("bench", "allreduce", "-b", "64KiB", "-e", "64KiB")
    last_step_is(fabric, "weft-bench: ")
    monkeypatch.setenv("WEFT_JOB", "acceptance")
    fabric.run("bench", "allreduce", "-b", "64KiB", "-e", "64KiB")
    last_step_is(fabric, "acceptance: ")


def test_the_page_calls_nothing_well_for_which_status_fails(fabric: Fabric, browser: Page) -> None:
    status = wait_for_status(fabric, lambda status: not status["problems"] and status["controller"]["serving"], "a sound fabric")
    sound = status["controller"]
    browser.route("**/api/status*", lambda route: route.fulfill(json=status))
    for change, verdict in [({}, "All is well"), ({"store_error": "the disk is full"}, "the disk is full"),
                            ({"serving": False}, "controller does not serve")]:
        status["controller"] = sound | change
        browser.goto(page_of(fabric))
        expect(browser.locator("#verdict")).to_have_text(verdict)
    status["controller"] = sound
    for of_tenants, verdict in (1, "2 failed sends"), (3, "All is well"):
        status["failed_sends"] = {"host0": {"count": 3, "of_tenants": of_tenants, "latest": []}}
        browser.goto(page_of(fabric))
        expect(browser.locator("#verdict")).to_have_text(verdict)


@pytest.mark.needs_switches("it clicks on their links")
def test_a_click_shows_history_and_evidence_and_a_drain_hides_no_failure(fabric, browser, monkeypatch):
    monkeypatch.setenv("WEFT_JOB", "llama-70b")
    browser.goto(page_of(fabric))
    cell, panel = browser.locator('[data-link="spine1>leaf0"]'), browser.locator("#cable")
    with Job(fabric, STRIPED):
        expect(browser.locator("#jobs")).to_contain_text("llama-70b")
        expect(browser.locator("#steps .time").first).to_have_text(re.compile(r"\d\d:\d\d:\d\d"))
        expect(panel).to_be_hidden()
        cell.click(force=True)
        expect(panel).to_contain_text("spine1>leaf0: load over time")

        def history():
            return json.loads(request(page_of(fabric) + "api/cable?of=spine1%3Eleaf0")[1])["directions"][0]["load"]

        wait_for(lambda: any(load and load > 0.01 for load in history()), "load in the history")
        fabric.run("fault", "blackhole", "spine1>leaf0")
        expect(panel).to_contain_text(re.compile(r"Out of use: it loses every packet, by the probes of host\d"))
        expect(panel).to_contain_text(re.compile(r"lost [\d,]+ packets? on paths that cross it, most of all host"))
        expect(panel.locator("#cable-events")).to_contain_text("spine1>leaf0 loses every packet")
        expect(panel.locator("path.load").first).to_have_attribute("d", re.compile(r"M.*L"))
        expect(panel.locator("#history .time").first).to_have_text(re.compile(r"\d\d:\d\d:\d\d"))

        fabric.run("drain", "spine1")
        expect(panel.locator("#cable-events")).to_contain_text("an operator drained spine1")
        expect(cell).to_have_class("failed also-drained")
        expect(browser.locator("#problems")).to_contain_text("spine1>leaf0 loses every packet")

        fabric.run("fault", "degrade", "leaf1>host3", "--share", 0.25)
        host = browser.locator('[data-host="host3"]')
        expect(browser.locator("[data-host]")).to_have_count(4)
        expect(host).to_have_class(re.compile("slow|failed"))
        host.click(force=True)
        expect(panel).to_contain_text("host3: load over time")
        expect(panel).to_contain_text("It answers the controller")
        expect(panel).to_contain_text(re.compile(r"\d+% of its rate"))
    browser.locator("#close").click()
    expect(panel).to_be_hidden()
    for name in "host9", "leaf0", "leaf0%3Eleaf1", "":
        assert request(page_of(fabric) + f"api/cable?of={name}")[0] == 400


def counters_of(fabric):
    metrics = request(page_of(fabric) + "metrics")[1]
    found = re.findall(r'weft_link_sent_bytes_total\{link="(.*)"\} (.*)', metrics)
    return {link: float(count) for link, count in found}


@needs_root
@pytest.mark.parametrize("lanes", [1, 3])
def test_without_counters_the_load_that_hosts_report_is_what_the_switches_carried(make_fabric, lanes):
    fabric = make_fabric("--switches", "kernel", "--lanes", lanes, spines=3)
    fabric.run("drain", "leaf0>spine2")

    def carried():
        """By the kernel's own counters, which Weft does not read."""
        counts = {}
        for switch in "leaf0", "leaf1", "spine0", "spine1", "spine2":
            for port in json.loads(namespace_of(fabric, switch).run("ip -json -stats link show")):
                counts[f"{switch}>{port['ifname']}"] = port["stats64"]["tx"]["bytes"]
        return counts

    assert not status_of(fabric)["fabric"]["switches_polled"]  # And every host has now reported.
    before, reported_before = carried(), counters_of(fabric)
    with Job(fabric, STRIPED, count=1 << 20) as job:  # Large enough to take every lane.
        status = wait_for_status(fabric, lambda status: status["load"]["up"][0][0] > 0.01, "load")
        assert status["load"]["up"][0][2] < status["load"]["up"][0][0]
        wait_for_status(fabric, lambda status: status["host_cables"][1][0]["down"] > 0.01, "load")
        job.advance(4)
    status_of(fabric)
    after, reported = carried(), counters_of(fabric)

    assert len(reported) == 2 * 2 * 3 + 4
    busiest = max(after[link] - before[link] for link in reported)
    assert busiest > 10e6
    for link in reported:
        assert reported[link] - reported_before[link] == pytest.approx(
            after[link] - before[link], rel=0.1, abs=0.01 * busiest), link


def test_every_query_of_the_dashboard_finds_data_in_prometheus(make_fabric, tmp_path, monkeypatch):
    monkeypatch.setenv("WEFT_JOB", "llama-70b")
    fabric = make_fabric(spines=3)
    query = start_prometheus(fabric, tmp_path)
    panels = {panel["title"]: panel["targets"] for panel in json.loads(DASHBOARD.read_text())["panels"]}

    def results(title, index=0):
        return query(panels[title][index]["expr"].replace("$__rate_interval", "1m")) or []

    with Job(fabric, STRIPED):
        fabric.run("fault", "degrade", "leaf1>spine0", "--share", 0.25)
        fabric.run("fault", "blackhole", "leaf0>spine1")
        fabric.run("drain", "leaf0>spine1")
        for title, targets in panels.items():
            for index, target in enumerate(targets):
                for series in wait_for(lambda: results(title, index), f"data for {title}"):
                    assert set(re.findall(r"{{(\w+)}}", target["legendFormat"])) <= set(series["metric"])

        for title, label, value in [("Links out of use", "link", "leaf0>spine1"),
                                    ("Rate of slow links", "link", "leaf1>spine0"),
                                    ("Step time over the ideal", "job_name", "llama-70b")]:
            wait_for(lambda: value in [series["metric"][label] for series in results(title)], title)
        # These give 0 even if a metric's name is misspelt.
        for title in "Serving controllers", "Failed links", "Drains":
            wait_for(lambda: float(results(title)[0]["value"][1]) >= 1, title)
        fabric.run("fault", "pause", "spine1")
        wait_for(lambda: float(results("Silent nodes")[0]["value"][1]) >= 1, "a silent node")
