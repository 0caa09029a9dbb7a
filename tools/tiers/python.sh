# shellcheck shell=bash
# Installs the Python package, and tests it and PyTorch on real fabrics. Downloads 3 GB, once.
build_in build weft
use_weft_with_torch

mypy --cache-dir=build/mypy --follow-imports=silent --exclude=torch python/weft
(($# > 0)) || set -- tests/python
pytest --numprocesses $((CORES < 16 ? 0 : CORES / 8)) "$@"
