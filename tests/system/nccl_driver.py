"""Loads the NCCL plugin and calls it as NCCL's proxy thread does, with no GPU.

The tables are described here afresh, from NCCL's documentation, as a check on the plugin's own.
"""
import ctypes
import shutil
import time
from collections.abc import Callable, Sequence
from ctypes import byref, c_char_p, c_int, c_size_t, c_void_p
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import pytest

from fabrics import PATIENCE

NETWORK = ("init devices getProperties listen connect accept regMr regMrDmaBuf deregMr isend irecv "
           "iflush test closeSend closeRecv closeListen").split()
COLLNET = ("init devices getProperties listen connect reduceSupport regMr regMrDmaBuf deregMr iallreduce "
           "iallgather ireducescatter iflush test closeColl closeListen").split()
SYSTEM_ERROR, INVALID_USAGE, REMOTE_ERROR = 2, 5, 6
WARNING = 2
LOGGER = ctypes.CFUNCTYPE(None, c_int, ctypes.c_ulong, c_char_p, c_int, c_char_p, c_void_p)
Value = TypeVar("Value")


class NcclError(Exception):
    pass


def spin(attempt: Callable[[], Value | None]) -> Value:
    deadline = time.monotonic() + PATIENCE
    while (result := attempt()) is None:
        assert time.monotonic() < deadline
        time.sleep(0.0002)
    return result


class Plugin:
    def __init__(self, path: Path, symbol: str) -> None:
        names = COLLNET if "Coll" in symbol else NETWORK
        self.profile = [None] if names is NETWORK else []
        table = (c_void_p * 17).in_dll(ctypes.CDLL(str(path)), symbol)
        self.name = ctypes.string_at(table[0]).decode()
        self.functions = dict(zip(names, table[1:]))
        self.warnings: list[str] = []
        self.logger = LOGGER(self.log)

    def log(self, level: int, *arguments: Any) -> None:
        if level == WARNING:
            self.warnings.append(ctypes.string_at(arguments[-1]).decode())

    def call(self, name: str, *arguments: object) -> None:
        outcome = ctypes.CFUNCTYPE(c_int)(self.functions[name])(*arguments)
        if outcome != 0:
            raise NcclError(outcome)

    def obtain(self, name: str, *arguments: object, after: Sequence[object] = ()) -> c_void_p | None:
        """For a function that gives an object, or null to be called again."""
        made = c_void_p()
        self.call(name, *arguments, byref(made), *after)
        return made if made else None

    def isend(self, connection: c_void_p, array: np.ndarray, tag: int = 0) -> c_void_p | None:
        return self.obtain("isend", connection, c_void_p(array.ctypes.data), c_size_t(array.size),
                           tag, None, *self.profile)

    def irecv(self, connection: c_void_p, *arrays: np.ndarray, tags: Sequence[int] = (0,)) -> c_void_p | None:
        count = len(arrays)
        return self.obtain("irecv", connection, count, (c_void_p * count)(*[each.ctypes.data for each in arrays]),
                           (c_size_t * count)(*[each.size for each in arrays]), (c_int * count)(*tags),
                           (c_void_p * count)(), *self.profile)

    def test_group(self, request: c_void_p | None, count: int) -> list[int] | None:
        done, sizes = c_int(), (c_int * count)(*[-1] * count)
        self.call("test", request, byref(done), sizes)
        return list(sizes) if done else None

    def test(self, request: c_void_p | None) -> int | None:
        sizes = self.test_group(request, 1)
        return sizes[0] if sizes else None


Loader = Callable[[Path], Plugin]


def loader(symbol: str, program: Path, folder: Path, monkeypatch: pytest.MonkeyPatch) -> Loader:
    """Loads the plugin on a host. Each is a copy, so that one process can stand for several."""
    ctypes.CDLL(str(program.with_name("libweft.so")))
    plugins: list[Plugin] = []

    def load_on(socket: Path) -> Plugin:
        copy = shutil.copy(program.with_name("libnccl-net-weft.so"), folder / f"plugin{len(plugins)}.so")
        monkeypatch.setenv("WEFT_SOCKET", str(socket))
        plugins.append(plugin := Plugin(copy, symbol))
        plugin.call("init", plugin.logger, *plugin.profile)
        return plugin

    return load_on
