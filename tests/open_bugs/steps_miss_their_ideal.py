"""Promised: "Under steady load with up to 4 failed links, p99 all-reduce completion stays within 1.3x of the ideal."

Simulated: scenarios/wider/sim-faint-loss.toml, in which cables lose 0.3%, on one seed after another until a step misses.
About one in twelve does. The control is the file's own seed."""
import sys

from scenario import CHECKOUT, require, result_of, worst_slowdown

TEXT = (CHECKOUT / "scenarios/wider/sim-faint-loss.toml").read_text()
require(worst_slowdown(result_of(TEXT, "--seed", 61)) <= 1.3, "the control failed")
for seed in range(211, 251):
    if (slowdown := worst_slowdown(result_of(TEXT, "--seed", seed))) > 1.3:
        print(f"seed {seed}: {slowdown}")
        sys.exit(1)
