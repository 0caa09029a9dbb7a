"""`weft compare`, the `greedy` policy, and the page that --html writes."""
import json
import re
import subprocess

import pytest

from scenarios import TRAIN, outcomes, run_scenario, write_scenario

FABRIC = {"leaves": 4, "spines": 4, "hosts_per_leaf": 4, "link_rate": "400Gbps"}
SHIFT = {"name": "shift", "kind": "permutation", "placement": "striped", "size": "16MiB"}
BLACKHOLE = {"kind": "blackhole", "link": "leaf2>spine1", "at": "200us"}
POLICIES = ["weft", "ecmp", "flowlet", "spray", "reps", "rotate", "greedy"]


def drawn(page, tmp_path):
    """The page once its script has run."""
    return subprocess.run(
        ["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--dump-dom",
         f"--user-data-dir={tmp_path}/chromium", page.as_uri()],
        capture_output=True, text=True, check=True).stdout


def simulate(program, scenario, *options):
    return run_scenario(program, scenario, "--html", scenario.with_suffix(".html"), *options,
                        command="sim")


def uplinks(result):
    return [loads for link, loads in result["link_load"]["links"].items() if link[0] == "l"]


def test_the_table_has_every_policy_on_every_seed(program, tmp_path):
    scenario = write_scenario(tmp_path, [SHIFT], [BLACKHOLE], **FABRIC)
    page, raw = tmp_path / "page.html", tmp_path / "all.json"
    table = subprocess.run([program, "compare", scenario, "--seed", "5", "--seeds", "2", "--json",
                            raw, "--html", page], capture_output=True, text=True, check=True).stdout
    results = json.loads(raw.read_text())
    assert [(result["policy"], result["seed"]) for result in results] == [
        (policy, seed) for policy in POLICIES for seed in (5, 6)]

    alone = [simulate(program, scenario, "--policy", "spray", "--seed", seed) for seed in "56"]
    slowdowns = [f"{result['jobs'][0]['p99_slowdown']:.3f}" for result in alone]
    row = re.search(r"(?m)^  spray .*", table)[0].split()
    assert row[-2:] == slowdowns and row[2] == max(slowdowns)

    dom = drawn(page, tmp_path)
    assert dom.count('<circle class="step"') == 2 * len(POLICIES)
    assert dom.count('data-link="leaf2') == FABRIC["spines"] * len(POLICIES)
    assert len(re.findall(r'<polyline class="load faulty"', dom)) == len(POLICIES)
    assert '<rect class="undetected"' in dom

    rows = [re.findall(r">([^<]+)</t[hd]>", line) for line in re.findall(r"<tr>.*?</tr>", dom)[1:]]
    assert [cells[0] for cells in rows] == POLICIES
    assert rows[POLICIES.index("spray")][:3] == row[:3]
    assert len({cells[-1] for cells in rows}) == len(POLICIES) and all(len(cells) == 7 for cells in rows)
    for section in "loads", "faults":
        plots = re.findall(r"<svg.*?</svg>", dom.split(f'id="{section}"')[1].split("</section>")[0])
        ticks = {tuple(re.findall(r'<text[^>]*>[\d.]+(?:%| \w+)?</text>', plot)) for plot in plots}
        assert len(plots) >= len(POLICIES) and len(ticks) == 1 and ticks.pop()


def test_a_failed_step_shows_in_the_table_and_the_status(program, tmp_path):
    done = subprocess.run([program, "compare", write_scenario(tmp_path, [SHIFT], **FABRIC),
                           "--policies", "weft,rotate", "--until", "50us"],
                          capture_output=True, text=True)
    assert done.returncode == 1
    assert re.findall(r"(?m)^  (\w+) +failed +failed", done.stdout) == ["weft", "rotate"]


@pytest.mark.parametrize("option, value", [("--policies", "psychic"), ("--html", "/no/such/page")])
def test_bad_input_is_refused_before_anything_runs(program, tmp_path, option, value):
    done = subprocess.run([program, "compare", write_scenario(tmp_path, [TRAIN]), option, value],
                          capture_output=True, text=True)
    assert done.returncode == 2 and value in done.stderr and "1 of" not in done.stderr


def test_the_page_stands_alone_whatever_a_job_is_called(program, tmp_path):
    name = "</script><script>document.write('<hr>')</script>"
    scenario = write_scenario(tmp_path, [SHIFT | {"name": name}], **FABRIC)
    simulate(program, scenario)
    page = scenario.with_suffix(".html")
    assert not re.search(r"(src|href)=|url\(|fetch\(", page.read_text())
    dom = drawn(page, tmp_path)
    assert "<hr>" not in dom and dom.count('<circle class="step"') == 1


def test_pictured_loads_add_up_to_the_bytes_sent_and_show_the_fault(program, tmp_path):
    healthy = simulate(program, write_scenario(tmp_path, [SHIFT], **FABRIC))
    sent = sum(map(sum, uplinks(healthy))) * healthy["link_load"]["bin_s"] * 400e9 / 8
    assert 1.02 < sent / (FABRIC["hosts_per_leaf"] * 16 * 2**20) < 1.06

    faulty = simulate(program, write_scenario(tmp_path, [SHIFT], [BLACKHOLE], **FABRIC))
    loads = faulty["link_load"]["links"][BLACKHOLE["link"]]
    assert loads[10] > 0.9 and loads[-5] < 0.3


def test_greedy_herds_and_stale_reports_make_it_slower_to_turn(program, tmp_path):
    def stampedes(*faults, policy="greedy"):
        """How often a link that was left alone is filled again."""
        scenario = write_scenario(tmp_path, [SHIFT | {"size": "64MiB"}], faults,
                                  **FABRIC, control_delay="20us")
        count = 0
        for loads in uplinks(simulate(program, scenario, "--policy", policy)):
            states = "".join("I" if load < 0.1 else "F" if load > 0.95 else "" for load in loads)
            count += states[20:].count("IF")
        return count

    assert stampedes(policy="weft") == 0
    assert stampedes() > 2 * stampedes({"kind": "stale", "delay": "400us"}) > 0


def test_greedy_and_the_page_on_real_processes(program, tmp_path):
    # Left alone, each of the two hosts would keep to its first spine for good.
    job = {"name": "shift", "kind": "permutation", "size": "8MiB", "timeout": "60s"}
    scenario = write_scenario(tmp_path, [job], hosts_per_leaf=1)
    page = tmp_path / "page.html"
    result = run_scenario(program, scenario, "--policy", "greedy", "--html", page)
    assert outcomes(result) == ["ok"]
    carried = [sum(loads) * result["link_load"]["bin_s"] * 50e6 / 8 for loads in uplinks(result)]
    assert min(carried) > 2**20 and sum(carried) > 7 * 2**20
    assert drawn(page, tmp_path).count("<polyline") == 4
