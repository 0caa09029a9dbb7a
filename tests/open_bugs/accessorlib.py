"""Receives whose bytes go to a function."""
import ctypes, os, sys
from typing import Callable

import numpy as np
import wlib

sys.path.append(os.path.join(sys.argv[1], "python"))
from weft._calls import Call, Kind  # noqa: E402

library = wlib.load(sys.argv[1])
library.weft_start_with_accessors.argtypes = [ctypes.c_void_p] * 5
COPY = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p, ctypes.c_size_t)


class Accessor(ctypes.Structure):
    _fields_ = [("read", COPY), ("write", COPY), ("context", ctypes.c_void_p)]


def receive(group: wlib.Group, array: np.ndarray, sender: int, write: Callable[[], bool]) -> wlib.Req:
    call, accessor = Call(Kind.RECEIVE, wlib.ty(array), rank=sender), Accessor(COPY(lambda *_: 1), COPY(lambda *_: write()))
    call.set_outputs([array])
    return wlib.start(library.weft_start_with_accessors, group.h, ctypes.byref(call), None, ctypes.byref(accessor), keep=(array, accessor))
