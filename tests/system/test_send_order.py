"""One client's sends to one name take effect in the order of their calls."""
import resource
from pathlib import Path

import pytest

from c_api import ABORTED, Client, Failure, Library, Request
from fabrics import Fabric

STEPS = 3


def send_steps(client: Client, folder: Path, names: int) -> dict[str, list[Request]]:
    for step in range(STEPS):
        (folder / f"step{step}").write_text(f"step {step}")
    return {name: [client.send_file(f"{name}.{step}", 3, folder / f"step{step}", name) for step in range(STEPS)]
            for name in map("latest{}".format, range(names))}


def expect_last_steps(fabric: Fabric, sends: dict[str, list[Request]]) -> None:
    for name, (*earlier, last) in sends.items():
        last.wait()
        for request in earlier:
            try:
                request.wait()
            except Failure as failure:
                assert failure.status == ABORTED and "newer file" in str(failure)
        assert fabric.received(3, name).read_text() == f"step {STEPS - 1}"


@pytest.mark.parametrize("fault", [(), ("kill", "host3"), ("kill", "host0"), ("pause", "host0")], ids=" ".join)
def test_the_last_call_wins(fabric: Fabric, library: Library, tmp_path: Path, fault: tuple[str, ...]) -> None:
    client = library.connect(fabric.socket(0))
    if fault:
        fabric.run("fault", *fault)
    sends = send_steps(client, tmp_path, names=20)
    fabric.run("fault", "heal")
    expect_last_steps(fabric, sends)


def test_so_it_does_among_sends_that_wait_for_a_place(fabric: Fabric, library: Library, tmp_path: Path) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    hog, client = library.connect(fabric.socket(0)), library.connect(fabric.socket(0))
    (tmp_path / "filler").write_text("filler")
    fabric.run("fault", "kill", "host2")
    for number in range(1024 - STEPS):
        hog.send_file(f"filler{number}", 2, tmp_path / "filler", f"filler{number}")
    library.call("flush_files", hog.handle, 60.0)
    expect_last_steps(fabric, send_steps(client, tmp_path, names=20))
