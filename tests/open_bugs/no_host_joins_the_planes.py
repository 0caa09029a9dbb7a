"""Promised: an all-reduce completes as long as a way survives.

Simulated: five hosts have two of six planes each, in a chain, so that only neighbours reach each other. In the control, one
host keeps all its ports."""
import sys

from scenario import errors_of, require, result_of

HOSTS, PLANES = 5, 6


def errors_if_ports_fail_on(hosts: range) -> list[str]:
    dead = [f"host{host}-leaf{(host + step) % PLANES * HOSTS + host}" for host in hosts for step in range(2, PLANES)]
    return errors_of(result_of(f"""
fabric = {{planes = {PLANES}, leaves = {HOSTS}, spines = 2, hosts_per_leaf = 1, link_rate = "100Gbps"}}
job = [{{kind = "allreduce", algorithm = "auto", size = "8MiB", start = "5ms", timeout = "100ms"}}]
""" + "".join(f'[[fault]]\nkind = "down"\nlink = "{cable}"\n' for cable in dead), "--seed", 1))


require(not errors_if_ports_fail_on(range(1, HOSTS)), "the control failed")
errors = errors_if_ports_fail_on(range(HOSTS))
print(errors)
sys.exit(bool(errors))
