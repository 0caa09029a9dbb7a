"""Faults of ports, leaves and whole planes."""

import random

from fabric import Fabric


def draw_outage(fabric: Fabric, rng: random.Random, plane: int, host: int) -> tuple[str, str]:
    """Words for `weft fault` that leave the host without that plane."""
    return rng.choice([("down", fabric.port(host, plane)), ("kill", fabric.leaf(host, plane)), ("kill", f"plane{plane}")])


def draw_plane_fault(fabric: Fabric, rng: random.Random, plane: int) -> tuple[str, ...]:
    host = rng.randrange(fabric.hosts)
    port, uplink = fabric.port(host, plane), f"{fabric.leaf(host, plane)}-{rng.choice(fabric.spines_of(plane))}"
    one_way = ">".join(rng.sample(rng.choice([port, port, uplink]).split("-"), 2))
    return rng.choice(
        [
            *(draw_outage(fabric, rng, plane, host) for _ in range(4)),
            ("flap", port, "--period", f"{rng.choice([3, 30, 300])}ms"),
            ("degrade", port, "--share", str(rng.choice([0.1, 0.3, 0.5, 0.8]))),
            ("loss", one_way, "--share", str(rng.choice([0.005, 0.02, 0.1, 0.5]))),
            ("blackhole", one_way),
        ]
    )
