"""A network engineer's work, on switches that we did not write: docs/srv6.md's own commands, the
mistakes that `weft check` must name, and changes of cabling under a job."""
import contextlib
import json
import os
import re
import shutil
from pathlib import Path

import pytest

from c_api import check_sum
from fabrics import PATIENCE, wait_for
from halls import Hall, without
from linux_fabric import NOBODY, WITHOUT_PRIVILEGE, inside, run, set_checksum_offload
from operating import Job, path_states, wait_for_status

PAGE = (Path(__file__).resolve().parents[2] / "docs/srv6.md").read_text()
STEPS = PAGE[PAGE.index("## A network of your own"):PAGE.index("### Checking a network")]
DRAWING = re.search(r"(?s)```dot\n(.*?)```", STEPS)[1]
CABLES = [" ".join(ends).replace('"', "") for ends in re.findall(r"(\S+) -- (\S+)", DRAWING)]
ADDRESSES = dict(re.findall(r'"(\S+)" \[mgmt_ip="(\S+)"\]', DRAWING))
SWITCHES = sorted({end.split(":")[0] for cable in CABLES for end in cable.split()} - set(ADDRESSES))


def plug_in(cables, addresses):
    """Bare links, the nodes that are new, and the management network of those hosts."""
    ends = [[end.split(":") for end in cable.split()] for cable in cables]
    nodes = {node for cable in ends for node, _ in cable}
    run("ip", "-batch", "-", stdin="\n".join([
        *(f"netns add {node}" for node in nodes if not Path("/run/netns", node).exists()),
        *(f"link add {port} netns {node} type veth peer name {far_port} netns {far}"
          for (node, port), (far, far_port) in ends),
        *(f"link add {host} master oob up type veth peer name eth0 netns {host}" for host in addresses)]))
    for host, address in addresses.items():
        run("ip", "-netns", host, "-batch", "-", stdin=f"address add {address}/24 dev eth0\nlink set eth0 up")
    for node in nodes:
        set_checksum_offload(node, [port for cable in ends for owner, port in cable if owner == node], "off")


class PageHall(Hall):
    """Runs the page's commands. Only the directory, the links' rate and the delay of a hop on an
    emulated processor are not the page's."""

    def __init__(self, program):
        super().__init__(program, program.with_name("hall"))
        self.unused = {re.sub(r"\s+#.*", "", line) for line in re.findall(r"(?m)^    (weft.*)", STEPS)}
        self.commands = sorted(self.unused)
        self.daemons = {}

    def follow(self, start, place=(), switch="leaf-a", **options):
        [command] = [command for command in self.commands if command.startswith(start)]
        self.unused.discard(command)
        command = (command.replace("/etc/weft", str(self.directory)).replace("leaf-a", switch)
                   .replace("100Gbps", "10Mbps --hop-delay 2ms"))
        # Without $WEFT_FABRIC, which would hide a command's lack of --fabric.
        environment = os.environ | {"PATH": f"{self.program.parent}:{os.environ['PATH']}"}
        return self.spawn(*place, "sh", "-c", "exec " + command, cwd=self.program.parent, env=environment, **options)

    def complete(self, start, place=(), switch="leaf-a"):
        return finish(self.follow(start, place, switch))

    def configure(self, switch, *options):
        run(*inside(switch), "sh", stdin=self.run("export", "linux", switch, *options).stdout)

    def start_node(self, node):
        place, start = ([], "weft-controller") if node == "controller" else (inside(node), "weftd")
        (self.directory / node).mkdir(exist_ok=True)
        shutil.chown(self.directory / node, NOBODY, NOBODY)
        with open(self.directory / node / "log", "a") as log:
            self.daemons[node] = self.follow(start, [*place, *WITHOUT_PRIVILEGE], stdout=log, stderr=log)

    def wait_for_hosts(self, count):
        wait_for_status(self, lambda status: status.get("controller", {}).get("hosts_in_sync") == count, "the hosts")

    def mistakes(self, priority="none"):
        done = self.run("check", "--json", "--priority", priority, status=None)
        findings = json.loads(done.stdout)["findings"]
        assert done.returncode == (1 if findings else 0)
        return [(finding["kind"], *finding["subjects"]) for finding in findings]


def finish(process):
    output, errors = process.communicate(timeout=PATIENCE)
    assert process.returncode == 0, f"{process.args}: {output}{errors}"
    return output


@pytest.fixture(scope="module")
def hall(installed):
    """Steps 1 to 4."""
    run("ip", "-batch", "-", stdin="link set lo up\nlink add oob up type bridge\naddress add 10.0.1.254/24 dev oob")
    plug_in(CABLES, ADDRESSES)
    installed.with_name("hall.dot").write_text(DRAWING)
    with contextlib.closing(PageHall(installed)) as hall:
        hall.complete("weft init")
        for path in [hall.directory, *hall.directory.iterdir()]:
            shutil.chown(path, NOBODY, NOBODY)
        for switch in SWITCHES:
            hall.complete("weft export linux", switch=switch)
            run(*inside(switch), "sh", installed.with_name(f"{switch}.sh"))
        for host in ADDRESSES:
            hall.complete("weft setup", inside(host))
        for node in ["controller", *ADDRESSES]:
            hall.start_node(node)
        hall.wait_for_hosts(len(ADDRESSES))
        yield hall


def test_the_pages_commands_end_in_traffic(hall):
    hall.complete("weft export sonic")
    hall.complete("weft export frr")
    assert "9 of 9 lead where the plan says" in hall.complete("weft check")
    # On an emulated processor, a host or a link may for a while rightly be called slow.
    wait_for(lambda: hall.follow("weft status").wait() == 0, "a clean status")
    for output in [finish(bench) for bench in [hall.follow("weft bench", inside(host)) for host in ADDRESSES]]:
        rows = [line.split() for line in output.splitlines() if not line.startswith("#")]
        assert "over 4 ranks" in output and len(rows) > 1
        assert {(row[5], row[9]) for row in rows} == {("0", "0")}
    assert not hall.unused


def test_the_commands_in_frrs_comments_run(hall):
    commands = re.findall(r"(?m)^! \$ (.*)", hall.run("export", "frr", "spine-x").stdout)
    run(*inside("spine-x"), "sh", "-e", stdin="\n".join(commands))
    assert "UP" in run("ip", "-netns", "spine-x", "link", "show", "sr0")


def test_the_cabling_changes_under_a_job(hall):
    additions = ["leaf-d:swp1 gpu-d1:eth1", "leaf-d:swp32 spine-y:swp4", "leaf-d:swp33 spine-z:swp3",
                 "leaf-a:swp33 spine-z:swp1", "leaf-b:swp33 spine-z:swp2"]

    def update(cables, addresses):
        return hall.update(cables, {host: f'mgmt_ip="{address}"' for host, address in addresses.items()})

    with Job(hall, hall.numbers("gpu-a1", "gpu-b1", "gpu-a2", "gpu-c1"), 1 << 12) as job:
        addresses = ADDRESSES | {"gpu-d1": "10.0.1.5"}
        plug_in(additions, {"gpu-d1": "10.0.1.5"})
        assert "`weft export`: leaf-a leaf-b leaf-d spine-y spine-z" in update(CABLES + additions, addresses)
        for switch, new in [("leaf-a", "spine-z"), ("leaf-b", "spine-z"), ("spine-y", "leaf-d")]:
            hall.configure(switch, "--only-to", new)
        for switch in "leaf-d", "spine-z":
            hall.configure(switch)
        hall.complete("weft setup", inside("gpu-d1"))
        hall.start_node("gpu-d1")
        wait_for(hall.socket("gpu-d1").exists, "the new daemon")
        assert hall.mistakes() == []
        hall.apply()
        hall.wait_for_hosts(5)
        check_sum(job.library.form(hall, hall.numbers("gpu-d1", "gpu-a1"), PATIENCE), 1 << 12)
        assert set(path_states(hall, "gpu-a1", "gpu-b1")) == {"spine-x", "spine-y", "spine-z"}
        job.advance()

        # A host of the job gets another address, and the new leaf and spine go again.
        for host in "gpu-b1", "gpu-d1":
            hall.daemons[host].terminate()
            hall.daemons[host].wait()
        run(*inside("gpu-b1"), "sh", "-ec", "ip -4 address flush dev eth0; ip address add 10.0.1.33/24 dev eth0")
        update(without(CABLES + additions, "leaf-d", "spine-z"), ADDRESSES | {"gpu-b1": "10.0.1.33"})
        hall.start_node("gpu-b1")
        job.advance()
        assert "reach gpu-b1 at 10.0.1.33" in hall.apply().stdout
        run("ip", "-batch", "-", stdin="netns delete spine-z\nnetns delete leaf-d")
        job.advance()
    status = json.loads(hall.run("status", "--json", status=None).stdout)
    assert (status["fabric"]["hosts_answering"], status["failed_links"]) == (4, [])


def replace_switch(hall, switch):
    """Its cables go into a blank one, which has other Ethernet addresses."""
    ports = [end.split(":")[1] for cable in CABLES for end in cable.split() if end.startswith(switch + ":")]
    run("ip", "netns", "add", "blank")
    run("ip", "-netns", switch, "-batch", "-", stdin="\n".join(
        f"link set {port} down address 02:00:00:00:00:{number:02x}\nlink set {port} netns blank"
        for number, port in enumerate(ports)))
    run("ip", "-batch", "-", stdin=f"netns delete {switch}\nnetns add {switch}")
    run("ip", "-netns", "blank", "-batch", "-", stdin="\n".join(f"link set {port} netns {switch}" for port in ports))
    run("ip", "netns", "delete", "blank")
    hall.configure(switch)


def test_nodes_are_replaced_and_renumbered_under_a_job(hall):
    def change_number_of_leaf_c(number):
        drawn = hall.run("cabling", "show").stdout
        drawn = re.sub(r'("leaf-c" \[.*number=)\d+', rf"\g<1>{number}", drawn)
        path = hall.directory.with_name("renumbered.dot")
        path.write_text(re.sub(r'("gpu-c1" \[.*) number=\d+', r"\1", drawn))
        hall.run("cabling", "update", path)
        hall.apply()

    def stop(host):
        hall.daemons[host].terminate()
        hall.daemons[host].wait()

    def bring_back(host):
        hall.complete("weft setup", inside(host))
        hall.start_node(host)
        wait_for(lambda: hall.run("trace", host, "gpu-a1", status=None).returncode == 0, f"{host} to join")
        assert hall.mistakes() == []
        check_sum(job.library.form(hall, hall.numbers(host, "gpu-a1"), PATIENCE), 1 << 12)
        job.advance()

    with Job(hall, hall.numbers("gpu-a1", "gpu-b1", "gpu-a2"), 1 << 12) as job:
        hall.run("drain", "spine-x", "--timeout", "100s")
        replace_switch(hall, "spine-x")
        job.advance()
        hall.run("undrain", "spine-x", "--timeout", "100s")
        replace_switch(hall, "leaf-b")
        job.advance()

        # Another machine takes the place of gpu-c1, with nothing set up and an empty disk.
        stop("gpu-c1")
        run("ip", "-netns", "gpu-c1", "-batch", "-",
            stdin="link set eth1 down\naddress flush dev eth1\nlink set eth1 address 02:00:00:00:01:01")
        shutil.rmtree(hall.directory / "gpu-c1")
        bring_back("gpu-c1")

        # Its leaf gets another SID, and so it gets another address, without a reboot.
        stop("gpu-c1")
        change_number_of_leaf_c(5)
        hall.configure("leaf-c")
        hall.configure("spine-y", "--only-to", "leaf-c")
        bring_back("gpu-c1")
        assert len(run("ip", "-6", "-netns", "gpu-c1", "route", "show", "fcbb:bb00::/32").splitlines()) == 1


SWAP = "; ".join(["ip link set swp31 down", "ip link set swp32 down", "ip link set swp31 name spare",
                  "ip link set swp32 name swp31", "ip link set spare name swp32"])
NO_TURN = "ip -6 rule {} iif swp1 to fcbb:bb00:1000::/48 blackhole"
REMARK = ("tc qdisc add dev swp2 clsact; tc filter add dev swp2 egress protocol ipv6 matchall "
          "action pedit munge offset 0 u16 set 0x6000 retain 0x0ff0")


@pytest.mark.parametrize("switch, plant, undo, finding", [
    ("leaf-a", SWAP, SWAP, ("swapped", "leaf-a:swp31", "leaf-a:swp32")),
    ("spine-x", "ip link delete weft-sid", "", ("no_forwarding", "spine-x")),
    ("spine-y", NO_TURN.format("add"), NO_TURN.format("delete"), ("no_turn", "spine-y:swp1")),
    ("spine-y", "ip link set swp2 mtu 1500", "", ("mtu", "leaf-b:swp32", "spine-y:swp2")),
    ("leaf-a", "tc qdisc replace dev swp2 root netem loss 100%", "", ("one_way", "leaf-a:swp2", "gpu-a2:eth1")),
    ("spine-x", REMARK, "tc qdisc delete dev swp2 clsact", ("remarked", "spine-x:swp2", "leaf-b:swp31")),
    ("spine-y", "tc filter delete dev swp1 parent 1:", "", ("no_priority", "spine-y:swp1"))],
    ids=lambda value: value[0] if isinstance(value, tuple) else "")
def test_the_check_names_a_planted_mistake_and_nothing_else(hall, switch, plant, undo, finding):
    run(*inside(switch), "sh", "-ec", plant)
    if plant == SWAP:
        hall.configure(switch)
    try:
        assert hall.mistakes("some" if finding[0] == "no_priority" else "none") == [finding]
    finally:
        run(*inside(switch), "sh", "-ec", undo)
        hall.configure(switch)


def test_the_check_names_two_hosts_in_each_others_ports(hall):
    def swap():
        run(*inside("leaf-a"), "sh", "-ec", SWAP.replace("swp31", "swp1").replace("swp32", "swp2"))
        hall.configure("leaf-a")

    swap()
    try:
        assert hall.mistakes() == [("dead_cable", "leaf-a:swp1", "gpu-a1:eth1"),
                                   ("dead_cable", "leaf-a:swp2", "gpu-a2:eth1")]
    finally:
        swap()
