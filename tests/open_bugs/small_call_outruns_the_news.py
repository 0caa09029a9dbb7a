"""Two hosts lose their last common plane amid a run of small all-reduces. Six other hosts reach both.

Some hosts finish the call that is under way, so it cannot change its plan, and the rest time out. In the control both lose the same plane.
See journal/small-call-outruns-the-news.md."""
import sys

from scenario import errors_of, require, result_of


def errors(cable: str) -> list[str]:
    return errors_of(result_of(f"""
        fabric = {{planes = 2, leaves = 2, spines = 2, hosts_per_leaf = 4, link_rate = '25Gbps'}}
        job = [{{kind = 'allreduce', size = '8B', steps = 200, timeout = '50ms'}}]
        fault = [{{kind = 'down', link = 'host0-leaf0', at = '200us'}}, {{kind = 'down', link = '{cable}', at = '200us'}}]"""))


require(not errors("host4-leaf1"), "the control failed")
print(shown := errors("host4-leaf3"))
sys.exit(bool(shown))
