#!/usr/bin/env bash
# Runs a PyTorch script on the machines of a Slurm job, each of which runs the weft service. The
# arguments go to torchrun:
#   sbatch --nodes 96 --exclusive deploy/slurm-torch.sh --nproc-per-node 8 train.py
set -euo pipefail
first=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | sed -n 1p)
port=$((20000 + SLURM_JOB_ID % 10000))  # Jobs that share a machine each need their own.

# shellcheck disable=SC2016  # Each task expands its own number.
exec srun --ntasks "$SLURM_JOB_NUM_NODES" --ntasks-per-node 1 --cpu-bind none --kill-on-bad-exit \
  sh -c 'exec python3 -m torch.distributed.run --node-rank "$SLURM_NODEID" "$@"' torchrun \
  --nnodes "$SLURM_JOB_NUM_NODES" --master-addr "$first" --master-port "$port" "$@"
