"""`weft status`, `trace` and `drain`, the API, the page and the metrics, on a running fabric."""
import json
import re
import subprocess
import sys
import urllib.parse

import pytest

from fabrics import PATIENCE, wait_for
from operating import (PROMETHEUS, Job, page_of, path_states, request, start_prometheus, status_of,
                       wait_for_status)

STRIPED = [0, 2, 1, 3]


def wait_for_problem(fabric, kind, subject):
    """Returns the sentence in which `weft status` reports it."""
    def find():
        return [one["text"] for one in status_of(fabric)["problems"]
                if (one["kind"], one["subject"]) == (kind, subject)]

    return wait_for(find, f"{kind} {subject}")[0]


def total(fabric, pattern):
    """The sum of the samples whose name and labels match, as of now."""
    text = request(page_of(fabric) + "metrics")[1]
    samples = [float(line.split()[-1]) for line in text.splitlines() if re.match(pattern, line)]
    assert samples, pattern
    return sum(samples)


def lost_on(fabric, spine):
    """The packets that all hosts have given up for lost on their way through a spine."""
    return sum(path["lost_packets"] for host in range(4)
               for path in fabric.json("trace", f"host{host}", f"host{(host + 2) % 4}")["paths"]
               if spine in path["segments"])


@pytest.mark.sanitized
@pytest.mark.needs_switches("it counts them and traces paths")
def test_a_healthy_fabric(fabric):
    with Job(fabric, STRIPED) as job:
        job.advance()
    wait_for(lambda: fabric.run("status", status=None).returncode == 0)
    assert "4 of 4 hosts and 4 of 4 switches answer" in fabric.run("status", status=None).stdout
    step = status_of(fabric)["steps"][-1]
    assert step["hosts"] == 4
    assert step["ideal_s"] == pytest.approx(1.5 * 4 * job.count * 8 / 100e6, rel=0.01)

    paths = fabric.json("trace", "host0", "host3")["paths"]
    assert sorted(path["address"] for path in paths) == [
        "fcbb:bb00:1000:2000:1001:8003::", "fcbb:bb00:1000:2001:1001:8003::"]
    assert sum(path["share"] for path in paths) == pytest.approx(1, abs=0.01)
    assert fabric.json("trace", "host0", "host1")["paths"][0]["segments"] == ["leaf0", "host1"]


def test_status_names_a_lossy_link_with_its_evidence(fabric):
    with Job(fabric, STRIPED):
        fabric.run("fault", "loss", "leaf0>spine1", "--share", 0.1)
        text = wait_for_problem(fabric, "failed_link", "leaf0>spine1")
    assert re.fullmatch(r"leaf0>spine1 loses [\d.]+%, seen by (2 hosts|host\d).*, "
                        r"out of use since \d\d:\d\d:\d\d", text)
    assert text[:18] in fabric.run("status", status=1).stdout
    assert "failed: leaf0>spine1 loses" in fabric.run("trace", "host1", "host2").stdout


@pytest.mark.parametrize("link, kind, subject", [("spine1>leaf0", "slow_link", "spine1>leaf0"),
                                                 ("leaf1>host2", "slow_host", "host2"),
                                                 ("host2>leaf1", "slow_host", "host2")])
def test_status_names_a_slow_link_until_it_is_mended(fabric, link, kind, subject):
    with Job(fabric, STRIPED):
        fabric.run("fault", "degrade", link, "--share", 0.25)
        wait_for(lambda: re.search(f"{link} runs at 2[3-7]%", wait_for_problem(fabric, kind, subject)))
        fabric.run("fault", "heal")
        wait_for_status(fabric, lambda status: not status["problems"], "the repair")


def test_a_dead_leaf_is_one_problem_and_cuts_off_its_hosts(fabric):
    fabric.run("fault", "kill", "leaf1")
    assert "has cut off host2, host3" in wait_for_problem(fabric, "failed_switch", "leaf1")
    assert [problem["subject"] for problem in status_of(fabric)["problems"]] == ["leaf1"]
    assert total(fabric, r'weft_switch_failed\{node="leaf1"') == 1
    assert "leaf1>host2 loses every packet" in fabric.run("trace", "host0", "host2", status=1).stdout
    fabric.run("fault", "heal")
    wait_for_status(fabric, lambda status: not status["problems"], "the repair")
    fabric.run("trace", "host0", "host2")


def test_status_names_a_host_that_is_always_late(fabric):
    job = Job(fabric, STRIPED, count=1024)
    job.lateness = {3: 0.3}
    with job:
        assert "kept the others waiting" in wait_for_problem(fabric, "slow_host", "host3")


@pytest.mark.parametrize("absent, who", [([3], "rank 3 on host2"), ([2, 3], "ranks 2,3 on host2")])
def test_status_names_the_rank_that_an_operation_waits_for(fabric, absent, who):
    job = Job(fabric, [0, 0, 2, 2, 1, 3])
    entered = [job.enter(rank) for rank in range(6) if rank not in absent]
    wait_for(lambda: f"waits for {who} (has not entered it)\n" in fabric.run("status", status=None).stdout)
    for finish in entered + [job.enter(rank) for rank in absent]:
        finish()
    wait_for_status(fabric, lambda status: not status["operations"], "the operation to end")
    job.close()


@pytest.mark.needs_switches("it drains one")
def test_status_names_a_paused_host(fabric):
    with Job(fabric, STRIPED):
        fabric.run("fault", "pause", "host2")
        wait_for_problem(fabric, "silent_node", "host2")
        wait_for(lambda: "rank 1 on host2 (does not answer)" in fabric.run("status", status=1).stdout)
        outcome = json.loads(fabric.run("drain", "spine0", "--timeout", "1s", "--json", status=1).stdout)
        fabric.run("fault", "heal")
    assert outcome["unconfirmed"] == ["host2"]
    wait_for(lambda: path_states(fabric, "host2", "host0").get("spine0") == "drained")


@pytest.mark.parametrize("target, repair", [("spine1", ["kill", "spine1"]),
                                            ("leaf0-spine1", ["down", "leaf0-spine1"])])
def test_a_drain_under_load_loses_no_packet(make_fabric, target, repair):
    fabric = make_fabric(spines=3)
    sent = r'weft_link_sent_bytes_total\{link="leaf0>spine1"'
    with Job(fabric, STRIPED) as job:
        fabric.run("drain", target)
        lost = lost_on(fabric, "spine1")
        fabric.run("fault", *repair)
        job.advance(4)
        assert lost_on(fabric, "spine1") == lost
        fabric.run("fault", "heal")
        wait_for_status(fabric, lambda status: not status["problems"], "the repair")
        assert path_states(fabric, "host0", "host2")["spine1"] == "drained"
        before = total(fabric, sent)
        fabric.run("undrain", target)
        wait_for(lambda: total(fabric, sent) > before + 4 * job.count, "traffic to return")

    # On a busy machine a late packet may be given up for lost. Then both copies must have arrived,
    # the second as a duplicate or after the end of its stream.
    count = {kind: total(fabric, f"weft_host_{kind}_packets_total")
             for kind in ("retransmitted", "dropped", "duplicate", "rejected")}
    assert count["retransmitted"] - count["dropped"] <= count["duplicate"] + count["rejected"]


def test_a_drain_never_cuts_the_last_path_unasked(fabric):
    fabric.run("fault", "down", "leaf0-spine0")
    wait_for_status(fabric, lambda status: status["failed_links"], "the failure")
    assert "last healthy path" in fabric.run("drain", "spine1", status=1).stderr
    assert status_of(fabric)["drains"] == []
    fabric.run("drain", "spine1", "--force")
    fabric.run("trace", "host0", "host2", status=1)


def test_a_drain_is_not_called_safe_if_the_other_path_fails_before_all_have_confirmed(fabric):
    fabric.run("fault", "pause", "host3")
    waiting = fabric.start("drain", "spine1", "--timeout", "100s")
    wait_for_status(fabric, lambda status: status["drains"], "the order")
    fabric.run("fault", "down", "leaf0-spine0")
    wait_for_problem(fabric, "drain_in_use", "drains")
    assert "\nweft_drain_in_use 1" in request(page_of(fabric) + "metrics")[1]
    fabric.run("fault", "heal", "host3")
    assert "NOT safe" in waiting.communicate(timeout=PATIENCE)[1] and waiting.returncode == 1


@pytest.mark.sanitized
def test_bad_requests_are_told_why(fabric):
    for command in (["drain", "spine9"], ["drain", "host0-leaf0"], ["undrain", "leaf0"],
                    ["trace", "host0", "host9"], ["trace", "leaf0", "host1"]):
        assert "this fabric has" in fabric.run(*command, status=2).stderr.lower()

    url, order = page_of(fabric) + "api/drain", b'{"target": "spine0"}'
    token = (fabric.directory / "token").read_text().strip()
    assert urllib.parse.urlparse(url).hostname.startswith("127.")
    for headers in ({}, {"Authorization": "Bearer " + "0" * 64}, {"Authorization": "Bearer "}):
        assert request(url, order, headers)[0] == 401
    for body in (b"[", b"[]", b'{"target": 5}', b'{"target": "spine0", "force": "x"}'):
        assert request(url, body, {"Authorization": f"Bearer {token}"})[0] == 400
    assert status_of(fabric)["drains"] == []

    fabric.run("down")
    assert "weft up" in fabric.run("status", status=1).stderr


def test_with_telemetry_off_nodes_are_asked_only_on_demand(make_fabric):
    fabric = make_fabric("--telemetry", "0s")
    page = page_of(fabric)
    with Job(fabric, STRIPED) as job:
        job.advance(15)
    assert json.loads(request(page + "api/status")[1])["steps"] == []
    assert status_of(fabric)["steps"]


def test_the_page_in_chromium(fabric, tmp_path):
    with Job(fabric, STRIPED):
        fabric.run("fault", "blackhole", "spine1>leaf0")
        wait_for_problem(fabric, "failed_link", "spine1>leaf0")
    fabric.run("drain", "leaf1>spine1")
    page = subprocess.run(
        ["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server",
         "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", f"--user-data-dir={tmp_path}/browser",
         "--virtual-time-budget=3000", "--dump-dom", page_of(fabric)],
        capture_output=True, text=True, timeout=PATIENCE, check=True).stdout.replace("&gt;", ">")

    cells = dict(re.findall(r'data-link="([^"]+)" data-words="[^"]*" (?:class="(\w+)")?', page))
    assert len(cells) == 8
    assert {link: mark for link, mark in cells.items() if mark} == {
        "spine1>leaf0": "failed", "leaf1>spine1": "drained"}
    assert re.search(r'class="failed_link">spine1>leaf0 loses every packet, seen by', page)
    assert 'class="step"' in page and 'class="ideal"' in page and "times the ideal" in page
    assert "an operator drained leaf1>spine1" in page


def test_the_alert_rules():
    subprocess.run(["promtool", "check", "config", PROMETHEUS / "prometheus.yml"], check=True)
    subprocess.run(["promtool", "test", "rules", PROMETHEUS / "alerts_test.yml"], check=True)


def test_prometheus_scrapes_it_and_raises_an_alert(fabric, tmp_path):
    page, query = page_of(fabric), start_prometheus(fabric, tmp_path)
    with Job(fabric, STRIPED):
        fabric.run("fault", "degrade", "leaf1>spine0", "--share", 0.25)
        fabric.run("fault", "down", "leaf0>spine1")
        wait_for(lambda: query('ALERTS{alertname="WeftLinkFailed", link="leaf0>spine1"}'), "the alert")
        wait_for(lambda: query('ALERTS{alertname="WeftLinkSlow", link="leaf1>spine0"}'), "the alert")
        wait_for(lambda: query('rate(weft_host_sent_bytes_total{node="host3"}[1m]) > 0'), "traffic")
        metrics = request(page + "metrics")[1]
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    for name in set(re.findall(r"weft_\w+", (PROMETHEUS / "alerts.yml").read_text())):
        assert f"\n{name}" in metrics, "an alert rule reads a metric that is not there"


@pytest.mark.parametrize("lacks, code", [(["release_counts", "load_summary"], 0), (["discards"], 1)])
def test_status_outlives_an_answer_from_another_release(fabric, tmp_path, lacks, code):
    """A reader who has no secret believes whatever listens on the controller's port."""
    whole = wait_for_status(fabric, lambda status: status["controller"]["serving"], "the controller")
    status = {key: value for key, value in whole.items() if key not in lacks} | {"problems": []}
    address = urllib.parse.urlsplit(page_of(fabric))
    fabric.run("down")
    for secret in "key", "token":
        (fabric.directory / secret).unlink()
    (tmp_path / "api").mkdir()
    for name, answer in ("status", status), ("controller", status["controller"]):
        (tmp_path / "api" / name).write_text(json.dumps(answer))
    fabric.spawn(sys.executable, "-m", "http.server", "--bind", address.hostname, "--directory", tmp_path, address.port)
    wait_for(lambda: request(address.geturl() + "api/controller")[0], "the stand-in")
    wait_for(lambda: "Fabric" in fabric.run("status", status=None).stdout, "its answer")
    fabric.run("status", status=code)
