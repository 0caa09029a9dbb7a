"""Promised: "Any transfer with a surviving path completes."

Of 130 spines, all but one lose a cable at the same moment. Data tries the dead paths one at a time, and a timeout of about 2,000
round trips passes before it comes to the sound one. Simulated. The control is the same with 4 spines."""
import sys

from scenario import errors_of, require, result_of


def fails(spines, seed):
    text = f'''seed = {seed}
fabric = {{leaves = 2, spines = {spines}, hosts_per_leaf = 1, link_rate = "10Gbps"}}
job = [{{kind = "allreduce", size = "64KiB", steps = 5, timeout = "50ms"}}]
'''
    for spine in set(range(spines)) - {seed * 37 % spines}:
        text += f'[[fault]]\nkind = "blackhole"\nlink = "leaf{spine % 2}-spine{spine}"\nat = "100us"\n'
    errors = errors_of(result_of(text, "--threads", 1))
    print(f"{spines} spines, seed {seed}:", errors or "OK")
    return bool(errors)


require(not any(fails(4, seed) for seed in range(1, 5)), "the control failed")
sys.exit(any(fails(130, seed) for seed in range(1, 5)))
