"""Ranks that start at once each get the compiled backend, or an error that says what to do."""
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch.distributed as dist

import weft
from weft.torch_backend import extension, rendezvous

# They are forked, which spares each the import of PyTorch.
RANKS = """
import os, weft
from weft.torch_backend import extension
for _ in range(8):
    if os.fork() == 0:
        try:
            outcome = extension.load().Backend.__name__
        except weft.UnavailableError as error:
            outcome = repr(error)
        os.write(1, f"{outcome}\\n".encode())
        os._exit(0)
"""


class Machine:
    """It has the package as pip leaves it, and a compiler that only copies the real one's result."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        shutil.copytree(Path(weft.__file__).parent, folder / "weft", ignore=shutil.ignore_patterns("_weft_c10d*"))
        (folder / "tmp").mkdir()
        self.set_compiler(f'while [ "$1" != -o ]; do shift; done; cp {extension.load().__file__} "$2"')

    def set_compiler(self, script: str) -> None:
        (self.folder / "c++").write_text(f"#!/bin/sh\necho >>{self.folder}/builds\n{script}\n")
        (self.folder / "c++").chmod(0o755)

    def run(self, *arguments: str, **variables: str) -> list[str]:
        environment = {"PATH": os.environ["PATH"], "PYTHONPATH": str(self.folder), "CXX": f"{self.folder}/c++",
                       "HOME": f"{self.folder}/home", "TMPDIR": f"{self.folder}/tmp", **variables}
        return subprocess.check_output([sys.executable, *arguments], env=environment, text=True).splitlines()

    def builds(self) -> int:
        return len((self.folder / "builds").read_text())


@pytest.fixture
def machine(tmp_path: Path) -> Machine:
    return Machine(tmp_path)


@pytest.mark.parametrize("variables", [{}, {"HOME": "/dev/null"}], ids=["home", "no home"])
def test_one_rank_compiles_for_all(machine: Machine, variables: dict[str, str]) -> None:
    assert machine.run("-c", RANKS, **variables) == ["Backend"] * 8
    assert machine.builds() == 1


def test_without_a_compiler_ranks_need_the_backend_in_the_package(machine: Machine) -> None:
    bare = {"CXX": "no-such-compiler", "HOME": "/dev/null"}
    errors = machine.run("-c", RANKS, **bare)
    assert len(errors) == 8 and all("g++" in each and "-m weft.torch_backend" in each for each in errors)
    machine.run("-m", "weft.torch_backend")
    assert machine.run("-c", RANKS, **bare) == ["Backend"] * 8


def test_all_ranks_are_told_why_a_build_has_failed(machine: Machine) -> None:
    machine.set_compiler("echo out of memory >&2; exit 1")
    errors = machine.run("-c", RANKS)
    assert len(errors) == 8 and all("out of memory" in each for each in errors)


def test_another_rank_takes_over_from_one_that_dies_while_it_compiles(machine: Machine) -> None:
    copies = (machine.folder / "c++").read_text().splitlines()[-1]
    machine.set_compiler(f"if mkdir {machine.folder}/first; then kill -9 $PPID; else {copies}; fi")
    assert machine.run("-c", RANKS) == ["Backend"] * 7


def test_a_folder_that_others_may_write_to_is_not_used(machine: Machine) -> None:
    (open_to_all := machine.folder / f"tmp/weft-extensions-{os.getuid()}").mkdir()
    open_to_all.chmod(0o777)
    errors = machine.run("-c", RANKS, HOME="/dev/null")
    assert len(errors) == 8 and all("TORCH_EXTENSIONS_DIR" in each for each in errors)


@pytest.mark.parametrize("compiling_rank", [0, 1])
def test_ranks_wait_beyond_their_timeout_for_one_that_compiles(compiling_rank: int) -> None:
    def meet(rank: int) -> list[int]:
        time.sleep(1 if rank == compiling_rank else 0)
        client = SimpleNamespace(host=rank + 5, draw_group_id=lambda: b"id")
        return rendezvous.meet(client, store, rank, 2, timeout=0.1)[1]

    store = dist.HashStore()
    rendezvous.ask_for_patience(store)
    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(meet, range(2))) == [[5, 6]] * 2


def test_ranks_wait_no_longer_once_a_compile_is_over(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(rendezvous, "_SECONDS_FOR_EACH_REQUEST", 0.1)
    rendezvous.ask_for_patience(store := dist.HashStore())
    with pytest.raises(weft.TimedOutError, match="lacks its rank 1"):
        rendezvous.meet(SimpleNamespace(host=0, draw_group_id=lambda: b"id"), store, 0, 2, timeout=0.1)


def test_a_rank_asks_for_patience_until_it_has_compiled(machine: Machine) -> None:
    copies, requests = (machine.folder / "c++").read_text().splitlines()[-1], machine.folder / "requests"
    machine.set_compiler(f"until grep -q ... {requests}; do sleep 0.1; done; {copies}")
    ask = f"lambda: open('{requests}', 'ab', 0).write(b'.')"
    assert machine.run("-c", f"from weft.torch_backend import extension; print(extension.load({ask}).Backend)")
