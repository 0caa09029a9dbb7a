"""A fabric whose hosts and controller are the programs that ship, which a test starts itself."""
import os

import pytest

from fabrics import Fabric, place_nodes, wait_for

HOSTS = range(4)


@pytest.fixture
def switches(program, tmp_path):
    """A fabric of which only the switches run. Every other node has a loopback address to itself."""
    fabric = Fabric(program, tmp_path / "fabric")
    network = "127.{}.{}".format(1 + os.urandom(1)[0] % 254, os.urandom(1)[0])
    fabric.run("init", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 2, "--unshaped", f"{network}.1")
    machines = ["leaf0-1 spine0-1", "controller", *(f"host{host}" for host in HOSTS)]
    place_nodes(fabric.directory, [(f"{network}.{1 + index}", nodes) for index, nodes in enumerate(machines)])
    fabric.start("start", "--machine", 0, stderr=None)
    yield fabric
    fabric.close()


def start_daemon(fabric, host):
    daemon = fabric.spawn(fabric.program.with_name("weftd"), f"host{host}", stderr=None)
    wait_for(fabric.socket(host).exists, f"the socket of host{host}")
    return daemon
