# shellcheck shell=bash
# Checks every promise on random fabrics, jobs and faults. Give a count: ./dev soak 100000
build_in build weft
build/weft soak --seeds "${1:-$((2000 * CORES))}"
build/weft soak --disputes --seeds "$((${1:-$((2000 * CORES))} / 20))"
