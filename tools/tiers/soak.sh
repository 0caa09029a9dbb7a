# shellcheck shell=bash
# Checks every promise on random fabrics, jobs and faults. Give a count: ./dev soak 100000
build_in build weft
seeds=${1:-$(is_large_machine && echo 64000 || echo $((2000 * MACHINE_CORES)))}
build/weft soak --seeds "$seeds"
build/weft soak --lanes 3 --seeds "$((seeds / 8))"
build/weft soak --disputes --seeds "$((seeds / 20))"
build/weft soak --repeats --seeds "$((seeds / 20))"
build/weft soak --small --seeds "$((seeds / 20))"
build/weft soak --mixed --seeds "$((seeds / 20))"
build/weft soak --slow-disks --seeds "$((seeds / 20))"
build/weft soak --overlaps --seeds "$((seeds / 40))"
build/weft soak --inexact --seeds "$((seeds / 40))"
build/weft soak --staged --seeds "$((seeds / 40))"
build/weft soak --uneven --seeds "$((seeds / 40))"
build/weft soak --bursts --seeds "$((seeds / 80))"
build/weft soak --planes --seeds "$((seeds / 40))"
build/weft soak --clients --seeds "$((seeds / 100))"
build/weft soak --clients --combined --seeds "$((seeds / 100))"
build/weft soak --elastic --seeds "$((seeds / 100))"
build/weft soak --survivor --seeds "$((seeds / 200))"
