"""Promised (P111, docs/survivors.md): if a plain call that was to write a step's input fails, that step fails on every rank.

Three ranks start a plain all-reduce into y, which fails since the fourth has left. They make a step on x, and then one on y,
which succeeds with the sum of what y held before. No call has returned an error. In the controls nobody leaves, or y comes first."""
import ctypes as C
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import corelib


def step(rank: corelib.Rank, values: np.ndarray) -> str:
    buffer = corelib.Buffer(values.ctypes.data, values.size)
    call = corelib.Call(corelib.KINDS.index("allreduce"), corelib.TYPES.index("f64"), C.addressof(buffer), 1, C.addressof(buffer), 1)
    return corelib.STATUS[corelib.L.weft_step(rank.handle, C.byref(call), C.c_size_t(1), None, None)]


def outcomes(fabric: corelib.Fabric, one_leaves: bool, has_step_between: bool) -> set[tuple[str, float]]:
    ranks = fabric.group([0, 1, 2, 3])
    assert set(corelib.wait_all([each.start("barrier") for each in ranks])) == {"OK"}
    if one_leaves:
        ranks.pop().close()

    def play(rank: corelib.Rank) -> tuple[str, float]:
        y = np.full(4, -1000.0)
        plain = rank.start("allreduce", "f64", np.ones(4), y)
        assert not has_step_between or step(rank, np.ones(4)) == "OK"
        outcome = step(rank, y), float(y[0])
        plain.wait()
        return outcome

    with ThreadPoolExecutor(4) as threads:
        found = set(threads.map(play, ranks))
    print(found)
    return found


def shows_bug(checkout: str) -> bool:
    with corelib.Fabric(checkout) as fabric:
        assert outcomes(fabric, False, True) == {("OK", 16)}
        assert outcomes(fabric, True, False) == {("ABORTED", -1000)}
        return ("OK", -3000) in outcomes(fabric, True, True)


corelib.main(shows_bug)
