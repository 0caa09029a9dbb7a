# shellcheck shell=bash
# Checks the formatting, and runs clang-tidy and ShellCheck.
need format lint
sources '*.c' '*.cc' '*.h' | xargs clang-format --dry-run --Werror
sources dev .ci/run tools/install-packages 'deploy/debian/p*' '*.sh' | xargs shellcheck --external-sources

# clang-tidy needs the generated headers. It takes seconds a file, so a small machine checks only
# the protocol.
build_in build all
folders=(src lab)
((CORES >= 8)) || folders=(src/core/{wire,health,steering,transport,node})
sources "${@:-${folders[@]}}" | grep '\.cc$' |
  xargs --max-args=1 --max-procs="$(build_jobs)" clang-tidy -p build --quiet 2>&1 |
  sed '/ warnings\? generated\.$/d'
