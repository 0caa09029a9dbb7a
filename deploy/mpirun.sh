#!/usr/bin/env bash
# Runs a scenario with Open MPI's launcher, from a directory that all the machines share:
#   deploy/mpirun.sh scenarios/run-healthy.toml node1 node2 node3 node4
set -euo pipefail
weft=$(realpath "${WEFT:-build/weft}")
fabric=$PWD/fabric-$$
scenario=$1
shift

# Weft refuses a state root that another user made first, so nobody must be able to foresee its name.
state=$(mktemp --dry-run "/tmp/weft-$$-XXXXXXXXXX")
"$weft" init --fabric "$fabric" --scenario "$scenario" --state-root "$state" "$@"

# Each MPI rank runs all the nodes of one machine, so it must not be bound to one core.
# shellcheck disable=SC2016  # Each rank expands its own number.
mpirun --host "$(IFS=,; echo "${*%:*}")" -np $# --oversubscribe --bind-to none \
  sh -c 'exec "$0" start --fabric "$1" --machine "$OMPI_COMM_WORLD_RANK"' "$weft" "$fabric" &
trap 'kill $!; wait' EXIT

"$weft" run "$scenario" --fabric "$fabric" --json "$fabric/result.json"
