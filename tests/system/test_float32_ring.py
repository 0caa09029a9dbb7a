"""A float32 sum round a ring, whose partial sums carry guard bits, on real processes."""
import numpy as np
import pytest

from c_api import RING, SUM, wait_all
from fabrics import wait_for
from inexact import Inexact

HOSTS = [1, 1, 0, 4, 3, 2, 2, 5, 5]
MEMBERS = (8002, 14000, 17000, 16000, 18000, 19000, 20000, 10002, 21000)


class Gradients(Inexact):
    """The outside check drew these, and their errors leant towards zero by over a fifth of their RMS."""

    def input(self, rank):
        return super().input(MEMBERS[rank])


@pytest.fixture(name="fabric")
def six_hosts(make_fabric):
    return make_fabric("--link-rate", "20Mbps", leaves=3, spines=2, hosts_per_leaf=2)


def sum_of(data, ranks, meanwhile=lambda: None):
    inputs = [data.input(each.rank) for each in ranks]
    outputs = [np.zeros_like(each) for each in inputs]
    requests = [each.allreduce(inputs[each.rank], outputs[each.rank], SUM, RING) for each in ranks]
    meanwhile()
    wait_all(requests)
    assert len({each.tobytes() for each in outputs}) == 1
    return outputs[0]


def test_errors_lean_to_neither_side(fabric, library):
    data = Gradients(651736053, "float32", len(HOSTS), 15_000, is_average=False, is_auto=False)
    assert data.flaws(sum_of(data, library.form(fabric, HOSTS))) == {}


def test_a_restart_changes_no_bit(fabric, library):
    def restart():
        before = fabric.pid("host4")
        fabric.run("fault", "kill", "host4", "--for", "20ms")
        wait_for(lambda: fabric.pid("host4") not in (None, before), "a new daemon")

    data = Gradients(1, "float32", len(HOSTS), 500_000, is_average=False, is_auto=False)
    ranks = library.form(fabric, HOSTS)
    assert sum_of(data, ranks).tobytes() == sum_of(data, ranks, restart).tobytes()
