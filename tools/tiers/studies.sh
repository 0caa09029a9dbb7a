# shellcheck shell=bash
# Runs every study of docs/findings.md at a tiny size, and makes its tables and pictures.
use_cached_simulations
./dev findings --quick --weft "$WEFT_SIMULATOR"
