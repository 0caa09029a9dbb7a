"""The NCCL plugin's collectives."""
import ctypes
import functools
from ctypes import byref, c_int, c_size_t, c_void_p
from pathlib import Path

import numpy as np
import pytest

from fabrics import Fabric
from nccl_driver import INVALID_USAGE, REMOTE_ERROR, NcclError, Plugin, loader, spin

# In the order of NCCL's numbers.
TYPES = "int8 uint8 int32 uint32 int64 uint64 float16 float32 float64".split()
BFLOAT16, FLOAT8 = 9, 10
REDUCTIONS = [np.add, np.multiply, np.maximum, np.minimum]
SUM, MAXIMUM, MINIMUM, AVERAGE = 0, 2, 3, 4
# A NaN would win these, and loses in NCCL's own.
COMPARISONS_OF_FLOATS = [(kind, reduction) for kind in range(TYPES.index("float16"), FLOAT8) for reduction in (MAXIMUM, MINIMUM)]
Rank = tuple[Plugin, c_void_p]


@pytest.fixture
def order() -> tuple[int, ...]:
    """Of the nodes in NCCL's list of handles, which goes by their ranks."""
    return 0, 1, 2


@pytest.fixture
def ranks(fabric: Fabric, program: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
          order: tuple[int, ...]) -> list[Rank]:
    load = loader("ncclCollNetPlugin_v10", program, tmp_path, monkeypatch)
    plugins = [load(fabric.socket(host)) for host in (3, 0, 2)]
    handles = [ctypes.create_string_buffer(128) for _ in plugins]
    listeners = [plugin.obtain("listen", 0, handle) for plugin, handle in zip(plugins, handles)]
    table = (c_void_p * len(handles))(*(ctypes.addressof(handles[node]) for node in order))
    joined = []
    for rank, (plugin, listener) in enumerate(zip(plugins, listeners)):
        assert listener and (communicator := plugin.obtain("connect", table, len(plugins), rank, listener))
        plugin.call("closeListen", listener)
        joined.append((plugin, communicator))
    return joined


def start(rank: Rank, array: np.ndarray, kind: int, reduction: int) -> c_void_p | None:
    place = c_void_p(array.ctypes.data)
    return rank[0].obtain("iallreduce", rank[1], place, place, c_size_t(array.size), kind, reduction, None, None)


def reduce_rows(ranks: list[Rank], rows: np.ndarray, kind: int, reduction: int) -> None:
    requests = [start(rank, row, kind, reduction) for rank, row in zip(ranks, rows)]
    for (plugin, _), request in zip(ranks, requests):
        assert spin(lambda: plugin.test(request)) == rows[0].nbytes


def is_offered(plugin: Plugin, kind: int, reduction: int) -> bool:
    answer = c_int(-1)
    plugin.call("reduceSupport", kind, reduction, byref(answer))
    return answer.value == 1


def test_every_type_and_reduction_that_it_offers_is_right(ranks: list[Rank]) -> None:
    random = np.random.default_rng(1)
    for reduction, function in enumerate(REDUCTIONS):
        for kind, name in enumerate([*TYPES, "float32"]):
            if (kind, reduction) in COMPARISONS_OF_FLOATS:
                continue
            assert is_offered(ranks[0][0], kind, reduction)
            values = random.integers(-5, 6, (len(ranks), 1001)).astype(name)
            expected = function.reduce(values, dtype=name)
            if kind == BFLOAT16:
                values, expected = [(each.view(np.uint32) >> 16).astype(np.uint16) for each in (values, expected)]
            reduce_rows(ranks, values, kind, reduction)
            assert (values == expected).all(), (kind, function)


@pytest.mark.parametrize("kind, reduction", [(FLOAT8, SUM), (0, AVERAGE), *COMPARISONS_OF_FLOATS])
def test_it_declines_the_rest(ranks: list[Rank], kind: int, reduction: int) -> None:
    assert not is_offered(ranks[0][0], kind, reduction)
    with pytest.raises(NcclError, match=str(INVALID_USAGE)):
        start(ranks[0], np.ones(8, np.uint8), kind, reduction)


def test_sums_in_flight_outlast_a_restart_and_a_blackhole(fabric: Fabric, ranks: list[Rank]) -> None:
    values = np.random.default_rng(1).standard_normal((16, len(ranks), 50_000), np.float32)
    exact = values.sum(1, dtype=np.float64)
    requests = [(rank[0], start(rank, row, TYPES.index("float32"), SUM))
                for rows in values for rank, row in zip(ranks, rows)]
    fabric.run("fault", "blackhole", "leaf0>spine0")
    fabric.run("fault", "kill", "host2", "--for", "20ms")
    for plugin, request in requests:
        spin(lambda: plugin.test(request))
    assert (values == values[:, :1]).all() and np.abs(values[:, 0] - exact).max() < 2e-6
    for plugin, communicator in ranks:
        plugin.call("closeColl", communicator)


def test_a_rank_that_closes_in_mid_call_fails_the_others(ranks: list[Rank]) -> None:
    rows = np.ones((2, 8), np.int8)
    requests = [start(rank, row, 0, SUM) for rank, row in zip(ranks, rows)]
    ranks[0][0].call("closeColl", ranks[0][1])
    with pytest.raises(NcclError, match=str(REMOTE_ERROR)):
        spin(lambda: ranks[1][0].test(requests[1]))
    assert (rows == 1).all()


def segments_of(array: np.ndarray) -> tuple[int, ctypes.Array[c_size_t]]:
    """In two, which is more than NCCL uses."""
    fields = [field for half in np.array_split(array, 2) for field in (0, half.ctypes.data, half.nbytes)]
    return 2, (c_size_t * len(fields))(*fields)


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 0, 1)])
@pytest.mark.parametrize("part, window", [(1, 1), (1001, 4096), (1001, 1500), (50_001, 32_768)])
def test_it_scatters_and_gathers_window_by_window(fabric: Fabric, ranks: list[Rank], part: int, window: int) -> None:
    """NCCL cannot be told that a plugin lacks these, and calls them."""
    assert ranks[0][0].functions["ireducescatter"] and ranks[0][0].functions["iallgather"]
    values = np.random.default_rng(1).standard_normal((len(ranks), len(ranks) * part), np.float32)
    parts, gathered = np.zeros((len(ranks), part), np.float32), np.zeros_like(values)
    for gathers in False, True:
        requests = []
        for first in range(0, len(ranks) * part, window):
            for number, (plugin, communicator) in enumerate(ranks):
                whole = (gathered if gathers else values)[number, first:first + window]
                own = c_void_p(parts[number, max(0, first - number * part):].ctypes.data)
                place = [c_size_t(4 * count) for count in (part, first, whole.size)]
                if gathers:
                    call = "iallgather", communicator, own, *segments_of(whole), *place, None
                else:
                    call = "ireducescatter", communicator, *segments_of(whole), own, *place, TYPES.index("float32"), SUM, None
                requests.append((plugin, spin(functools.partial(plugin.obtain, *call))))
        fabric.run("fault", "kill", "host2" if gathers else "host0", "--for", "20ms")
        for plugin, request in requests:
            spin(lambda: plugin.test(request))
    assert np.abs(parts.ravel() - values.sum(0, dtype=np.float64)).max() < 2e-6
    assert (gathered == parts.ravel()).all()
