#!/bin/bash
# Runs bench/many_peers.py under each variant at once, each on three cores drawn at random.
places=($(shuf -e 2 8 14 20 26))
for variant in "$@"; do
  first=${places[$((count++))]}
  WEFT_TRIAL=$variant taskset -c $first-$((first + 2)) bench/many_peers.py --shapes rack --steps 5 |
    sed "s/^/$variant /; s/;[^;]*not data.*;/;/" &
done
wait
