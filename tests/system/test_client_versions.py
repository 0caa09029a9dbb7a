"""A library and a daemon that speak different versions refuse each other, and say why."""
import contextlib
import itertools
import select
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from ctypes import byref, c_int
from pathlib import Path

import pytest

import local_protocol as protocol
from c_api import UNAVAILABLE, Library, failure_of
from fabrics import Fabric

REFUSAL = struct.pack("I44x", 0x77656675)  # What goes before the reason in every release.


@pytest.mark.parametrize("version", [2, 3, 5, 6, 7])
def test_an_older_library_is_told_why_in_the_form_that_it_reads(fabric: Fabric, version: int) -> None:
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as client, protocol.make_memory() as memory:
        client.connect(str(fabric.socket(0)))
        socket.send_fds(client, [struct.pack("II", 0x77656674, version)], [memory.fileno()])
        assert client.recv(1024) == REFUSAL + (
            b"it speaks version %d of the protocol and the library version %d: use the library that came with it"
            % (protocol.VERSION, version))


@pytest.mark.parametrize("is_restart", [False, True], ids=["from the start", "after a restart"])
def test_an_older_daemons_refusal_reaches_the_application(library: Library, tmp_path: Path, is_restart: bool) -> None:
    reason = "it speaks version 3 of the protocol and the library version 4"

    def ask() -> None:
        library.call("find_host", library.connect(tmp_path / "s").handle, b"host1", 3.0, byref(c_int()))

    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener, ThreadPoolExecutor(1) as pool:
        listener.bind(str(tmp_path / "s"))
        listener.listen()
        outcome = pool.submit(failure_of, ask)
        answers = itertools.chain([protocol.welcome()] * is_restart, itertools.repeat(REFUSAL + reason.encode()))
        while not outcome.done():
            if select.select([listener], [], [], 0.05)[0]:
                with listener.accept()[0] as connection:
                    connection.recv(64)
                    with contextlib.suppress(BrokenPipeError):
                        connection.send(next(answers))
    assert outcome.result().status == UNAVAILABLE and reason in str(outcome.result())
