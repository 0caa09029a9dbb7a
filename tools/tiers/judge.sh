# shellcheck shell=bash
# Holds simulated scenarios to their limits: as many as fit the machine, or the files given.
build_in build weft
need python
if (($# > 0)); then
  python3 tools/judge.py build/weft "$@" --aims
elif ((CORES < 16)); then
  python3 tools/judge.py --aims build/weft \
    scenarios/wider/sim-{odd-shape,one-pair,two-paths,big-incast,slow-links,flapping}.toml
else
  # These have met their aims too, and are held to them.
  at_aims=(scenarios/wider/*.toml scenarios/sim-{buckets,controller-lost,few-paths,herd,hot-receivers}.toml)
  # The two at full size take too long.
  left_out=(scenarios/sim-{,rough-}full-size.toml)
  mapfile -t -O "${#left_out[@]}" left_out < <(grep '^sim-' scenarios/waiting.txt)
  mapfile -t at_limits < <(printf '%s\n' scenarios/sim-*.toml |
    grep --invert-match --fixed-strings --file=<(printf '%s\n' "${at_aims[@]}" "${left_out[@]}"))
  status=0
  python3 tools/judge.py build/weft "${at_aims[@]}" --aims || status=1
  python3 tools/judge.py build/weft "${at_limits[@]}" || status=1
  exit "$status"
fi
