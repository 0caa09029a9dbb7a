# shellcheck shell=bash
# Holds a scenario on real processes to its limits. Needs 32 quiet cores.
build_in build programs
need python
scenario=scenarios/run-bfloat16.toml
if ((CORES < 32)); then
  say "Not running $scenario: its limits are for 32 cores"
else
  python3 tools/judge.py build/weft "$scenario"
fi
