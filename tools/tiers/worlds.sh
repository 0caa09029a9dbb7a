# shellcheck shell=bash
# Holds drawn fabrics, all-reduces and faults to the promises: ./dev worlds [FIRST COUNT]
build_in build weft
need python
# A world takes ten seconds of a core. In a small sample each miss weighs more.
python3 tools/worlds.py build/weft "${1:-0}" "${2:-$((CORES < 16 ? 20 : 256))}" \
  --least "$( ((CORES < 16)) && echo 0.9 || echo 0.99)"
