"""Promised: "Under steady load with up to 4 failed links, p99 all-reduce completion stays within 1.3x of the ideal."

Simulated: scenarios/wider/sim-faint-loss.toml, in which cables lose 0.3%, on three of the seeds, about one in twelve, that miss.
The control is the file's own seed."""
import sys

from scenario import CHECKOUT, require, result_of, worst_slowdown

TEXT = (CHECKOUT / "scenarios/wider/sim-faint-loss.toml").read_text()
control, *tested = (worst_slowdown(result_of(TEXT, "--seed", seed)) for seed in (61, 117, 143, 153))
print(f"slowdowns: {tested}; control: {control}")
require(control <= 1.3, "the control failed")
sys.exit(max(tested) > 1.3)
