"""Promised: an all-reduce completes as long as a way survives.

Simulated: four hosts have two of four planes each, in a circle, so that any two have a third between them, but none reaches
all. In the control, one host keeps all its ports."""
import sys

from scenario import errors_of, require, result_of

HOSTS = PLANES = 4


def errors_if_ports_fail_on(hosts: range) -> list[str]:
    dead = [f"host{host}-leaf{(host + step) % PLANES * HOSTS + host}" for host in hosts for step in (2, 3)]
    return errors_of(result_of(f"""
fabric = {{planes = {PLANES}, leaves = {HOSTS}, spines = 2, hosts_per_leaf = 1, link_rate = "100Gbps"}}
job = [{{kind = "allreduce", algorithm = "auto", size = "8MiB", start = "5ms", timeout = "100ms"}}]
""" + "".join(f'[[fault]]\nkind = "down"\nlink = "{cable}"\n' for cable in dead), "--seed", 1))


require(not errors_if_ports_fail_on(range(1, HOSTS)), "the control failed")
errors = errors_if_ports_fail_on(range(HOSTS))
print(errors)
sys.exit(bool(errors))
