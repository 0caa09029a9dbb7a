"""`weft setup` and `weft export`, and what weftd says about an interface that is not ready.
tests/referee runs traffic over what they make."""
import ipaddress
import json
import re
import subprocess

import pytest

from fabrics import PATIENCE, Fabric, wait_for
from namespaces import WITHOUT_PRIVILEGE, needs_root, new_namespace


@pytest.fixture
def described(program, tmp_path):
    """A fabric of which nothing runs."""
    fabric = Fabric(program, tmp_path / "fabric")
    fabric.run("init", "--switches", "external", "--leaves", 2, "--spines", 3, "--hosts-per-leaf", 2,
               "--link-rate", "100Gbps", *(f"127.0.0.{host}" for host in range(1, 5)))
    yield fabric
    fabric.close()


@pytest.fixture
def machine():
    """It has an interface for the fabric, and a default route by another."""
    with new_namespace() as namespace:
        namespace.run("ip link set lo up; ip link add eth1 type veth peer name far; ip link set far up\n"
                      "ip -6 route add default via fe80::1 dev far")
        yield namespace


def set_up(fabric, machine):
    machine.run(f"{fabric.program} setup host2 --interface eth1 --fabric {fabric.directory}")


def start_daemon(fabric, machine):
    return fabric.spawn(*machine.enter, *WITHOUT_PRIVILEGE, fabric.program.with_name("weftd"), "host2")


@needs_root
@pytest.mark.parametrize("damage, complaint", [
    ("ip address flush dev eth1", "no interface has the address of host2, fcbb:bb00:8002::"),
    ("ip -6 route del fcbb:bb00::/32", "there is no route to fcbb:bb00::/32 by eth1"),
    ("ip link set eth1 mtu 1500", 'MTU of eth1 is 1500, and a full packet needs 4192.*payload = "1400B"'),
    ("tc qdisc del dev eth1 clsact", "eth1 lacks the filter that corrects UDP checksums")])
def test_the_daemon_says_what_is_wrong_and_its_advice_mends_it(described, machine, damage, complaint):
    set_up(described, machine)
    machine.run(damage)
    daemon = start_daemon(described, machine)
    errors = daemon.communicate(timeout=PATIENCE)[1]
    assert daemon.returncode == 1
    assert re.search(complaint, errors)

    advice = re.search("as root, run `weft (.*?)`", errors)[1].replace("NAME", "eth1")
    machine.run(f"{described.program} {advice}")
    start_daemon(described, machine)
    wait_for(described.socket(2).exists, "the daemon")


@needs_root
def test_set_up_refuses_an_interface_that_is_not_there(described, machine):
    setup = described.spawn(*machine.enter, described.program, "setup", "host2", "--interface", "eth9")
    assert "there is no interface eth9; `ip link` lists them" in setup.communicate(timeout=PATIENCE)[1]


def test_set_up_without_root_asks_for_it(described):
    setup = described.spawn(*WITHOUT_PRIVILEGE, described.program, "setup", "host2", "--interface", "lo")
    assert "needs root; run this again with sudo" in setup.communicate(timeout=PATIENCE)[1]
    assert setup.returncode == 1


LEAF1_ROUTES = {"8002": 0, "8003": 1, "2000": 2, "2001": 3, "2002": 4}  # The port for each segment.


def test_sonic_gets_a_sid_a_route_to_each_neighbour_and_two_classes(described):
    tables = json.loads(described.run("export", "sonic", "leaf1").stdout)
    assert tables["SRV6_MY_SIDS"]["weft|fcbb:bb00:1001::/48"]["action"] == "uN"
    assert tables["STATIC_ROUTE"] == {"default|fcbb:bb00::/32": {"blackhole": "true", "advertise": "false"}} | {
        f"default|fcbb:bb00:{segment}::/48": {"nexthop": f"fe80::{segment}", "ifname": f"Ethernet{8 * port}",
                                              "advertise": "false"}
        for segment, port in LEAF1_ROUTES.items()}

    def scheduling(dscp):
        queue = tables["TC_TO_QUEUE_MAP"]["weft"][tables["DSCP_TO_TC_MAP"]["weft"][str(dscp)]]
        return tables["SCHEDULER"][tables["QUEUE"][f"Ethernet32|{queue}"]["scheduler"]]["type"]

    assert (scheduling(48), scheduling(26), scheduling(0)) == ("STRICT", "DWRR", "DWRR")


def test_sonic_can_resolve_every_next_hop(described):
    """By the rules of its neighsyncd and orchagent, which its YANG models do not check."""
    leaf, spine = (json.loads(described.run("export", "sonic", node).stdout) for node in ["leaf1", "spine2"])
    for port in leaf["PORT"]:
        assert leaf["INTERFACE"][port] == {"ipv6_use_link_local_only": "enable"}
    prefixes = [ipaddress.ip_interface(key.split("|")[1]).network for key in leaf["INTERFACE"] if "|" in key]
    assert len(prefixes) == 2 and not prefixes[0].overlaps(prefixes[1])
    assert leaf["NEIGH"]["Ethernet32|fe80::2002"]["neigh"] == spine["DEVICE_METADATA"]["localhost"]["mac"]
    assert spine["NEIGH"]["Ethernet8|fe80::1001"]["neigh"] == leaf["DEVICE_METADATA"]["localhost"]["mac"]


@pytest.mark.parametrize("system, route, sid", [
    ("frr", r"ipv6 route fcbb:bb00:(\w+)::/48 fe80::\1 (\S+)", "sid fcbb:bb00:1001::/48 locator weft behavior uN"),
    ("linux", r"route replace fcbb:bb00:(\w+)::/48 via fe80::\1 dev (\S+)", "fcbb:bb00:1001::/48 encap seg6local")])
def test_routes_use_the_ports_that_are_named(described, system, route, sid):
    text = described.run("export", system, "leaf1", "--ports", "swp0,swp1,swp2,swp3,swp4").stdout
    assert dict(re.findall(route, text)) == {segment: f"swp{port}" for segment, port in LEAF1_ROUTES.items()}
    assert sid in text


def test_without_a_name_every_switch_is_exported(described):
    text = described.run("export", "linux").stdout
    assert re.findall("(?m)^==> (.*) <==$", text) == ["leaf0", "leaf1", "spine0", "spine1", "spine2"]
    subprocess.run(["sh", "-n"], input=described.run("export", "linux", "spine2").stdout, text=True, check=True)


@pytest.mark.parametrize("arguments, advice", [
    (["export", "linux", "host0"], "is not a switch"),
    (["export", "linux", "spine0", "--ports", "a"], "those of spine0 that lead to leaf0, leaf1"),
    (["export", "linux", "spine0", "--ports", "a,$(reboot)"], "--ports needs 2 different interfaces"),
    (["fault", "down", "leaf0-spine0"], "no control over external switches"),
    (["init", "--force", "--switches", "external", "127.0.0.1"], "give it with --link-rate"),
    (["init", "--force", "--switches", "kernel", "127.0.0.1", "127.0.0.2"], "hosts of one machine only")])
def test_a_mistake_gets_advice(described, arguments, advice):
    assert advice in described.run(*arguments, status=2).stderr
