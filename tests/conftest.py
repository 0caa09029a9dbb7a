"""What every pytest suite shares: where the program is."""
import os
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parent.parent


def pytest_addoption(parser):
    parser.addoption("--weft", type=Path, default=ROOT / "build/weft", help="the program to test")
    parser.addoption("--dpdk", action="store_true", help="put fabrics that name no kind of switch on DPDK")
    parser.addoption("--ip", action="store_true", help="run only the tests on such fabrics, on an IP network: this machine's loopback")
    parser.addoption("--hurry", action="store_true", help="run only as many open bugs as fit in four minutes")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    if config.getoption("--ip"):
        config.hook.pytest_deselected(items=[item for item in items if "make_fabric" not in item.fixturenames])
        items[:] = [item for item in items if "make_fabric" in item.fixturenames]


@pytest.fixture(scope="session")
def program(request):
    """The path of the weft program. What was built with it lies in the same folder."""
    path = request.config.getoption("--weft").resolve()
    assert path.exists(), f"{path} does not exist: run ./dev build"
    return path


@pytest.fixture(scope="session", autouse=True)
def sanitizer_settings_are_for_python_alone():
    for name in "LD_PRELOAD", "LSAN_OPTIONS":
        os.environ.pop(name, None)
