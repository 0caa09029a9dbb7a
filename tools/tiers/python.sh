# shellcheck shell=bash
# Installs the Python package, and tests it and PyTorch on real fabrics. Downloads 3 GB, once.
use_weft_with_torch
end_of_preparation "$@"
(($# > 0)) || set -- tests/python
pytest --numprocesses $((CORES < 16 ? 0 : CORES / 8)) "$@"
