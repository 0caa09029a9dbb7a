# shellcheck shell=bash
# Checks every promise on random fabrics, jobs and faults. Give a count: ./dev soak 100000
build_in build weft
seeds=${1:-$(is_large_machine && echo 64000 || echo $((2000 * MACHINE_CORES)))}

# Runs one part in so many of those seeds, with the given options. `./dev open-bugs` runs those that are known to fail.
soak() {
  local known
  known=$(awk -F '|' -v options="${*:2}" '/^[0-9]/ && $2 == options { print "--except=" $1 }' tests/open_bugs/failing_seeds.txt)
  say "weft soak ${*:2}"
  # shellcheck disable=SC2086
  build/weft soak "${@:2}" --seeds "$((seeds / $1))" $known || status=1
}

status=0
soak 1
soak 8 --lanes 3
soak 20 --disputes
soak 20 --repeats
soak 20 --small
soak 20 --mixed
soak 20 --slow-disks
soak 40 --overlaps
soak 40 --inexact
soak 40 --staged
soak 40 --uneven
soak 80 --bursts
soak 40 --planes
soak 100 --clients
soak 100 --clients --combined
soak 100 --elastic
build/weft soak --elastic --first 7101202 --seeds 1 # Proposers take turns beside late ranks.
soak 200 --survivor
soak 20 --combined
soak 200 --lossy
exit "$status"
