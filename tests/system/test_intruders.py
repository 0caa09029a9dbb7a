"""Forged, replayed and non-neighbour packets get nowhere on a running fabric.

The intruder takes over host1's end of its cable, which is the most that somebody without the key
can have. Every test also sends a packet that must get through, so silence proves something.
"""
import os
import socket
import tomllib

import pytest

from fabrics import wait_for
from packets import Weft, capture, data_packet, datagram, is_data

pytestmark = pytest.mark.sanitized

ROUTE = ["leaf0", "spine0", "leaf1", "host3"]
GENUINE, FORGED = 0x600d_600d_600d_600d, 0xbad0_bad0_bad0_bad0  # Stream ids, to know them by.


class Intruder:
    def __init__(self, fabric):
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
        """Sends packets made with the key until the capture at `path` shows one at the far end."""
        arrived = data_packet(self.key, "host1", ROUTE[-1:], GENUINE)

        def has_arrived():
            self.send(data_packet(self.key, "host1", ROUTE, GENUINE))
            return arrived[8:40] in (seen := path.read_bytes()) and arrived[48:] in seen.split(
                arrived[8:40], 1)[1]

        wait_for(has_arrived, "a genuine packet to cross the fabric")


def links_that_carried(packets, stream_id):
    return {packet.sniffed_on for packet in packets
            if Weft in packet and packet[Weft].stream_id == stream_id}


def attack(intruder, tmp_path, act):
    path = tmp_path / "attack.pcapng"
    with capture(intruder.fabric, path) as packets:
        act()
        intruder.see_through(path)
    assert len(links_that_carried(packets, GENUINE)) == 4
    return packets


def test_forgeries_stop_at_the_first_switch(fabric, tmp_path):
    intruder = Intruder(fabric)
    signed = data_packet(intruder.key, "host1", ROUTE, FORGED)

    def act():
        intruder.send(data_packet(os.urandom(32), "host1", ROUTE, FORGED))
        for place in [13, *range(48, 56), *range(64, 80)]:
            intruder.send(signed[:place] + bytes([signed[place] ^ 1]) + signed[place + 1:])
        for size in 0, 1, 79, 80, len(signed) - 1:
            intruder.send(signed[:size])

    assert links_that_carried(attack(intruder, tmp_path, act), FORGED) == {"host1>leaf0"}


def test_a_switch_hears_only_its_neighbours(fabric, tmp_path):
    intruder = Intruder(fabric)
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        stranger.bind((intruder.ip, 0))
        packets = attack(intruder, tmp_path, lambda: intruder.send(
            data_packet(intruder.key, "host1", ROUTE, FORGED), through=stranger))
    assert links_that_carried(packets, FORGED) == set()


@pytest.mark.parametrize("route, hop_limit, links", [
    (["leaf0", "leaf1", "host3"], 8, {"host1>leaf0"}),  # There is no such cable.
    (["spine0", "leaf1", "host3"], 8, {"host1>leaf0"}),
    (ROUTE, 2, {"host1>leaf0", "leaf0>spine0"}),
    (ROUTE, 255, {"host1>leaf0"})])
def test_a_route_is_followed_only_over_cables_and_within_its_hop_limit(fabric, tmp_path, route,
                                                                       hop_limit, links):
    intruder = Intruder(fabric)
    packets = attack(intruder, tmp_path, lambda: intruder.send(
        data_packet(intruder.key, "host1", route, FORGED, hop_limit)))
    assert links_that_carried(packets, FORGED) == links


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
        assert any(is_data(packet) and packet[Weft].length == 4096 and
                   packet.sniffed_on == "leaf1>host3" for packet in packets)
        assert not copy.exists()

    # Nor may the old bytes find their way into a new file of the same name and size.
    source.write_bytes(os.urandom(30_000))
    sender = fabric.start("send", source, "--from", "host0", "--to", "host3")
    wait_for(lambda: replay() or sender.poll() is not None, "the new transfer")
    assert sender.returncode == 0 and copy.read_bytes() == source.read_bytes()
