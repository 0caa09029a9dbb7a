"""For the scripts that use the system tests' binding of the C API."""
import contextlib
import sys
import tempfile
from pathlib import Path
from typing import Iterator

sys.path.insert(0, str(Path(__file__).parents[1] / "system"))

from c_api import Library
from fabrics import Fabric


@contextlib.contextmanager
def running(checkout: str) -> Iterator[tuple[Fabric, Library]]:
    build = Path(checkout).resolve() / "build"
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(Fabric(build / "weft", Path(folder) / "fabric")) as fabric:
        fabric.up("--leaves", 2, "--spines", 2, "--hosts-per-leaf", 2)
        with contextlib.closing(Library(build / "libweft.so")) as library:
            yield fabric, library
