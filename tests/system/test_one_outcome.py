"""The library and the daemon can both end an operation, and either may be stopped at any moment.
Each operation still has one outcome, and it is true."""
import collections
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from c_api import OK, UNAVAILABLE, Failure, failure_of
from fabrics import PATIENCE, wait_for

HERE = Path(__file__).parent
SPEED = 100  # Of the applications' clocks, so that the library gives up after 10 ms.
STOPS = 6000
FEWEST_OUTCOMES = 1000  # Of each kind, or the stops have tested nothing.


def status_of(request):
    try:
        return request.wait()
    except Failure as failure:
        return failure.status


def give_up(rank):
    """Returns once this rank's library has given up on its frozen daemon."""
    assert failure_of(lambda: rank.barrier().wait()).status == UNAVAILABLE


def wake(fabric, library, host):
    """Returns once the daemon has dealt with all that waited for it."""
    os.kill(fabric.pid(f"host{host}"), signal.SIGCONT)
    for _ in range(20):
        library.form(fabric, [host])[0].barrier().wait()


def test_a_woken_daemon_cannot_turn_an_error_into_a_success(fabric, library):
    ranks = library.form(fabric, [0, 0], timeout=1)
    rows = [each.client.share(np.zeros((40, 3000), np.int32)) for each in ranks]
    os.kill(fabric.pid("host0"), signal.SIGSTOP)
    requests = [each.allreduce(np.ones(3000, np.int32), row)
                for each in ranks for row in rows[each.rank]]
    for each in ranks:
        give_up(each)
    wake(fabric, library, 0)
    assert {status_of(request) for request in requests} == {UNAVAILABLE}
    assert not np.any(rows), "it wrote to buffers that had been taken back"


def test_a_woken_daemon_confirms_no_message_whose_receive_has_failed(make_fabric, library):
    fabric = make_fabric("--link-rate", "20Mbps")
    clients = [library.connect(fabric.socket(host)) for host in (0, 2)]
    group_id = clients[0].draw_id()
    sender, receiver = clients[0].join(group_id, 0, [0, 2]), clients[1].join(group_id, 1, [0, 2], 2)
    targets = clients[1].share(np.zeros((500, 4000), np.uint8))
    receives = [receiver.receive(target, 0) for target in targets]
    sends = [sender.send(np.ones(4000, np.uint8), 1) for _ in targets]
    wait_for(targets.any, "the first message")
    os.kill(fabric.pid("host2"), signal.SIGSTOP)
    give_up(receiver)
    received = [status_of(request) for request in receives]
    as_taken_back = targets.copy()
    wake(fabric, library, 2)
    for send, status, target in zip(sends, received, targets):
        assert status_of(send) != OK or status == OK
        assert status != OK or target.all()
    assert np.array_equal(targets, as_taken_back)


@pytest.fixture
def fast_clock(tmp_path):
    path = tmp_path / "fast_clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DSPEED={SPEED}", HERE / "fast_clock.c", "-o", path],
                   check=True)
    return path


def test_either_side_stopped_at_random_thousands_of_times(fabric, program, fast_clock):
    """Two daemons and three applications are each stopped again and again, for about as long as the
    library waits. hasty_job.py has the checks."""
    environment = fabric.environment() | {"LD_PRELOAD": str(fast_clock), "OPENBLAS_NUM_THREADS": "1"}
    jobs = [fabric.spawn(sys.executable, HERE / "hasty_job.py", program.with_name("libweft.so"), seed,
                         fabric.socket(0), fabric.socket(2), env=environment, stdin=subprocess.PIPE)
            for seed in range(3)]
    victims = [fabric.pid("host0"), fabric.pid("host2"), *(job.pid for job in jobs)]
    stops = collections.Counter()
    outcomes = [collections.Counter() for _ in jobs]
    is_over = threading.Event()

    def stop_at_random(victim):
        chance = random.Random(victims.index(victim))
        while not is_over.wait(chance.uniform(0, 0.015)):
            os.kill(victim, signal.SIGSTOP)
            time.sleep(chance.uniform(0, chance.choice([0.2, 2]) / SPEED))
            os.kill(victim, signal.SIGCONT)
            stops[victim] += 1

    def listen(job, counts):
        for line in job.stdout:
            counts.update({int(status): count for status, count in json.loads(line).items()})
        is_over.set()

    def has_seen_enough():
        return sum(stops.values()) >= STOPS and all(
            sum(counts[status] for counts in outcomes) >= FEWEST_OUTCOMES
            for status in (OK, UNAVAILABLE))

    with ThreadPoolExecutor(len(victims) + len(jobs)) as pool:
        stoppers = [pool.submit(stop_at_random, victim) for victim in victims]
        for job, counts in zip(jobs, outcomes):
            pool.submit(listen, job, counts)
        try:
            wait_for(lambda: is_over.is_set() or has_seen_enough(), "enough stops and outcomes")
        finally:
            is_over.set()
            for stopper in stoppers:
                stopper.result()
            for job in jobs:
                job.stdin.close()
        for job in jobs:
            assert job.wait(PATIENCE) == 0, job.stderr.read()
    print(f"{sum(stops.values())} stops; outcomes by status: {sum(outcomes, collections.Counter())}")
    assert has_seen_enough()
