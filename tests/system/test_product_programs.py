"""weftd and weft-controller run by themselves. Only the switches come from the lab."""
import os
import re

import pytest

from c_api import check_sum
from fabrics import PATIENCE
from product import HOSTS, start_daemon


def test_they_carry_an_all_reduce_and_a_file(switches, library, tmp_path):
    controller = switches.spawn(switches.program.with_name("weft-controller"), stderr=None)
    daemons = [start_daemon(switches, host) for host in HOSTS]
    ranks = library.form(switches, list(HOSTS))
    check_sum(ranks, count=1_000_000)

    # As under systemd, a daemon that dies is started again, and its rank carries on.
    daemons[3].kill()
    daemons[3].wait()
    daemons[3] = start_daemon(switches, 3)
    check_sum(ranks)

    source = tmp_path / "weights"
    source.write_bytes(os.urandom(5 << 20))
    switches.send_file(source, 0, 3)
    assert switches.received(3, "weights").read_bytes() == source.read_bytes()

    for process in [*daemons, controller]:
        process.terminate()
        assert process.wait(PATIENCE) == 0


@pytest.mark.sanitized
def test_a_daemon_stops_cleanly_while_a_send_waits_for_its_turn(switches, library, tmp_path, monkeypatch):
    """Such a send holds its client's memory for longer than anything else in the daemon does."""
    # Freed memory is spoilt at once, so that its use shows.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.perturb=165:glibc.malloc.tcache_count=0")
    switches.spawn(switches.program.with_name("weft-controller"), stderr=None)
    daemons = [start_daemon(switches, host) for host in HOSTS]
    check_sum(library.form(switches, [0, 1, 2]))
    daemons[2].kill()
    client = library.connect(switches.socket(0))
    (tmp_path / "weights").write_text("1")
    client.send_file("waits", 2, tmp_path / "weights", "weights")
    client.send_file("behind it", 1, tmp_path / "weights", "weights").wait()
    daemons[0].terminate()
    assert daemons[0].wait(PATIENCE) == 0
    start_daemon(switches, 0)  # Or disconnecting would wait for one until the send timed out.


@pytest.mark.parametrize("arguments, advice", [
    ([], "puts 4 hosts on this machine; name the one to run"),
    (["leaf0"], "has no host called leaf0"),
    (["host0"], "UDP port .* is in use")])
def test_a_daemon_that_cannot_start_says_why(switches, arguments, advice):
    start_daemon(switches, 0)
    second = switches.spawn(switches.program.with_name("weftd"), *arguments)
    assert re.search(advice, second.communicate(timeout=PATIENCE)[1])
    assert second.returncode != 0
    assert switches.socket(0).exists()
