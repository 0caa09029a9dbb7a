"""Operations whose schedules do not fit in their client's budget wait for their turn."""
import numpy as np

from c_api import wait_all

# An all-to-all of these has 196,608 ranges on each host, as one of 16,384 ranks has 262,080. Ten
# fit in a client's budget.
PER_HOST, CLIENTS = 256, 8
HOSTS = [0] * PER_HOST + [1] * PER_HOST
RANKS = len(HOSTS)


class Job:
    def __init__(self, fabric, library):
        clients = [[library.connect(fabric.socket(host)) for _ in range(CLIENTS)] for host in (0, 1)]
        self.clients = [clients[host][rank % CLIENTS] for rank, host in enumerate(HOSTS)]
        self.inputs = np.arange(RANKS * RANKS, dtype=np.int32).reshape(RANKS, RANKS)

    def form(self):
        group_id = self.clients[0].draw_id()
        ranks = [client.join(group_id, rank, HOSTS) for rank, client in enumerate(self.clients)]
        wait_all([each.barrier() for each in ranks])
        return ranks

    def start_all_to_alls(self, ranks, host, count):
        calls = []
        for rank in list(range(host * PER_HOST, (host + 1) * PER_HOST)) * count:
            output = np.zeros(RANKS, np.int32)
            calls.append((rank, ranks[rank].alltoall(self.inputs[rank], output), output))
        return calls

    def run_all_to_alls(self, ranks, count):
        calls = self.start_all_to_alls(ranks, 0, count) + self.start_all_to_alls(ranks, 1, count)
        wait_all([request for _, request, _ in calls])
        assert all(np.array_equal(output, self.inputs[:, rank]) for rank, _, output in calls)


def test_a_group_has_more_in_flight_than_fit(make_fabric, library):
    job = Job(make_fabric("--link-rate", "1Gbps", hosts_per_leaf=1), library)
    job.run_all_to_alls(job.form(), 13)


def test_a_group_goes_on_while_others_hold_the_budget_and_wait(make_fabric, library):
    job = Job(make_fabric("--link-rate", "1Gbps", hosts_per_leaf=1), library)
    shared, *others = job.form(), job.form(), job.form()
    # Each host fills its budget with calls that the other never makes.
    _waiting = [job.start_all_to_alls(others[host], host, 10) for host in (0, 1)]
    job.run_all_to_alls(shared, 2)
