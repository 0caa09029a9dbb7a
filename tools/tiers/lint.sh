# shellcheck shell=bash
# Checks the formatting, and runs ShellCheck, Ruff and clang-tidy, the last on all or on the paths given.
need format lint
use_python lint tools/requirements.txt
status=0
sources '*.c' '*.cc' '*.h' | xargs clang-format --dry-run --Werror || status=1
sources dev .ci/run tools/{bundle,install-packages,when-idle} 'deploy/debian/p*' '*.sh' |
  xargs shellcheck --external-sources || status=1
sources '*.py' | xargs ruff check --no-cache --quiet || status=1

# clang-tidy needs the generated headers. It takes seconds a file, so a small machine checks only
# the protocol.
build_in build messages
folders=(.)
((MACHINE_CORES >= 8)) || folders=(src/core/{wire,health,steering,transport,node})
(($# == 0)) || folders=("$@")

# The files of bench/peers/ would need Gloo and Open MPI, and those of python/ need PyTorch, so
# `./dev types` checks them.
sources "${folders[@]}" ':!bench/peers' ':!python' | grep --extended-regexp '\.cc?$' |
  GLIBC_TUNABLES=glibc.malloc.hugetlb=1 JOBS=$(build_jobs) xargs --no-run-if-empty tools/tidy.py build || status=1
python3 tools/result_cache.py
((status == 0)) || fail "the linters found the above."
echo "The linters found nothing."
