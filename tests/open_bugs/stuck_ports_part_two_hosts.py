"""Promised: an all-reduce completes as long as a way survives.

Simulated: host1's port in plane0 is dead, and host2's in plane1 drops only the data class. Three other hosts reach both.
In the control that port drops everything."""
import sys

from scenario import errors_of, require, result_of


def errors_if(data_only: str) -> list[str]:
    return errors_of(result_of(f"""
fabric = {{planes = 2, leaves = 5, spines = 2, hosts_per_leaf = 1, link_rate = "10Gbps"}}
job = [{{kind = "allreduce", algorithm = "auto", size = "4MB", start = "5ms", timeout = "50ms"}}]
fault = [{{kind = "blackhole", link = "host1-leaf1"}}, {{kind = "blackhole", link = "host2-leaf7", data_only = {data_only}}}]
""", "--seed", 1))


require(not errors_if("false"), "the control failed")
errors = errors_if("true")
print(errors)
sys.exit(bool(errors))
