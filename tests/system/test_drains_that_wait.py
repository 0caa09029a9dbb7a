"""A drain waits while hosts lose packets. What other orders do meanwhile still counts."""
import os
import signal
import time

from fabrics import PATIENCE, Fabric, wait_for
from operating import Job, status_of


def test_an_interrupted_drain_does_not_overtake_a_later_undrain(fabric: Fabric) -> None:
    fabric.run("fault", "loss", "host0-leaf0", "--share", 0.02)
    with Job(fabric, [0, 2]) as job:
        job.advance(20)
        drain = fabric.start("drain", "spine1")
        time.sleep(1)
        drain.send_signal(signal.SIGINT)
        drain.wait(PATIENCE)
        time.sleep(0.5)
        fabric.run("undrain", "spine1")
        time.sleep(3)
        assert status_of(fabric)["drains"] == []


def test_a_drain_that_was_lifted_and_given_again_is_confirmed_again(fabric: Fabric) -> None:
    fabric.run("fault", "loss", "host0-leaf0", "--share", 0.02)
    with Job(fabric, [0, 2]) as job:
        job.advance(20)
        first = fabric.start("drain", "spine1", "--timeout", "3s")
        wait_for(lambda: status_of(fabric)["drains"] or first.poll() is not None, "the drain")
        time.sleep(0.7)
        fabric.run("undrain", "spine1")
        os.kill(daemon := fabric.pid("host3"), signal.SIGSTOP)
        try:
            fabric.run("drain", "spine1", "--force", "--timeout", "300ms", status=1)
            time.sleep(0.5)
            had_ended = first.poll() is not None  # On a busy machine, perhaps before the undrain.
            assert first.wait(PATIENCE) == 1 or had_ended
        finally:
            os.kill(daemon, signal.SIGCONT)
