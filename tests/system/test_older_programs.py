"""A program that was built for release 0.3 runs on this library, and a library or daemon of that release is refused.

releases/0.3-api.tar.xz is `git archive 13b49423 include examples/allreduce.c examples/collectives.cc | xz`.
"""
import contextlib
import itertools
import re
import select
import socket
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from ctypes import byref, c_int
from pathlib import Path

import pytest

import local_protocol as protocol
from c_api import UNAVAILABLE, Library, failure_of
from fabrics import PATIENCE, Fabric
from stored_states import RELEASES

INCLUDE = Path(__file__).resolve().parents[2] / "include"
REFUSAL = struct.pack("I44x", 0x77656675)  # What goes before the reason in every release.


@pytest.fixture
def older(tmp_path: Path) -> Path:
    subprocess.run(["tar", "--extract", "--directory", tmp_path, "--file", RELEASES / "0.3-api.tar.xz"], check=True)
    return tmp_path


def build(source: Path, include: Path, program: Path) -> Path:
    compiler = ["cc"] if source.suffix == ".c" else ["c++", "-std=c++20", "-pthread"]
    subprocess.run([*compiler, "-I", include, source, program.with_name("libweft.so"), f"-Wl,-rpath,{program.parent}",
                    "-o", source.with_suffix("")], check=True)
    return source.with_suffix("")


@pytest.mark.parametrize("example, output", [
    ("allreduce.c", "rank 0: 1 ... 199999\nrank 1: 1 ... 199999\n"),
    ("collectives.cc", "rank 0: 10 10 10 0 1 10\nrank 1: 10 11 10 1 1 0\n")], ids=["C", "C++"])
def test_its_examples_run_with_its_headers(fabric: Fabric, older: Path, example: str, output: str) -> None:
    built = build(older / "examples" / example, older / "include", fabric.program)
    assert subprocess.check_output([built, fabric.socket(0), fabric.socket(2)], text=True, timeout=PATIENCE) == output


def test_every_function_constant_and_structure_is_as_it_was(program: Path, older: Path) -> None:
    header = re.sub(r"(?s)/\*.*?\*/", "", (older / "include/weft/weft.h").read_text())
    functions = re.findall(r"(?m)^(WEFT_API [^(]*?(\w+)\([^;]*;)", header)
    constants = re.findall(r"(WEFT_\w+) = (\w+)", header)
    structures = re.findall(r"struct (\w+) (\{[^}]*\})", header)
    assert (len(functions), len(constants), len(structures)) == (41, 34, 2)

    lines = ["#include <weft/weft.h>", "int main(void) { return 0; }"]
    # The compiler refuses a second declaration of another type, and the linker a function that is gone.
    lines += [f"{declaration} void* address_of_{name} = {name};" for declaration, name in functions]
    facts = [f"{name} == {value}" for name, value in constants]
    for name, body in structures:
        lines.append(f"typedef struct {body} older_{name};")
        facts.append(f"sizeof({name}) == sizeof(older_{name})")
        facts += [f"offsetof({name}, {field}) == offsetof(older_{name}, {field})" for field in re.findall(r"(\w+)[;[]", body)]
    (older / "all.c").write_text("\n".join(lines + [f'_Static_assert({fact}, "{fact}");' for fact in facts]))
    subprocess.run(build(older / "all.c", INCLUDE, program), check=True)


@pytest.mark.parametrize("version", [2, 3])
def test_an_older_library_is_told_why_in_the_form_that_it_reads(fabric: Fabric, version: int) -> None:
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as client, protocol.make_memory() as memory:
        client.connect(str(fabric.socket(0)))
        socket.send_fds(client, [struct.pack("II", 0x77656674, version)], [memory.fileno()])
        assert client.recv(1024) == REFUSAL + (
            b"it speaks version 7 of the protocol and the library version %d: use the library that came with it" % version)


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
