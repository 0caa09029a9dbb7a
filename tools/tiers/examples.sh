# shellcheck shell=bash
# Runs the examples in README.md and docs/. Arguments go to pytest.
need test
use_weft_with_torch
pytest tests/examples --numprocesses $((CORES < 16 ? 0 : CORES / 8)) "$@"
