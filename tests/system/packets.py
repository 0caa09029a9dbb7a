"""Weft's packets, from docs/wire-format.md and journal/authentication.md alone, and captures."""
import contextlib
import hmac
import ipaddress
import itertools
import logging
import secrets
import signal
import struct
import time

from cryptography.hazmat.primitives.ciphers import algorithms
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.kbkdf import KBKDFCMAC, CounterLocation, Mode

logging.getLogger("scapy").setLevel(logging.ERROR)

from scapy.fields import BitField, IntField, ShortField, StrFixedLenField, XLongField
from scapy.layers.inet import UDP
from scapy.layers.inet6 import IPv6
from scapy.packet import Packet, bind_layers
from scapy.utils import PcapNgReader

from fabrics import PATIENCE

BLOCK = bytes.fromhex("fcbbbb00")
TIERS = {"leaf": 0x1000, "spine": 0x2000, "host": 0x8000}
PORT, HEADER_BYTES = 22342, 96
DATA, OPEN, ACK = 0, 1, 2
DATA_DSCP, PRIORITY_DSCP = 26, 48
SESSION, COUNTER = secrets.randbits(60), itertools.count()


class Weft(Packet):
    fields_desc = [
        BitField("protocol_version", 5, 4), BitField("session", 0, 60), IntField("counter", 0),
        BitField("key_number", 0, 2), BitField("wants_ack", 0, 1), BitField("kind", DATA, 5),
        BitField("lane", 0, 4), BitField("attempt", 0, 4), ShortField("path", 0), XLongField("stream_id", 0),
        XLongField("offset", 0), IntField("sent_at", 0), StrFixedLenField("tag", bytes(12), 12)]


bind_layers(UDP, Weft, sport=PORT, dport=PORT)


def segment(node):
    tier = node.rstrip("0123456789")
    return TIERS[tier] + int(node[len(tier):])


def address(*nodes):
    segments = b"".join(struct.pack("!H", segment(node)) for node in nodes)
    return str(ipaddress.IPv6Address((BLOCK + segments).ljust(16, b"\0")))


def last_segment(ip_address):
    segments = ipaddress.IPv6Address(ip_address).packed[4:]
    return [segments[at:at + 2] for at in range(0, 12, 2) if any(segments[at:at + 2])][-1]


def is_kind(packet, kind):
    return Weft in packet and packet[Weft].kind == kind


def is_data(packet):
    return is_kind(packet, DATA)


def tag_of(key, packet):
    """The tag that a packet should have."""
    header, ours = packet[Weft], bytes(packet[Weft])
    source, destination = last_segment(packet.src), last_segment(packet.dst)
    session_key = KBKDFCMAC(
        algorithms.AES, Mode.CounterMode, length=16, rlen=1, llen=2,
        location=CounterLocation.BeforeFixed, label=b"W2",
        context=source + struct.pack("!Q", header.session), fixed=None,
    ).derive(hmac.digest(key, b"packets", "sha256"))
    nonce = source + destination + struct.pack("!Q", header.counter)
    return AESGCM(session_key).encrypt(nonce, b"", ours[:36] + bytes(12) + ours[48:])[:12]


def checksum_of(packet):
    """The UDP checksum that scapy gives a packet once its segments are used up."""
    arrived = packet.copy()
    arrived.dst = str(ipaddress.IPv6Address((BLOCK + last_segment(packet.dst)).ljust(16, b"\0")))
    arrived[UDP].chksum = None
    return IPv6(bytes(arrived))[UDP].chksum


def open_packet(key, source, route, stream_id, hop_limit=8, padding=0):
    """Opens a stream of an operation that nobody runs. A host that accepts it says so, in an
    acknowledgement with the same stream id. Its age says that `source` has just started."""
    body = struct.pack("!QQHIBQQB", 1, 0, 0, 1, 0, 0, 0, 0) + bytes(padding)
    packet = (IPv6(tc=PRIORITY_DSCP << 2, src=address(source), dst=address(*route), hlim=hop_limit)
              / UDP() / Weft(session=SESSION, counter=next(COUNTER), kind=OPEN, stream_id=stream_id,
                             offset=time.time_ns(), sent_at=0) / body)
    packet[Weft].tag = tag_of(key, packet)
    packet[UDP].chksum = checksum_of(packet)
    return bytes(packet)


def datagram(packet):
    """One packet, with a link's framing."""
    return packet + struct.pack("!HHQH", len(packet), 0, 0, 1)


@contextlib.contextmanager
def capture(fabric, path, *arguments):
    """Runs `weft capture` around a block. The list then holds scapy's packets, each with the name
    of its link as `sniffed_on`."""
    packets = []
    process = fabric.start("capture", "--write", path, *arguments)
    assert any("Capturing" in line for line in process.stderr)
    yield packets
    process.send_signal(signal.SIGINT)
    assert process.wait(PATIENCE) == 0, process.stderr.read()
    with PcapNgReader(str(path)) as reader:
        packets += reader.read_all()
