"""On fast links a daemon sends and receives on threads of their own."""
import os
import random
import signal
import time
from pathlib import Path

import pytest

from c_api import check_sum
from fabrics import wait_for
from namespaces import needs_root
from operating import Job

FAST = ["--switches", "kernel", "--unshaped", "--link-rate", "20Gbps"]
BOTH = {"weft-transmit", "weft-receive"}
LARGE = 1 << 22

pytestmark = [needs_root, pytest.mark.sanitized,
              pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="needs four cores")]


def nic_threads(fabric, host):
    """By name: how long each has run."""
    threads = Path(f"/proc/{fabric.pid(host)}/task").iterdir()
    return {name: int((thread / "schedstat").read_text().split()[0])
            for thread in threads if (name := (thread / "comm").read_text().strip()) in BOTH}


def test_they_start_with_large_tensors_and_then_sleep(make_fabric, library):
    fabric = make_fabric(*FAST)
    ranks = library.form(fabric, [0, 2])
    wait_for(lambda: check_sum(ranks, LARGE) or nic_threads(fabric, "host0").keys() == BOTH, "threads")
    before = nic_threads(fabric, "host0")
    time.sleep(1)
    assert sum(nic_threads(fabric, "host0").values()) - sum(before.values()) < 20e6


def test_slow_links_need_none(make_fabric, library):
    fabric = make_fabric("--switches", "kernel")
    check_sum(library.form(fabric, [0, 2]), LARGE // 8)
    assert not nic_threads(fabric, "host0")


def test_sums_stay_right_through_losses_kills_and_pauses(make_fabric):
    fabric = make_fabric(*FAST)
    chance = random.Random(1)
    with Job(fabric, [0, 2, 1], LARGE) as job:
        wait_for(lambda: "weft-transmit" in nic_threads(fabric, "host0"), "the thread")
        fabric.run("fault", "loss", "leaf0>host1", "--share", 0.002)
        for _ in range(3):
            host = f"host{chance.randrange(3)}"
            daemon = fabric.pid(host)
            os.kill(daemon, signal.SIGSTOP)
            time.sleep(0.1)
            os.kill(daemon, signal.SIGCONT)
            job.advance()
            fabric.run("fault", "kill", host, "--for", "100ms")
            wait_for(lambda: fabric.pid(host) not in (None, daemon), "a new daemon")
            job.advance()
