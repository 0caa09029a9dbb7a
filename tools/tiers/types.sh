# shellcheck shell=bash
# Type-checks all the Python but the tests, with mypy. Needs what `./dev python` downloads.
use_torch
sources '*.py' ':!tests' | xargs mypy tests/planted/plant.py
