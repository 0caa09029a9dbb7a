"""A small cluster, set up as docs/service.md says: two hosts, a head and a machine for switches."""
import contextlib
import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest

from fabrics import place_nodes, wait_for
from machines import Machine
from namespaces import new_namespace

ROOT = Path(__file__).resolve().parents[2]
# By machine: its nodes, and the unit that runs them.
ROLES = {"switches": ("leaf0-1 spine0-1", "weft-testbed"), "head": ("controller", "weft-controller"),
         "node0": ("host0", "weft"), "node1": ("host1", "weft")}
ADDRESSES = {name: f"10.0.0.{1 + index}" for index, name in enumerate(ROLES)}


def install(machine, network):
    machine.plug_into(network, ADDRESSES[machine.name])
    hosts = "".join(f"{address} {name}\n" for name, address in ADDRESSES.items())
    machine.run(f"""echo '127.0.0.1 localhost\n{hosts}' >/etc/hosts
        useradd --uid 2001 --user-group --create-home alice
        useradd --uid 2002 --user-group --create-home bob
        cp /shared/weft.deb /var/cache/apt/archives/$(basename {next(ROOT.glob("build/weft_*.deb"))})
        apt-get install --yes --no-install-recommends /shared/weft.deb""")


def write_fabric(head, shared):
    head.run("weft init --fabric /shared/fabric --state-root /var/lib/weft --shared --unshaped "
             "--leaves 2 --spines 2 --hosts-per-leaf 1 switches")
    # No real switches are at hand, so the testbed's stand in, on a machine of their own.
    place_nodes(shared / "fabric", [(name, nodes) for name, (nodes, _) in ROLES.items()])


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    shared = folder / "shared"
    shared.mkdir()
    shared.chmod(0o1777)
    shutil.copy(next(ROOT.glob("build/weft_*.deb")), shared / "weft.deb")
    shutil.copy(ROOT / "python/examples/train_ddp.py", shared)
    shutil.copytree(ROOT / "build/python", shared / "python")
    shares = [f"{shared}:/shared", f"{sys.prefix}:/opt/torch"]

    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        network = stack.enter_context(new_namespace())
        network.run("ip link add bridge0 up type bridge")
        machines = {}
        for name in ROLES:
            system = os.environ["WEFT_BARE_SYSTEM" if name == "switches" else "WEFT_SLURM_SYSTEM"]
            machines[name] = Machine(name, system, folder, shares)
            stack.callback(machines[name].close)
        list(pool.map(lambda machine: install(machine, network), machines.values()))
        write_fabric(machines["head"], shared)
        for name, (_, unit) in ROLES.items():
            machines[name].run(f"install -o weft -g weft -m 600 /shared/fabric/* /etc/weft\n"
                               f"systemctl enable --now {unit}")
        wait_for(lambda: "2 of 2 hosts and 4 of 4" in machines["head"].run(
            "weft status --fabric /etc/weft", status=None), "every node to answer")
        yield SimpleNamespace(**machines, machines=machines, shared=shared)


@pytest.fixture(autouse=True)
def show_journals(cluster):
    """pytest shows them only if the test has failed."""
    yield
    for machine in cluster.machines.values():
        print(machine.run("journalctl --lines 15 --unit 'weft*' --unit 'slurm*' --unit munge", status=None))
