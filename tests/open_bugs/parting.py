"""For the scripts: a simulated run of small sums on two planes of four leaves, amid which ports fail."""
from scenario import errors_of, result_of


def blackhole(cable: str, at_ms: int, more: str = "") -> str:
    return f'[[fault]]\nkind = "blackhole"\nlink = "{cable}"\nat = "{at_ms}ms"\n{more}\n'


def errors_among(hosts: int, faults: list[str], *, size: str = "4B", timeout: str = "50ms", seed: int = 1) -> list[str]:
    errors = errors_of(result_of(f"""
fabric = {{planes = 2, leaves = 4, spines = 2, hosts_per_leaf = {hosts // 4}, link_rate = "10Gbps"}}
job = [{{kind = "allreduce", algorithm = "auto", size = "{size}", placement = "random", steps = 60, gap = "100us", timeout = "{timeout}"}}]
""" + "".join(faults), "--seed", seed))
    print(f"seed {seed}: {errors}", flush=True)
    return errors
