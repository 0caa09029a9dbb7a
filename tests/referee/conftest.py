"""These tests take over the machine's network, so `./dev referee` runs them in a virtual one."""
import shutil
import tempfile
from pathlib import Path

import pytest


@pytest.fixture(scope="session")
def installed(program):
    """The programs, where a user without privileges can reach them."""
    assert Path("/run/command").exists(), "run these tests with ./dev referee"
    folder = Path(tempfile.mkdtemp())
    folder.chmod(0o755)
    for name in "weft", "weftd", "weft-controller", "libweft.so":
        shutil.copy(program.with_name(name), folder)
    return folder / "weft"
