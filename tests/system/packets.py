"""Weft's packets, from docs/wire-format.md and journal/authentication.md alone, and captures."""
import contextlib
import hmac
import ipaddress
import logging
import signal
import struct

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

logging.getLogger("scapy").setLevel(logging.ERROR)

from scapy.fields import ByteField, ShortField, StrFixedLenField, XLongField
from scapy.layers.inet6 import IPv6
from scapy.packet import Packet, bind_layers
from scapy.utils import PcapNgReader

from fabrics import PATIENCE

BLOCK = bytes.fromhex("fcbbbb00")
TIERS = {"leaf": 0x1000, "spine": 0x2000, "host": 0x8000}
DATA = 0


class Weft(Packet):
    fields_desc = [
        ByteField("format", 1), ByteField("trimmed", 0), StrFixedLenField("stamps", bytes(6), 6),
        ByteField("kind", DATA), ByteField("attempt", 0), ShortField("destination", 0),
        ShortField("spine", 0), ShortField("length", 0), XLongField("stream_id", 0),
        XLongField("offset", 0), StrFixedLenField("tag", bytes(8), 8)]


bind_layers(IPv6, Weft, nh=253)


def segment(node):
    tier = node.rstrip("0123456789")
    return TIERS[tier] + int(node[len(tier):])


def address(*nodes):
    segments = b"".join(struct.pack("!H", segment(node)) for node in nodes)
    return str(ipaddress.IPv6Address((BLOCK + segments).ljust(16, b"\0")))


def is_data(packet):
    return Weft in packet and packet[Weft].kind & 0x7f == DATA and not packet[Weft].trimmed


def tags(key, packet, payload):
    """The header's tag and the payload's."""
    def subkey(purpose):
        return hmac.digest(hmac.digest(key, b"packets", "sha256"), purpose, "sha256")[:16]

    def cbc_mac(purpose, blocks):
        cipher = Cipher(algorithms.AES(subkey(purpose)), modes.CBC(bytes(16)))
        return int.from_bytes(cipher.encryptor().update(blocks)[-16:-8], "little")

    header = bytes(packet)
    signed = header[48:72] + header[12:14][::-1] + bytes(6)
    header_tag = cbc_mac(b"words", signed)
    digest = AESGCM(subkey(b"hash")).encrypt(bytes(12), b"", payload)
    payload_tag = cbc_mac(b"digests", signed + digest)
    return struct.pack("!Q", header_tag), struct.pack("!Q", payload_tag)


def data_packet(key, source, route, stream_id, hop_limit=8, payload=b"intruder"):
    packet = IPv6(src=address(source), dst=address(*route), hlim=hop_limit) / Weft(
        destination=segment(route[-1]), length=len(payload), stream_id=stream_id)
    packet[Weft].tag, payload_tag = tags(key, packet, payload)
    return bytes(packet / (payload_tag + payload))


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
