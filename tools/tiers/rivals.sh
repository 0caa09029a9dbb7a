# shellcheck shell=bash
# Runs the comparison with Gloo and Open MPI at a tiny size. Needs root.
./dev peers --leaves 2 --spines 2 --hosts-per-leaf 1 --sizes 64KiB --steps 2 --repeat 1 \
  --with weft-auto gloo-ring mpi-ring
