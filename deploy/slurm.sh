#!/usr/bin/env bash
# Runs a scenario on the machines of a Slurm job, from a directory that they all share:
#   sbatch --nodes 96 --exclusive deploy/slurm.sh scenarios/run-many-machines.toml
set -euo pipefail
weft=${WEFT:-$(command -v weft || echo build/weft)}
fabric=$PWD/fabric-$SLURM_JOB_ID${SLURM_RESTART_COUNT:+.$SLURM_RESTART_COUNT}  # A requeued job keeps its id.

mapfile -t machines < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
# Weft refuses a state root that another user made first, so nobody must be able to foresee its name.
state=$(mktemp --dry-run "/tmp/weft-$SLURM_JOB_ID-XXXXXXXXXX")
# Not on the usual ports, where the machines may run the weft service.
"$weft" init --fabric "$fabric" --scenario "$1" --state-root "$state" \
  "${machines[@]/%/:${WEFT_PORT:-12000}}"

# shellcheck disable=SC2016  # Each task expands its own number.
srun --ntasks "$SLURM_JOB_NUM_NODES" --ntasks-per-node 1 --cpu-bind none \
  sh -c 'exec "$0" start --fabric "$1" --machine "$SLURM_PROCID"' "$weft" "$fabric" &
trap 'kill $!; wait' EXIT

"$weft" run "$1" --fabric "$fabric" --json "$fabric/result.json"
