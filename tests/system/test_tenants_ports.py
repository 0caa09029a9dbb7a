"""No tenant can take a port of a node that is down, and so keep it from starting."""
import contextlib
import errno
import itertools
import os
import re
import socket
import subprocess
from pathlib import Path
from typing import Callable, Iterator

import pytest

from fabrics import PATIENCE, Fabric, wait_for
from test_tenants import MALLORY, acting_as, fabric, folder, pytestmark  # Fixtures and marks too.


def address_of(fabric: Fabric, node: str) -> tuple[str, int]:
    ip, port = re.findall(r"address=\[?([^\s\]]+)\]?:(\d+)", (fabric.directory / node / "log").read_text())[-1]
    return ip, int(port)


def check_cannot_take(ip: str, port: int, kind: int) -> None:
    forms = [ip, "::"] if ":" in ip else [ip, "0.0.0.0", f"::ffff:{ip}", "::"]
    for form, reuses_address, reuses_port, device in itertools.product(forms, [0, 1], [0, 1], [b"", b"lo"]):
        with acting_as(MALLORY), socket.socket(socket.AF_INET6 if ":" in form else socket.AF_INET, kind) as taker:
            taker.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, reuses_address)
            taker.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, reuses_port)
            taker.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, device)
            with pytest.raises(OSError) as refusal:
                taker.bind((form, port))
            assert refusal.value.errno == errno.EADDRINUSE


def check_ports_are_held(fabric: Fabric, node: str) -> None:
    ip, port = address_of(fabric, node)
    check_cannot_take(ip, port, socket.SOCK_DGRAM)
    check_cannot_take(ip, *((port, socket.SOCK_STREAM) if node == "controller" else (port + 1, socket.SOCK_DGRAM)))


def check_works(fabric: Fabric) -> None:
    fabric.run("drain", "spine1")
    fabric.run("send", __file__, "--as", "sent", "--from", "host1", "--to", "host0")
    assert fabric.received(0, "sent").read_text() == Path(__file__).read_text()


@pytest.mark.parametrize("node", ["host1", "controller"])
def test_the_testbed_holds_the_ports_of_a_node_that_is_down(fabric: Fabric, node: str) -> None:
    old = fabric.pid(node)
    fabric.run("fault", "kill", node)
    wait_for(lambda: not Path(f"/proc/{old}").exists(), "the node to end")
    check_ports_are_held(fabric, node)
    fabric.run("fault", "heal")
    wait_for(lambda: fabric.run("status", status=None).returncode == 0, "the node to return")
    check_works(fabric)


def test_no_other_user_can_listen_for_the_token_of_a_fabric_that_is_not_shared(make_fabric: Callable[..., Fabric]) -> None:
    fabric = make_fabric()
    old = fabric.pid("controller")
    assert "Holding" in fabric.spawn(fabric.program, "hold-ports").stdout.readline()
    fabric.run("down")
    wait_for(lambda: not Path(f"/proc/{old}/exe").exists(), "the controller to end")
    check_cannot_take(*address_of(fabric, "controller"), socket.SOCK_STREAM)
    fabric.up()
    fabric.run("drain", "spine1")


@contextlib.contextmanager
def unused_ipv6_ports() -> Iterator[int]:
    """Gives the first of 40. All fabrics on ::1 share its ports, so the last stays bound against other runs of this test."""
    for first in range(23_000, 31_000, 40):
        with contextlib.ExitStack() as probes, socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as last:
            try:
                last.bind(("::", first + 39))
                for port, kind in itertools.product(range(first, first + 39), [socket.SOCK_DGRAM, socket.SOCK_STREAM]):
                    probe = probes.enter_context(socket.socket(socket.AF_INET6, kind))
                    probe.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
                    probe.bind(("::", port))
            except OSError:
                continue
            probes.close()
            yield first
            return
    pytest.fail("no ports are free")


@pytest.mark.parametrize("is_ipv6", [False, True])
def test_a_holder_that_starts_beside_the_nodes_outlasts_them_and_lets_them_return(program: Path, folder: Path, is_ipv6: bool) -> None:
    with unused_ipv6_ports() as first_port, contextlib.closing(Fabric(program, folder / "fabric")) as fabric:
        fabric.up("--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 1)
        if is_ipv6:
            fabric.run("down")
            plan = fabric.directory / "cluster.toml"
            text = plan.read_text().replace(address_of(fabric, "host0")[0], "::1")
            plan.write_text(text.replace("17000", str(first_port)))
            fabric.up()
        assert "Holding" in fabric.spawn(program, "hold-ports").stdout.readline()
        fabric.run("down")
        for node in "host0", "controller":
            check_ports_are_held(fabric, node)
        fabric.up()
        check_works(fabric)


@pytest.mark.parametrize("name, node", [("weftd", "host0"), ("weft-controller", "controller")])
def test_two_nodes_of_one_user_do_not_share_a_held_port(fabric: Fabric, folder: Path, name: str, node: str) -> None:
    copy = folder / "copy"
    copy.mkdir()
    for file in "cluster.toml", "key", "salt", "token":
        (copy / file).touch(0o600)
        (copy / file).write_bytes((fabric.directory / file).read_bytes())
    second = fabric.spawn(fabric.program.with_name(name), "--fabric", copy, node)
    assert re.search("is in use|is using that port", second.communicate(timeout=PATIENCE)[1])


@pytest.mark.parametrize("action, stops", [("upgrade 0.4.0", True), ("upgrade 0.4.1", False), ("upgrade 0.5.0", False)])
def test_the_package_stops_the_holder_before_it_goes_back_to_a_release_that_shares_no_port(tmp_path: Path, action: str, stops: bool) -> None:
    script = (Path(__file__).parents[2] / "deploy/debian/prerm").read_text().replace("/run/systemd/system", str(tmp_path))
    calls = subprocess.check_output(["sh", "-c", 'systemctl() { echo "$@"; }\n' + script, "prerm", *action.split()], text=True)
    assert calls == ("stop weft-ports.service\n" if stops else "")
