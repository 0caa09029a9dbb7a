"""The sliced all-reduce on real daemons. Work changes hands, and no bit of the result does.

A daemon logs that it has handed work over, so no test here needs to measure a time.
"""
import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from c_api import AUTO, AUTO_FIXED, SUM, TWO_LEVEL, Library, failure_of, wait_all
from fabrics import Fabric, wait_for
from namespaces import needs_root
from scenarios import TRAIN, outcomes, run_scenario, write_scenario
from test_api_faults import restart
from test_slow_cables import relieved

MakeFabric = Callable[..., Fabric]
COUNT = 1_200_003  # Enough for the library to copy it while the call runs.
ROW = 8  # The shortest that is sliced.
HOSTS = [0, 1, *range(1, 2 * ROW)]


def sum_up(ranks: list[Any], algorithm: int = AUTO_FIXED, at_once: int = 1) -> set[bytes]:
    """Sums the same tensors every time, in place, and returns all the different results."""
    rounds = [[np.random.default_rng(each.rank).standard_normal(COUNT, np.float32) for each in ranks]
              for _ in range(at_once)]
    exact = np.sum(rounds[0], axis=0, dtype=np.float64)
    wait_all(each.allreduce(tensors[each.rank], tensors[each.rank], SUM, algorithm)
             for tensors in rounds for each in ranks)
    assert all(np.allclose(tensors[0], exact, atol=1e-5) for tensors in rounds)
    assert all(np.array_equal(tensor, tensors[0]) for tensors in rounds for tensor in tensors)
    return {tensor.tobytes() for tensors in rounds for tensor in tensors}


def has_handed_over(fabric: Fabric, host: int) -> bool:
    return "event=handed_over" in (fabric.directory / f"host{host}/log").read_text()


@contextlib.contextmanager
def paused(fabric: Fabric, host: int) -> Iterator[None]:
    daemon = fabric.pid(f"host{host}")
    os.kill(daemon, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(daemon, signal.SIGCONT)


def is_spared_after_a_pause(fabric: Fabric, ranks: list[Any], algorithm: int, expected: set[bytes]) -> bool:
    with ThreadPoolExecutor(1) as pool, paused(fabric, 1):
        results = pool.submit(sum_up, ranks, algorithm)
        time.sleep(1)
    assert results.result() == expected
    return has_handed_over(fabric, 1)


@pytest.fixture(params=[pytest.param([], id="one lane"), pytest.param(["--lanes", 2], id="two lanes"),
                        pytest.param(["--lanes", 2, "--switches", "kernel"], id="threads", marks=needs_root)])
def fabric(make_fabric: MakeFabric, request: pytest.FixtureRequest) -> Fabric:
    return make_fabric("--link-rate", "200Mbps", *request.param, hosts_per_leaf=ROW)


def test_a_host_that_pauses_hands_its_work_over(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, HOSTS)
    fixed = sum_up(ranks, TWO_LEVEL)
    assert len(fixed) == 1
    wait_for(lambda: is_spared_after_a_pause(fabric, ranks, AUTO_FIXED, fixed), "a handover")


def test_daemons_are_killed_and_paused_while_work_changes_hands(fabric: Fabric, library: Library) -> None:
    ranks = library.form(fabric, HOSTS)
    fixed = sum_up(ranks, TWO_LEVEL)
    calm = threading.Event()

    def play() -> None:
        while not calm.is_set():
            assert sum_up(ranks, at_once=2) == fixed

    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(play)
        chance = random.Random(1)
        try:
            for host in 1, 12, 0, 7, 13, 1:
                with paused(fabric, host):
                    calm.wait(0.4)
                calm.wait(chance.uniform(0, 0.2))
                # Its neighbour is one of its deputies.
                for killed in host, host // ROW * ROW + (host + 1) % ROW:
                    restart(fabric, killed)
                    calm.wait(chance.uniform(0, 0.2))
        finally:
            calm.set()
        job.result()
    assert any(has_handed_over(fabric, host) for host in range(2 * ROW))


def test_auto_hands_over_for_a_pause_and_changes_its_plan_for_a_cable(make_fabric: MakeFabric, library: Library) -> None:
    fabric = make_fabric("--link-rate", "100Mbps", leaves=1, hosts_per_leaf=2 * ROW)
    ranks = library.form(fabric, list(range(2 * ROW)))
    fixed = sum_up(ranks, TWO_LEVEL)
    wait_for(lambda: is_spared_after_a_pause(fabric, ranks, AUTO, fixed), "a handover")

    def is_relieved() -> bool:
        # The second is planned before the cable is known to be slow, and so starts again.
        sum_up(ranks, AUTO, at_once=2)
        return 3 in relieved(fabric, 0)

    fabric.run("fault", "degrade", "host3-leaf0", "--share", 0.4)
    wait_for(is_relieved, "another plan")


def test_ranks_that_give_up_on_a_frozen_daemon_fail_the_call_everywhere(make_fabric: MakeFabric,
                                                                        library: Library) -> None:
    fabric = make_fabric("--link-rate", "50Mbps", leaves=1, hosts_per_leaf=ROW)
    ranks = library.form(fabric, list(range(ROW)), timeout=2)
    wait_all(each.barrier() for each in ranks)
    tensors = np.ones((len(ranks), COUNT), np.float32)
    calls = [each.allreduce(tensors[each.rank], tensors[each.rank], SUM, AUTO_FIXED) for each in ranks]
    time.sleep(0.3)  # The links need five times as long for the call.
    with paused(fabric, 1):
        assert "host1" in str(failure_of(calls[1].wait))
    for call in calls[:1] + calls[2:]:
        assert "host1" in str(failure_of(call.wait))


def test_two_rows_outlast_a_pause_and_a_restart(program: Path, tmp_path: Path) -> None:
    job = TRAIN | {"algorithm": "auto-fixed", "size": "4MiB", "steps": 3, "ranks_per_host": 2}
    faults = [{"kind": "pause", "node": "host1", "at": "200ms", "until": "600ms"},
              {"kind": "kill", "node": "host2", "at": "700ms", "until": "750ms"}]
    scenario = write_scenario(tmp_path, [job], faults, hosts_per_leaf=ROW, link_rate="100Mbps")
    assert outcomes(run_scenario(program, scenario)) == ["ok"] * 3
