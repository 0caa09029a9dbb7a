"""weft_start's lists of buffers and labels, and the rooted collectives of the C API."""
import ctypes
import subprocess
from pathlib import Path
from typing import Any, Sequence

import numpy as np

from c_api import INT32, INVALID, MISMATCH, SUM, Library, Rank, Request, failure_of, wait_all
from fabrics import PATIENCE, Fabric
from weft._calls import Call, Kind


def start(rank: Rank, kind: int, inputs: Sequence[Any], outputs: Sequence[Any], /, **fields: Any) -> Request:
    call = Call(kind, INT32, **fields)
    call.set_inputs(inputs)
    call.set_outputs(outputs)
    return rank.start("start", ctypes.byref(call))


def test_lists_may_be_cut_anywhere_and_lie_in_any_memory(library: Library, fabric: Any) -> None:
    ranks = library.form(fabric, [0, 1, 0, 2])
    values = np.arange(900_001, dtype=np.int32)
    apart = [each.copy() for each in np.split(values, [7, 7, 300_000])]
    views = np.split(ranks[1].client.share(values), [100, 500_001])
    mixed = [ranks[2].client.share(values[:1000]), values[1000:].copy()]
    result = ranks[1].client.share(values * 0)
    whole = values.copy()
    wait_all([start(ranks[0], Kind.ALLREDUCE, apart, apart),
              start(ranks[1], Kind.ALLREDUCE, views, np.split(result, [5])),
              start(ranks[2], Kind.ALLREDUCE, mixed, mixed),
              ranks[3].allreduce(whole, whole)])
    for pieces in (apart, [result], mixed, [whole]):
        np.testing.assert_array_equal(np.concatenate(pieces), 4 * values)


def test_labels_must_agree(library: Library, fabric: Any) -> None:
    ranks = library.form(fabric, [0, 1])
    arrays = np.ones((2, 6), np.int32)

    def sum_labelled(*labels: bytes) -> list[Request]:
        return [start(each, Kind.ALLREDUCE, [array], [array], label=b"x" * 100 + label)
                for each, array, label in zip(ranks, arrays, labels)]

    wait_all(sum_labelled(b"[2, 3]", b"[2, 3]"))
    assert [failure_of(each.wait).status for each in sum_labelled(b"[2, 3]", b"[3, 2]")] == [MISMATCH] * 2
    assert (arrays == 2).all()


def test_reduce_gather_and_scatter(library: Library, fabric: Any) -> None:
    ranks = library.form(fabric, [0, 1, 0])
    rows = np.arange(3 * 5000, dtype=np.int32).reshape(3, -1)
    gathered, scattered, total = np.zeros_like(rows), np.zeros_like(rows), np.zeros_like(rows[0])

    def at_root(rank: Rank, array: Any) -> Any:
        return array if rank.rank == 2 else None

    wait_all(each.start("gather", rows[each.rank], at_root(each, gathered), 5000, INT32, 2) for each in ranks)
    wait_all(each.start("scatter", at_root(each, gathered), scattered[each.rank], 5000, INT32, 2) for each in ranks)
    wait_all(each.start("reduce", rows[each.rank], at_root(each, total), 5000, INT32, SUM, 2) for each in ranks)
    np.testing.assert_equal([gathered, scattered, total], [rows, rows, rows.sum(axis=0)])


def test_wrong_calls_are_refused(library: Library, fabric: Any) -> None:
    rank = library.form(fabric, [0, 1])[0]
    three = np.ones(3, np.int32)
    for wrong in (lambda: rank.start("start", None),
                  lambda: start(rank, 11, [], []),
                  lambda: start(rank, Kind.ALLREDUCE, [three], [three[:2]]),
                  lambda: start(rank, Kind.ALLTOALL, [three], [three]),
                  lambda: start(rank, Kind.GATHER, [three], [], rank=2),
                  lambda: rank.start("start", ctypes.byref(Call(num_inputs=1))),
                  lambda: rank.start("gather", three, three, 1 << 63, INT32, 0)):
        assert failure_of(wrong).status == INVALID


def test_the_cpp_wrappers_rooted_and_uneven_calls_and_tags(fabric: Any, program: Path, tmp_path: Path) -> None:
    here, binary = Path(__file__).parent, tmp_path / "wrapped_calls"
    subprocess.run(["c++", "-std=c++17", "-Wall", "-Wextra", "-Werror", here / "wrapped_calls.cc", "-o", binary,
                    f"-I{here.parents[1]}/include", program.with_name("libweft.so"), f"-Wl,-rpath,{program.parent}"],
                   check=True)
    output = subprocess.check_output([binary, fabric.socket(0), fabric.socket(2)], text=True, timeout=PATIENCE)
    assert output.splitlines() == [
        "reduce | 0 0 0 0 | 5 12 21 32", "gather | 0 0 0 0 | 1 2 5 6", "scatter | 5 6 0 0 | 7 8 0 0",
        "alltoallv | 1 5 6 7 | 2 3 8 0", "allgatherv | 1 5 6 7 | 1 5 6 7", "reduce_scatterv | 5 0 0 0 | 12 21 32 0",
        "gatherv | 0 0 0 0 | 1 5 6 7", "scatterv | 5 0 0 0 | 6 7 8 0", "tags | 7 8 5 6 | 3 4 1 2"]


def peak_kib() -> int:
    return int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0])


def test_overtaking_in_a_transposed_matrix_takes_no_memory_for_each_element(fabric: Fabric, library: Library) -> None:
    receiver, sender = library.form(fabric, [0, 2])
    matrix, values = np.ones((2048, 2048), np.int32).T, np.arange(2048 * 2048, dtype=np.int32)
    Path("/proc/self/clear_refs").write_text("5")
    before = peak_kib()
    receives = [start(receiver, Kind.RECEIVE, [], [matrix], rank=1, tag=tag) for tag in range(3)]
    for tag in 2, 1, 0:
        start(sender, Kind.SEND, [values], [], rank=0, tag=tag).wait()
        values += 1
    wait_all(receives)
    assert (peak_kib() - before) << 10 < 8 * matrix.nbytes
    assert (matrix.ravel() == values - 3).all()
