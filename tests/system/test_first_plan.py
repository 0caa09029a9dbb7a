"""A running fabric that was made as a full grid, on real switches, is given its first cabling plan."""
import contextlib

import pytest

from halls import Hall, stop, wait_for_hosts
from namespaces import needs_root, new_namespace

pytestmark = needs_root


class Grid(Hall):
    """Two hosts, whose cables lead nowhere. One namespace's loopback is the management network."""

    def __init__(self, program, directory, namespace):
        super().__init__(program, directory)
        self.namespace = namespace
        self.nodes = {}

    def spawn(self, *command, **options):
        return super().spawn(*self.namespace.enter, *command, **options)

    def restart(self, node):
        if node in self.nodes:
            stop(self.nodes[node])
        program = "weft-controller" if node == "controller" else "weftd"
        self.nodes[node] = self.spawn(self.program.with_name(program), node, stderr=None)

    def expect_order_confirmed(self):
        wait_for_hosts(self, 2)
        self.run("drain", "spine0", "--force", "--timeout", "100s")
        self.run("undrain", "spine0", "--timeout", "100s")
        assert "mismatch" not in self.run("status", "--json", status=None).stdout


@pytest.fixture
def grid(program, tmp_path):
    """Its plan is written, and not yet applied."""
    with new_namespace() as namespace, contextlib.closing(Grid(program, tmp_path / "fabric", namespace)) as made:
        namespace.run("ip link set lo up")
        made.run("init", "--switches", "external", "--leaves", 1, "--spines", 2, "--hosts-per-leaf", 2,
                 "--link-rate", "1Gbps", "127.0.0.2", "127.0.0.3")
        for host in range(2):
            namespace.run(f"ip link add eth{host} type veth peer name far{host}; ip link set far{host} up\n"
                          f"{program} setup host{host} --interface eth{host} --fabric {made.directory}")
        for node in "controller", "host0", "host1":
            made.restart(node)
        wait_for_hosts(made, 2)
        (tmp_path / "plan.dot").write_text(made.run("cabling", "show").stdout)
        made.run("cabling", "update", tmp_path / "plan.dot")
        yield made


def test_hosts_stay_in_reach_whether_or_not_they_restart(grid):
    grid.apply("--force")
    grid.expect_order_confirmed()
    for node in "host0", "controller":
        grid.restart(node)
        grid.expect_order_confirmed()


@pytest.mark.parametrize("node", ["host0", "controller"])
def test_a_node_may_restart_before_the_plan_is_applied(grid, node):
    grid.restart(node)
    grid.expect_order_confirmed()
    grid.apply("--force")
    grid.expect_order_confirmed()
