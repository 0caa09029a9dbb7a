# shellcheck shell=bash
# Holds drawn fabrics, all-reduces and faults to the promises: ./dev worlds [FIRST COUNT]
use_cached_simulations
# A world takes ten seconds of a core. In a small sample each miss weighs more.
if is_large_machine; then count=256 least=0.99; else count=20 least=0.9; fi
python3 tools/worlds.py "$WEFT_SIMULATOR" "${1:-0}" "${2:-$count}" --least "$least"
python3 tools/worlds.py "$WEFT_SIMULATOR" "${1:-0}" "$(((${2:-$count} + 15) / 16))" --planes --least "$least"
# A seed takes half a second.
if is_large_machine; then count=400; else count=80; fi
python3 tools/planted_causes.py "$WEFT_SIMULATOR" "${1:-0}" "$count"
