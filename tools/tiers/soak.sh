# shellcheck shell=bash
# Checks every promise on random fabrics, jobs and faults. Give a count: ./dev soak 100000
use_cached_simulations
seeds=${1:-$(is_large_machine && echo 64000 || echo $((2000 * MACHINE_CORES)))}

batches=()

# Asks for one part in so many of those seeds, with the given options. `./dev open-bugs` runs those that are known to fail.
# Seeds go in small batches, which keep every core busy to the end, and are cached one by one.
soak() {
  local known first last=$((seeds / $1)) size=100
  known=$(awk -F '|' -v options="${*:2}" '/^[0-9]/ && $2 == options { print $1 }' tests/open_bugs/failing_seeds.txt)
  (($1 > 8)) || size=500
  for ((first = 1; first <= last; first += size)); do
    local count=$((first + size > last ? last + 1 - first : size)) seed except=()
    for seed in $known; do
      ((seed < first || seed >= first + count)) || except+=("--except=$seed")
    done
    batches+=("--first $first --seeds $count${2:+ ${*:2}}${except[*]:+ ${except[*]}}")
  done
}

soak 1
soak 8 --lanes 3
soak 40 --lanes 3 --lane-lag 4
soak 160 --lanes 16
soak 320 --lanes 8 --lane-lag 4
soak 20 --disputes
soak 80 --disputes --lanes 2 --lane-lag 4
soak 20 --repeats
soak 20 --small
soak 20 --mixed
soak 20 --slow-disks
soak 40 --overlaps
soak 40 --inexact
soak 40 --staged
soak 200 --sliced
soak 40 --uneven
soak 80 --bursts
soak 40 --planes
soak 100 --clients
soak 200 --clients --lane-lag 4
soak 100 --clients --combined
soak 100 --elastic
batches+=('--first 7101202 --seeds 1 --elastic') # Proposers take turns beside late ranks.
soak 200 --survivor
soak 20 --combined
soak 200 --lossy
soak 320 --starved

# On switches that hash.
soak 64 --hashed
soak 320 --hashed --lanes 3
soak 320 --hashed --survivor
for mode in '--survivor --lanes 2' --disputes --uneven --bursts --lossy --with-slices --clients; do
  soak 1280 --hashed "$mode"
done
soak 3200 --hashed --starved
soak 3200 --hashed --elastic

# Every mode again with sliced all-reduces, on a few seeds each.
for mode in '' '--lanes 3 --lane-lag 4' --disputes '--disputes --lanes 2 --lane-lag 4' --repeats --mixed --uneven --bursts \
  --planes --combined --clients '--clients --combined --lane-lag 4' --survivor --lossy; do
  soak 640 --with-slices ${mode:+"$mode"}
done
soak 1600 --with-slices --starved
soak 1600 --with-slices --elastic

run_batch() {
  local output
  output=$("$WEFT_SIMULATOR" soak --threads 1 "$@" 2>&1) && return
  printf 'weft soak %s\n%s\n' "$*" "$(grep --invert-match --extended-regexp '^ *[0-9]+ ( |of|tasks)' <<<"$output")"
  return 1
}
export -f run_batch

# The dearest are named last, and start first.
printf '%s\n' "${batches[@]}" | tac | xargs --max-lines=1 --max-procs="$CORES" bash -c 'run_batch "$@"' run_batch
echo "Every promise was kept in all ${#batches[@]} batches, from $seeds plain seeds on."
