"""A sum times out over a last path at 2% of its rate, if the other path drops only large packets.

Broken: "Any transfer with a surviving path completes". At the link's rate the sum needs 1.3 s. The control's other path drops everything.
See journal/bugs/f16-probes-fill-the-last-path.md."""
import os, sys
import numpy as np
import scenario
import wlib

wlib.load(sys.argv[1])


def add_up(ranks):
    sums = [rank.allreduce(np.ones(1 << 15, np.int32), np.zeros(1 << 15, np.int32)) for rank in ranks]
    statuses = wlib.wait_all(sums)
    print(statuses, sums[0].msg)
    return statuses == ["OK", "OK"]


def completes(*size_limit):
    with wlib.Fabric(sys.argv[1], leaves=3, spines=2, per_leaf=3, rate="40Mbps") as fabric:
        key = os.urandom(16)
        ranks = [fabric.client(host).join(key, rank, [0, 3], 4) for rank, host in enumerate([0, 3])]
        if not add_up(ranks):
            sys.exit(2)
        fabric.fault("degrade", "spine0>leaf1", "--share", 0.02)
        fabric.fault("blackhole", "leaf0>spine1", *size_limit)
        return add_up(ranks)


def simulated_errors(seed):
    """On processes it shows only now and then. These links have about their delay."""
    return scenario.errors_of(scenario.result_of(f"""seed = {seed}
        fabric = {{leaves = 3, spines = 2, hosts_per_leaf = 3, link_rate = '40Mbps', link_delay = '1500us'}}
        job = [{{name = 'a', kind = 'allreduce', hosts = '0,3', size = '128KiB', timeout = '4s'}},
               {{name = 'b', kind = 'allreduce', hosts = '0,3', size = '128KiB', timeout = '4s', start = '200ms'}}]
        fault = [{{kind = 'degrade', link = 'leaf0>spine0', share = 0.02, at = '150ms'}},
                 {{kind = 'blackhole', link = 'leaf0>spine1', over = '1500B', at = '160ms'}}]"""))


if not completes():
    sys.exit(2)
# One seed in 200 shows it, and any change to the protocol draws others.
if errors := next(filter(None, map(simulated_errors, range(1, 1001))), None):
    print(errors)
    sys.exit(1)
sys.exit(int(not all(completes("--over", "1500B") for _ in range(3))))
