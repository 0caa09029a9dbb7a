# shellcheck shell=bash
# Checks the formatting, and runs ShellCheck, Ruff and clang-tidy, the last on all or on the paths given.
need format lint
use_python lint tools/requirements.txt
status=0
sources '*.c' '*.cc' '*.h' | xargs clang-format --dry-run --Werror || status=1
sources dev .ci/run tools/{bundle,install-packages} 'deploy/debian/p*' '*.sh' |
  xargs shellcheck --external-sources || status=1
sources '*.py' | xargs ruff check --no-cache --quiet || status=1

# clang-tidy needs the generated headers. It takes seconds a file, so a small machine checks only
# the protocol.
build_in build all
folders=(.)
((MACHINE_CORES >= 8)) || folders=(src/core/{wire,health,steering,transport,node})
(($# == 0)) || folders=("$@")

# Checks the files with that suffix. Those of bench/peers/ would need Gloo and Open MPI, and
# those of python/ need PyTorch, so `./dev types` checks them.
tidy() {
  sources "${folders[@]}" ':!bench/peers' ':!python' | sed -n "/\.$1\$/p" |
    xargs --max-procs="$(build_jobs)" -I FILE clang-tidy --quiet "--extra-arg=-I$PWD/include" FILE "${@:2}" 2>&1 |
    sed '/ warnings\? generated\.$/d'
}
tidy cc -p build || status=1
tidy c -- -DSPEED=2 || status=1
((status == 0)) || fail "the linters found the above."
echo "The linters found nothing."
