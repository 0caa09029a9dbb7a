"""A rank that comes back under an old group id is refused, whatever it or its predecessor called."""
import numpy as np
import pytest

from c_api import PEER_LOST, wait_all
from test_api_identity import crash, form, second_library, status_of  # noqa: F401 (a fixture)

pytestmark = pytest.mark.sanitized

# Rank 1 is the one that is replaced. With eight hosts, some never exchange a packet with it.
PLACEMENTS = pytest.mark.parametrize("hosts", [[0, 0], [0, 1], [0, 1, 1], list(range(8))], ids=str)


def numbers():
    return np.ones(4, np.int32)


def replace_rank_1(fabric, library, second_library, group_id, hosts, ranks):
    crash(fabric, library, hosts[1], [ranks[1]], wipes=False)
    ranks[1] = second_library.connect(fabric.socket(hosts[1])).join(group_id, 1, hosts, 20)


@PLACEMENTS
@pytest.mark.parametrize("call", ["allreduce", "broadcast"])
def test_a_rank_whose_predecessor_only_sent_a_message_gets_no_collective(make_fabric, library,
                                                                         second_library, hosts, call):
    fabric = make_fabric(leaves=2, spines=2, hosts_per_leaf=(max(hosts) + 2) // 2)
    group_id, ranks = form(library, fabric, hosts)
    wait_all([ranks[1].send(numbers(), 0), ranks[0].receive(numbers(), 1)])
    replace_rank_1(fabric, library, second_library, group_id, hosts, ranks)

    def start(rank):
        return rank.allreduce(numbers(), numbers()) if call == "allreduce" else rank.broadcast(numbers(), 1)

    requests = [start(rank) for rank in ranks]
    assert {status_of(request.wait) for request in requests} == {PEER_LOST}


@PLACEMENTS
def test_a_rank_whose_predecessor_only_ran_a_collective_sends_no_message(make_fabric, library,
                                                                         second_library, hosts):
    fabric = make_fabric(leaves=2, spines=2, hosts_per_leaf=(max(hosts) + 2) // 2)
    group_id, ranks = form(library, fabric, hosts)
    wait_all([rank.allreduce(numbers(), numbers()) for rank in ranks])
    replace_rank_1(fabric, library, second_library, group_id, hosts, ranks)

    peer = len(hosts) - 2 if len(hosts) > 3 else 0
    requests = [ranks[peer].receive(numbers(), 1), ranks[1].send(numbers(), peer)]
    assert {status_of(request.wait) for request in requests} == {PEER_LOST}
