"""Promised: "Under steady load with up to 4 failed links ... no link stays above 100% for more than 2 ms."

scenarios/run-timing.toml, on real processes, misses that in about a third of its runs. A run counts only if its steps are within 1.3,
since a machine that is too small or too busy for it would miss both."""
import os
import sys

from scenario import CHECKOUT, require, result_of, worst_slowdown

require(len(os.sched_getaffinity(0)) >= 16, "this needs 16 cores")
counted = 0
for _ in range(5):
    result = result_of((CHECKOUT / "scenarios/run-timing.toml").read_text(), mode="run")
    print(f"slowdown {worst_slowdown(result):.2f}, longest overload {result['overload_ms']} ms")
    if worst_slowdown(result) <= 1.3:
        counted += 1
        if result["overload_ms"] > 2:
            sys.exit(1)
require(counted >= 3, "the machine is too busy")
