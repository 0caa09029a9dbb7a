"""`auto` shifts a slow host's work to others, and every rank still gets the same, right bits.

A change of plan shows in the daemons' logs, so no test here needs to measure a time.
"""
import json
import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from c_api import AUTO, AUTO_FIXED, SUM, wait_all
from fabrics import Fabric, wait_for
from operating import status_of

COUNT = 400_003


def sum_up(ranks, algorithm=AUTO, at_once=1):
    """Sums the same tensors every time, checks the results, and returns the bits of the last."""
    inputs = [np.random.default_rng(each.rank).random(COUNT, np.float32) for each in ranks]
    rounds = [[np.empty(COUNT, np.float32) for _ in ranks] for _ in range(at_once)]
    wait_all(each.allreduce(inputs[each.rank], outputs[each.rank], SUM, algorithm)
             for outputs in rounds for each in ranks)
    exact = np.sum(inputs, axis=0, dtype=np.float64)
    for outputs in rounds:
        assert all(np.array_equal(output, outputs[0]) for output in outputs)
        assert np.allclose(outputs[0], exact, rtol=1e-5, atol=0)
    return rounds[-1][0].tobytes()


def relieved(fabric: Fabric, host: int) -> list[int]:
    """The hosts that this one's latest plan spares."""
    plans = re.findall(r"event=relief hosts=(\S+)", (fabric.directory / f"host{host}/log").read_text())
    return json.loads(plans[-1]) if plans else []


def test_a_slow_host_is_named_and_relieved_until_its_cable_heals(make_fabric, library):
    fabric = make_fabric(hosts_per_leaf=3)
    ranks = library.form(fabric, [0, 1, *[4] * 8, 2, 3])
    usual = sum_up(ranks, AUTO_FIXED)
    assert sum_up(ranks) == usual

    fabric.run("fault", "degrade", "host4-leaf1", "--share", 0.4)
    wait_for(lambda: sum_up(ranks) and relieved(fabric, 0) == [4], "another plan")
    assert sum_up(ranks, AUTO_FIXED) == usual
    said = r"host4 is slow: .*leaf1.* runs at (3[5-9]|4[0-5])% of its rate, with operations taking \d"
    wait_for(lambda: sum_up(ranks) and any(
        re.match(said, problem["text"]) for problem in status_of(fabric)["problems"]), "the cost")

    fabric.run("fault", "heal")
    wait_for(lambda: sum_up(ranks) == usual and not relieved(fabric, 0), "the usual plan")


@pytest.mark.parametrize("lanes", [1, 2])
def test_daemons_are_killed_while_cables_slow_down_and_heal(make_fabric, library, lanes):
    fabric = make_fabric("--lanes", lanes, hosts_per_leaf=3)
    ranks = library.form(fabric, [0, 1, 1, 2, 3, 4, 5])
    plans, calm = [], threading.Event()

    def play():
        while not calm.is_set():
            sum_up(ranks, at_once=2)
            plans.append(relieved(fabric, 0))

    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(play)
        chance = random.Random(1)
        try:
            for host in (4, 0, 2):
                fabric.run("fault", "degrade", f"host{host}-leaf{host // 3}", "--share", 0.4, "--for", "3s")
                fabric.run("fault", "loss", f"leaf0-spine{host % 4 // 2}", "--share", 0.05, "--for", "1s")
                for _ in range(4):
                    calm.wait(chance.uniform(0, 0.6))
                    fabric.run("fault", "kill", f"host{chance.randrange(6)}", "--for", "20ms")
            seen = len(plans)
            fabric.run("fault", "degrade", "host5-leaf1", "--share", 0.4)
            wait_for(lambda: job.done() or any(5 in plan for plan in plans[seen:]), "another plan")
        finally:
            calm.set()
        job.result()
