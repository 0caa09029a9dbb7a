# shellcheck shell=bash
# Runs mypy on all Python but the tests, and clang-tidy on the PyTorch backend. Needs what `./dev python` downloads.
need lint
use_torch
sources '*.py' ':!tests' | xargs mypy tests/planted/plant.py

# As one translation unit, and with the options with which users compile it.
backend() { PYTHONPATH=python python -c "from weft.torch_backend.extension import *; print($1, sep='\n')"; }
mkdir -p build
backend 'translation_unit()' >build/torch_backend.cc
backend '*compiler_options()' | xargs --delimiter='\n' \
  tools/tidy.py build/torch_backend.cc --header-filter=torch_backend/csrc/ --
