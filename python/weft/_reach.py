"""Whether a host can exchange data with a job, and so may join it."""

from concurrent.futures import ThreadPoolExecutor
from typing import Sequence

from ._client import Client

MOST_HOSTS_TRIED = 8


def spread(hosts: Sequence[int]) -> list[int]:
    """Some that are far apart in number, and so on as many leaves as can be. `hosts` are sorted."""
    count = min(len(hosts), MOST_HOSTS_TRIED)
    return [hosts[step * len(hosts) // count] for step in range(count)]


def out_of_reach(client: Client, hosts: Sequence[int]) -> list[int]:
    """Those to which no full packet gets and comes back."""
    with ThreadPoolExecutor(MOST_HOSTS_TRIED) as pool:
        return [host for host, is_cut_off in zip(hosts, pool.map(client.is_cut_off_from, hosts)) if is_cut_off]
