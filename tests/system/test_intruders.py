"""Forged, replayed and non-neighbour packets have no effect on a running fabric.

The intruder takes over host1's end of its cable, which is the most that somebody without the key
can have. Every test also sends a packet that must get through, so silence proves something.
"""
import os
import re
import signal
import socket
import struct
import time
import tomllib

import pytest

from fabrics import wait_for
from operating import page_of, request, status_of
from packets import ACK, OPEN, Weft, capture, datagram, is_data, is_kind, open_packet

pytestmark = pytest.mark.sanitized

ROUTE = ["leaf0", "spine0", "leaf1", "host3"]
GENUINE, FORGED = 0x600d_600d_600d_600d, 0xbad0_bad0_bad0_bad0  # Stream ids, to know them by.


class Intruder:
    def __init__(self, fabric):
        fabric.need_switches("it takes a host's place at a leaf")
        self.fabric = fabric
        self.key = bytes.fromhex((fabric.directory / "key").read_text())
        machine, = tomllib.loads((fabric.directory / "cluster.toml").read_text())["machine"]
        self.ip = machine["address"]
        # After the launcher's port, each node has one for management and one for each link.
        assert machine["nodes"] == "leaf0-1 spine0-1 controller host0-3"
        self.leaf_port = machine["port"] + 3
        self.cable = socket.socket(type=socket.SOCK_DGRAM)
        fabric.run("fault", "kill", "host1")
        wait_for(lambda: fabric.pid("host1") is None, "host1 to die")
        self.cable.bind((self.ip, machine["port"] + 1 + 2 * 5 + 2 * 3 + 1 + 2 + 1))

    def send(self, packet, through=None):
        (through or self.cable).sendto(datagram(packet), (self.ip, self.leaf_port))

    def see_through(self, path):
        """Sends packets made with the key until the capture at `path` shows host3's answer."""
        host3 = open_packet(self.key, "host3", ROUTE, 0)[8:24]
        answer = re.compile(re.escape(host3) + b".{40}" + re.escape(struct.pack("!Q", GENUINE)),
                            re.DOTALL)

        def is_answered():
            self.send(open_packet(self.key, "host1", ROUTE, GENUINE))
            return answer.search(path.read_bytes())

        wait_for(is_answered, "a genuine packet to be answered")


def links_that_carried(packets, stream_id):
    return {packet.sniffed_on for packet in packets
            if is_kind(packet, OPEN) and packet[Weft].stream_id == stream_id}


def streams_answered(packets):
    return {packet[Weft].stream_id for packet in packets if is_kind(packet, ACK)}


def attack(intruder, tmp_path, act):
    path = tmp_path / "attack.pcapng"
    with capture(intruder.fabric, path) as packets:
        act()
        intruder.see_through(path)
    assert len(links_that_carried(packets, GENUINE)) == 4
    return packets


def test_forgeries_cross_the_switches_and_die_at_the_host(fabric, tmp_path):
    intruder = Intruder(fabric)
    signed = open_packet(intruder.key, "host1", ROUTE, FORGED)
    for_host2 = open_packet(intruder.key, "host1", [*ROUTE[:-1], "host2"], FORGED)

    def act():
        intruder.send(open_packet(os.urandom(32), "host1", ROUTE, FORGED))
        intruder.send(for_host2[:24] + signed[24:40] + for_host2[40:])
        # Every byte but the network's own fields, the switches' segments and the checksum.
        for place in [4, 5, 6, *range(8, 28), *range(34, 46), *range(48, len(signed))]:
            intruder.send(signed[:place] + bytes([signed[place] ^ 1]) + signed[place + 1:])
        for size in 0, 1, 95, 96, len(signed) - 1:
            intruder.send(signed[:size])

    packets = attack(intruder, tmp_path, act)
    assert "leaf1>host3" in links_that_carried(packets, FORGED)
    assert streams_answered(packets) == {GENUINE}


def test_a_switch_hears_only_its_neighbours(fabric, tmp_path):
    intruder = Intruder(fabric)
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        stranger.bind((intruder.ip, 0))
        packets = attack(intruder, tmp_path, lambda: intruder.send(
            open_packet(intruder.key, "host1", ROUTE, FORGED), through=stranger))
    assert links_that_carried(packets, FORGED) == set()


@pytest.mark.parametrize("route, hop_limit, links", [
    (["leaf0", "leaf1", "host3"], 8, {"host1>leaf0"}),  # There is no such cable.
    (["spine0", "leaf1", "host3"], 8, {"host1>leaf0"}),
    (ROUTE, 2, {"host1>leaf0", "leaf0>spine0"}),
    # A hop limit cannot prolong a journey, since each switch uses up one of the six segments.
    (["leaf0", "spine0"] * 3, 255, {"host1>leaf0", "leaf0>spine0", "spine0>leaf0"})])
def test_a_route_is_followed_only_over_cables_and_within_its_hop_limit(fabric, tmp_path, route,
                                                                       hop_limit, links):
    intruder = Intruder(fabric)
    packets = attack(intruder, tmp_path, lambda: intruder.send(
        open_packet(intruder.key, "host1", route, FORGED, hop_limit)))
    assert links_that_carried(packets, FORGED) == links
    assert sum(is_kind(packet, OPEN) and packet[Weft].stream_id == FORGED
               for packet in packets) <= len(route)


def test_a_replayed_transfer_is_not_delivered_again(fabric, tmp_path):
    source, copy = tmp_path / "file", fabric.received(3, "file")
    source.write_bytes(os.urandom(30_000))
    with capture(fabric, tmp_path / "genuine.pcapng", "host1>leaf0") as recorded:
        fabric.send_file(source, 1, 3)
    copy.unlink()
    intruder = Intruder(fabric)

    def replay():
        for packet in recorded:
            intruder.send(packet.original)

    for _ in range(2):
        packets = attack(intruder, tmp_path, replay)
        assert any(is_data(packet) and len(packet[Weft].payload) == 8896 and
                   packet.sniffed_on == "leaf1>host3" for packet in packets)
        assert not copy.exists()

    # Nor may the old bytes find their way into a new file of the same name and size.
    source.write_bytes(os.urandom(30_000))
    sender = fabric.start("send", source, "--from", "host0", "--to", "host3")
    wait_for(lambda: replay() or sender.poll() is not None, "the new transfer")
    assert sender.returncode == 0 and copy.read_bytes() == source.read_bytes()


def test_an_operator_sees_forgeries_and_replays(fabric, tmp_path):
    intruder = Intruder(fabric)
    genuine = open_packet(intruder.key, "host1", ROUTE, FORGED)

    def act():
        for _ in range(4):
            intruder.send(genuine)
        for _ in range(5):
            intruder.send(open_packet(os.urandom(32), "host1", ROUTE, FORGED))

    def answers_to(packets):
        return sum(is_kind(packet, ACK) and packet[Weft].stream_id == FORGED and
                   packet.sniffed_on == "host3>leaf1" for packet in packets)

    assert answers_to(attack(intruder, tmp_path, act)) == 1
    discards = status_of(fabric)["discards"]
    assert (discards["replayed"], discards["bad_tag"]) == ({"host3": 3}, {"host3": 5})
    assert "replayed: 3, all at host3" in fabric.run("status", status=None).stdout
    metrics = request(page_of(fabric) + "metrics")[1]
    assert 'weft_host_discarded_packets_total{node="host3",reason="replayed"} 3\n' in metrics

    # A daemon that has restarted has no record of the packet, and goes by its date.
    first = fabric.pid("host3")
    os.kill(first, signal.SIGKILL)
    wait_for(lambda: fabric.pid("host3") not in (None, first), "host3 to start again")
    # A capture leaves out a node that is still starting, so first wait until it answers.
    with capture(fabric, tmp_path / "start.pcapng"):
        intruder.see_through(tmp_path / "start.pcapng")
    attack(intruder, tmp_path, lambda: None)
    assert answers_to(attack(intruder, tmp_path, act)) == 0
    assert status_of(fabric)["discards"]["stale"]["host3"] >= 1


def test_an_operator_sees_a_socket_overflow(make_fabric):
    fabric = make_fabric("--unshaped")
    intruder = Intruder(fabric)
    junk = open_packet(os.urandom(32), "host1", ["leaf0", "host0"], FORGED, padding=4000)

    def has_overflowed():
        os.kill(fabric.pid("host0"), signal.SIGSTOP)
        for _ in range(500):  # 20 MB, where a socket holds 8.
            for _ in range(10):
                intruder.send(junk)
            time.sleep(0.002)
        os.kill(fabric.pid("host0"), signal.SIGCONT)
        return "host0" in status_of(fabric)["discards"].get("socket_overflow", {})

    wait_for(has_overflowed, "host0 to report an overflow")


def test_a_switch_starts_and_forwards_without_the_fabrics_key(fabric, tmp_path):
    key, hidden = fabric.directory / "key", tmp_path / "key"
    first = fabric.pid("leaf0")
    key.rename(hidden)
    try:
        fabric.run("fault", "kill", "leaf0", "--for", "100ms")
        wait_for(lambda: fabric.pid("leaf0") not in (None, first), "leaf0 to start again")
        (tmp_path / "file").write_bytes(os.urandom(30_000))
        fabric.send_file(tmp_path / "file", 0, 3)
    finally:
        hidden.rename(key)
