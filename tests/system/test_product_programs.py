"""weftd and weft-controller run by themselves. Only the switches come from the lab."""
import os
import re

import pytest

from c_api import check_sum
from fabrics import PATIENCE, Fabric, wait_for

HOSTS = range(4)


@pytest.fixture
def switches(program, tmp_path):
    """A fabric of which only the switches run. Every other node has a loopback address to itself."""
    fabric = Fabric(program, tmp_path / "fabric")
    network = "127.{}.{}".format(1 + os.urandom(1)[0] % 254, os.urandom(1)[0])
    fabric.run("init", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 2, "--unshaped", f"{network}.1")
    path = fabric.directory / "cluster.toml"
    machines = ["leaf0-1 spine0-1", "controller", *(f"host{host}" for host in HOSTS)]
    path.write_text(path.read_text().split("[[machine]]")[0] + "".join(
        f'[[machine]]\naddress = "{network}.{1 + index}"\nnodes = "{nodes}"\n'
        for index, nodes in enumerate(machines)))
    fabric.start("start", "--machine", 0, stderr=None)
    yield fabric
    fabric.close()


def start_daemon(fabric, host):
    daemon = fabric.spawn(fabric.program.with_name("weftd"), f"host{host}", stderr=None)
    wait_for(fabric.socket(host).exists, f"the socket of host{host}")
    return daemon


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
