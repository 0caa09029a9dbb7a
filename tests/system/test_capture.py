"""Outside decoders read what a running fabric sends."""
import collections
import os
import select
import signal
import subprocess
from pathlib import Path

import pytest

from packets import (ACK, DATA_DSCP, HEADER_BYTES, PRIORITY_DSCP, UDP, IPv6, Weft, address, capture,
                     checksum_of, is_data, is_kind, last_segment, tag_of)

DISSECTOR = Path(__file__).resolve().parents[2] / "tools/wireshark/weft.lua"


@pytest.fixture
def captured(fabric, tmp_path):
    """Every link's packets while a file goes from host0 to host3."""
    (tmp_path / "file").write_bytes(os.urandom(130_000))
    with capture(fabric, tmp_path / "all.pcapng") as packets:
        fabric.send_file(tmp_path / "file", 0, 3)
    return packets


@pytest.mark.sanitized
def test_scapy_reads_valid_ipv6_and_udp(captured, fabric):
    key = bytes.fromhex((fabric.directory / "key").read_text())
    assert len(captured) > 60
    for packet in captured:
        assert isinstance(packet, IPv6) and packet.version == 6
        assert packet.plen == len(packet.original) - 40
        assert packet[UDP].len == packet.plen and packet[UDP].chksum == checksum_of(packet)
        assert packet[Weft].tag == tag_of(key, packet)
    assert {packet.tc for packet in captured if is_data(packet)} == {DATA_DSCP << 2}
    assert {packet.tc for packet in captured if is_kind(packet, ACK)} == {PRIORITY_DSCP << 2}


def test_no_nonce_is_used_twice(captured):
    nonces = [(packet.src, last_segment(packet.dst), packet[Weft].session, packet[Weft].counter)
              for packet in captured if packet.sniffed_on.startswith("host")]
    assert len(set(nonces)) == len(nonces) > 15


def test_the_segment_list_shifts_at_each_hop(captured):
    journeys = collections.defaultdict(list)
    for packet in filter(is_data, captured):
        journeys[packet[Weft].tag].append(packet)
    whole = [journey for journey in journeys.values() if len(journey) == 4]
    assert len(whole) >= 15
    for journey in whole:
        route = ["host0", "leaf0", f"spine{journey[0][Weft].path}", "leaf1", "host3"]
        for hop, packet in enumerate(sorted(journey, key=lambda packet: -packet.hlim)):
            assert packet.sniffed_on == f"{route[hop]}>{route[hop + 1]}"
            assert (packet.src, packet.dst) == (address("host0"), address(*route[hop + 1:]))
            assert packet.hlim == 8 - hop
    assert {journey[0][Weft].path for journey in whole} == {0, 1}


def dissect(file: Path, fields: list[str], condition: str = "") -> list[str]:
    return subprocess.run(
        ["tshark", "-X", f"lua_script:{DISSECTOR}", "-r", file, "-Y", condition, "-T", "fields",
         *(word for field in fields for word in ("-e", field))],
        check=True, capture_output=True, text=True).stdout.splitlines()


@pytest.mark.usefixtures("captured")
def test_tshark_decodes_receipts(tmp_path: Path) -> None:
    fields = ["weft.ack.receipts", "weft.receipt.path", "weft.receipt.count"]
    acks = [line.split("\t") for line in dissect(tmp_path / "all.pcapng", fields, "weft.ack.receipts > 0")]
    assert {path for _, paths, _ in acks for path in paths.split(",")} == {"0", "1"}
    assert all(counts.split(",") == ["1"] * int(receipts) for receipts, _, counts in acks)


def test_tshark_decodes_our_header(captured, tmp_path):
    lines = dissect(tmp_path / "all.pcapng", ["frame.interface_name", "weft.route", "weft.source", "weft.destination",
                                              "weft.kind", "weft.offset", "weft.length", "_ws.malformed", "_ws.lua.error"])
    for line, packet in zip(lines, captured, strict=True):
        link, route, source, destination, *numbers, malformed, error = line.split("\t")
        header = packet[Weft]
        assert (link, address(*route.split(">")), address(source)) == (
            packet.sniffed_on, packet.dst, packet.src)
        assert list(map(int, numbers)) == [header.kind, header.offset, len(header.payload)]
        assert destination == "host3" or not is_data(packet)
        assert not malformed and not error


def test_one_link_and_headers_only(fabric, tmp_path):
    (tmp_path / "file").write_bytes(os.urandom(60_000))
    with capture(fabric, tmp_path / "one.pcapng", "leaf0>spine1", "--snap", 96) as packets:
        fabric.send_file(tmp_path / "file", 0, 3)
    assert {packet.sniffed_on for packet in packets} == {"leaf0>spine1"}
    assert max(len(packet.original) for packet in packets) == HEADER_BYTES
    assert max(packet.wirelen for packet in packets) == HEADER_BYTES + 8896


def test_stops_by_itself_and_explains_mistakes(fabric, tmp_path):
    output = ["--write", tmp_path / "few.pcapng"]
    assert fabric.json("capture", "--count", 3, *output)["packets"] == 3
    assert fabric.json("capture", "--duration", "10ms", *output)["missed"] == 0
    assert "leaf9" in fabric.run("capture", "leaf9", *output, status=2).stderr
    fabric.run("down")
    assert "weft up" in fabric.run("capture", *output, status=1).stderr


def test_announces_itself_only_once_every_node_is_recording(fabric, tmp_path):
    leaf = fabric.pid("leaf1")
    os.kill(leaf, signal.SIGSTOP)
    recorder = fabric.start("capture", "--write", tmp_path / "late.pcapng")
    spoke_early = select.select([recorder.stderr], [], [], 1)[0]
    os.kill(leaf, signal.SIGCONT)
    assert not spoke_early
    assert recorder.stderr.readline().startswith("Capturing")
