"""Daemons with several lanes. On kernel switches each lane has a thread and a socket of its own; on
switch processes they share the daemon's."""
import contextlib
import os
import re
import socket
from pathlib import Path

import numpy as np
import pytest

from c_api import AUTO, MISMATCH, RING, SUM, check_sum, failure_of, wait_all
from fabrics import Fabric, wait_for
from namespaces import namespace_of, needs_root
from scenarios import TRAIN, outcomes, run_scenario, write_scenario

# These run again here, on the `fabric` below.
from test_api import test_every_collective_in_and_out_of_place  # noqa: F401
from test_api_faults import (  # noqa: F401
    restart, test_a_frozen_daemon_never_sends_what_was_written_after_the_error,
    test_daemons_killed_at_random_under_load, test_threads_that_share_a_client_ride_out_restarts)
from test_api_identity import (  # noqa: F401
    second_library, test_ranks_with_different_roots_do_not_all_succeed)
from test_one_outcome import (  # noqa: F401
    fast_clock, test_a_woken_daemon_cannot_turn_an_error_into_a_success,
    test_either_side_stopped_at_random_thousands_of_times)

FIRST_PORT = 22342


def is_listening(path):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as client:
        return client.connect_ex(str(path)) == 0


@pytest.fixture
def make_lanes(make_fabric, tmp_path):
    """Fabrics on which even an operation of a few packets is sliced."""
    def make(lanes, *options):
        scenario = write_scenario(tmp_path, [TRAIN], link_rate="100Mbps")
        scenario.write_text(scenario.read_text() + "[tuning]\nleast_slice = 1\n")
        return make_fabric("--scenario", scenario, "--lanes", lanes, *options)

    return make


@pytest.fixture(params=[pytest.param("kernel", marks=needs_root)])
def fabric(make_lanes, request):
    return make_lanes(3, "--switches", request.param)


@pytest.mark.sanitized
@pytest.mark.parametrize("switches", ["process", pytest.param("kernel", marks=needs_root)])
def test_the_bits_of_a_sum_do_not_depend_on_the_lanes(make_lanes, library, switches):
    inputs = np.random.default_rng(1).standard_normal((6, 100_003)).astype(np.float32)
    sums = []
    for lanes in 1, 4, 16:
        ranks = library.form(make_lanes(lanes, "--switches", switches), [0, 0, 1, 2, 3, 3])
        sums.append(np.zeros((2, *inputs.shape), np.float32))
        for outputs, algorithm in zip(sums[-1], (AUTO, RING)):
            wait_all(each.allreduce(inputs[each.rank], outputs[each.rank], SUM, algorithm)
                     for each in ranks)
    assert np.allclose(sums[0], inputs.sum(axis=0), atol=1e-4)
    assert sums[0].tobytes() == sums[1].tobytes() == sums[2].tobytes()


@pytest.mark.parametrize("rate, cores, lanes", [
    ("10Gbps", 64, 1), ("25Gbps", 64, 2), ("100Gbps", 64, 8), ("400Gbps", 64, 16),
    ("400Gbps", 6, 3), ("400Gbps", 1, 1)])
def test_init_picks_the_lanes_from_the_rate_and_the_cores(program, tmp_path, rate, cores, lanes):
    Fabric(program, tmp_path / "fabric").run(
        "init", "--switches", "external", "--leaves", 2, "--hosts-per-leaf", 1, "--link-rate", rate,
        "--cores", cores, "127.0.0.1", "127.0.0.2")
    assert f"\nlanes = {lanes} " in (tmp_path / "fabric/cluster.toml").read_text()


def test_lanes_share_no_core_if_there_are_enough(fabric, library):
    # A lane that has carried a slice has also chosen its cores.
    check_sum(library.form(fabric, [0, 1, 2, 3]))
    lanes = []
    for host in range(4):
        lanes.append(daemon := fabric.pid(f"host{host}"))
        for thread in os.listdir(f"/proc/{daemon}/task"):
            with contextlib.suppress(OSError):  # Other threads come and go.
                if Path(f"/proc/{daemon}/task/{thread}/comm").read_text().startswith("lane"):
                    lanes.append(int(thread))
    assert len(lanes) == 12
    allowed = os.sched_getaffinity(0)
    cores = [os.sched_getaffinity(lane) for lane in lanes]
    if len(allowed) < 2 * len(lanes):
        assert cores == [allowed] * len(lanes)
    else:
        assert all(cores) and sorted(core for share in cores for core in share) == sorted(allowed)


@needs_root
@pytest.mark.parametrize("lanes", [3, 16])
def test_success_needs_every_lane(make_lanes, library, lanes):
    """This also shows that each lane really has a port of its own."""
    fabric = make_lanes(lanes, "--switches", "kernel")
    ranks = library.form(fabric, [0, 2], timeout=2)
    check_sum(ranks)
    namespace_of(fabric, "host0").run(f"ip -6 rule add ipproto udp dport {FIRST_PORT + lanes - 1} blackhole")
    check_sum(ranks, count=1)
    arrays = np.ones((2, 50_000), np.int64)
    for request in [each.allreduce(arrays[each.rank], arrays[each.rank]) for each in ranks]:
        assert "made no progress" in str(failure_of(request.wait))


def test_hosts_that_count_their_lanes_differently_say_so(make_lanes, library):
    fabric = make_lanes(2)
    path = fabric.directory / "cluster.toml"
    path.write_text(re.sub(r"(?m)^lanes = 2", "lanes = 3", path.read_text()))
    restart(fabric, 2)
    wait_for(lambda: is_listening(fabric.socket(2)), "the new daemon's socket")
    ranks = library.form(fabric, [0, 2])
    arrays = np.ones((2, 50_000), np.int64)
    for request in [each.allreduce(arrays[each.rank], arrays[each.rank]) for each in ranks]:
        failure = failure_of(request.wait)
        assert failure.status == MISMATCH and "number of lanes" in str(failure)


@needs_root
@pytest.mark.sanitized
def test_lanes_resume_after_a_restart_and_pool_what_they_see_of_a_link(program, tmp_path):
    job = TRAIN | {"steps": 10}
    faults = [{"kind": "kill", "node": "host1", "at": "150ms", "until": "300ms"},
              {"kind": "blackhole", "link": "spine1>leaf0", "at": "900ms"}]
    result = run_scenario(program, write_scenario(tmp_path, [job], faults, switches="kernel",
                                                  spines=3, lanes=4))
    assert outcomes(result) == ["ok"] * job["steps"]
    assert (result["jobs"][0]["wrong"], result["resent_acked_bytes"]) == (0, 0)
    assert result["blamed"] == ["spine1>leaf0"]
