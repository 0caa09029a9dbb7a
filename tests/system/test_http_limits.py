"""Whatever strangers send to the controller's port, it stays small and serves its operators."""
import contextlib
import gzip
import itertools
import re
import socket
import threading
import urllib.parse
from pathlib import Path

import pytest

from fabrics import PATIENCE, Fabric
from operating import free_address, page_of, request

MIB = 1 << 20
POST = b"POST /api/drain HTTP/1.1\r\nHost: weft\r\n"
CHUNKED = POST + b"Transfer-Encoding: chunked\r\n\r\n"

# The start of a request, and what is then repeated for 128 MiB.
ENDLESS = {
    "chunks": (CHUNKED, b"1000\r\n" + b"x" * 0x1000 + b"\r\n"),
    "chunk_extension": (CHUNKED + b"1;", b"x"),
    "body_without_length": (POST + b"\r\n", b"x"),
    "first_line": (b"GET /", b"x"),
    "header_line": (POST + b"X: ", b"x"),
    "header_lines": (POST, b"X: " + b"x" * 1000 + b"\r\n"),
}


def connect(page):
    url = urllib.parse.urlparse(page)
    return socket.create_connection((url.hostname, url.port), timeout=30)


def exchange(page, pieces):
    """Returns all that comes back, which may be nothing if the server hangs up."""
    reply = bytearray()
    with connect(page) as peer, contextlib.suppress(ConnectionError):
        for piece in pieces:
            peer.sendall(piece)
        while piece := peer.recv(MIB):
            reply += piece
    return bytes(reply)


def peak_memory(process):
    return int(re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{process}/status").read_text())[1]) << 10


@contextlib.contextmanager
def staying_small(fabric):
    controller = fabric.pid("controller")
    before = peak_memory(controller)
    yield
    assert peak_memory(controller) - before < 16 * MIB


@pytest.mark.parametrize("kind", ENDLESS)
def test_an_endless_request_is_not_stored(fabric, kind):
    page, (start, filler) = page_of(fabric), ENDLESS[kind]
    with staying_small(fabric):
        exchange(page, [start, *itertools.repeat(filler * (MIB // len(filler)), 128)])
    assert request(page + "api/controller")[0] == 200


def test_a_compressed_body_is_not_inflated(fabric):
    page, body = page_of(fabric), gzip.compress(bytes(3 * MIB))
    head = POST + b"Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n" % len(body)
    assert exchange(page, [head + body]).startswith(b"HTTP/1.1 415")


def test_ranges_do_not_multiply_a_reply(fabric):
    page = page_of(fabric)
    whole = request(page + "page.js")[1].encode()
    ranges = b"Range: bytes=" + b",".join([b"0-"] * 500)
    assert len(exchange(page, [b"GET /page.js HTTP/1.1\r\n" + ranges + b"\r\n\r\n"])) < 2 * len(whole)


@contextlib.contextmanager
def in_background(step):
    done = threading.Event()

    def repeat():
        while not done.wait(0.1):
            step()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def test_slow_strangers_do_not_keep_an_operator_out(fabric):
    page = page_of(fabric)
    with contextlib.ExitStack() as stack:
        strangers = []

        def trickle():
            for stranger in list(strangers):
                with contextlib.suppress(OSError):
                    stranger.send(b"X: x\r\n", socket.MSG_DONTWAIT)

        stack.enter_context(in_background(trickle))
        for _ in range(600):
            stranger = stack.enter_context(connect(page))
            stranger.send(POST)
            strangers.append(stranger)
        fabric.run("drain", "spine0")
        assert request(page + "metrics")[0] == 200


def test_requests_that_wait_for_the_fabric_do_not_keep_an_operator_out(fabric):
    page = page_of(fabric)
    fabric.run("fault", "kill", "host3")  # Each trace from it now waits 3 s in vain.
    with contextlib.ExitStack() as stack:
        for _ in range(200):
            stack.enter_context(connect(page)).send(
                b"GET /api/trace?from=host3&to=host0 HTTP/1.1\r\n\r\n")
        # The change is made, though the dead host cannot confirm it.
        reply = fabric.run("drain", "spine0", "--force", "--timeout", "0s", "--json", status=None)
        assert "unconfirmed" in reply.stdout, reply.stderr
        assert request(page + "metrics")[0] == 200


def test_an_endless_answer_from_etcd_is_not_stored(program, tmp_path):
    host, port = free_address().split(":")
    fabric = Fabric(program, tmp_path / "fabric")
    with socket.create_server((host, int(port))) as etcd, contextlib.closing(fabric):
        etcd.settimeout(PATIENCE)
        fabric.start("up", "--foreground", "--leaves", 1, "--spines", 1, "--hosts-per-leaf", 2,
                     "--etcd", f"http://{host}:{port}")
        with etcd.accept()[0] as controller, pytest.raises(ConnectionError):
            controller.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
            for _ in range(128):
                controller.sendall(b"100000\r\n" + bytes(MIB) + b"\r\n")
