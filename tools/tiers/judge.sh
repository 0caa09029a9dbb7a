# shellcheck shell=bash
# Holds simulated scenarios to their limits: all but those at full size, or the files given.
if (($# > 0)); then # Not from the cache, since those at full size have limits on their own time.
  need python
  build_in build weft
  exec python3 tools/judge.py build/weft "$@" --aims
fi
use_cached_simulations

# A simulation's threads wait for each other, so only the longest get several: one for every few minutes of a core.
# They start in this order, before the others.
threads=(survivors:12 planes-faults:8 ring-few-paths:5 bfloat16:5 slow-cables:4 oversubscribed:3 rough-auto:3 tail:2
  planes-ring:1 spine-dies:1 buckets:1 rough-buckets:1)

# Prints the judge's arguments for each scenario.
cases() {
  local file
  if ! is_large_machine; then
    printf '%s --aims\n' scenarios/wider/sim-{odd-shape,one-pair,two-paths,big-incast,slow-links,flapping}.toml
    return
  fi
  for file in $(printf 'scenarios/sim-%s.toml\n' "${threads[@]%:*}" | cat - <(ls scenarios/sim-*.toml scenarios/wider/*.toml) |
    awk '!seen[$0]++'); do
    case $file in
      *-full-size.toml) ;;
      # Its link in wider/ is held to its aims, with 5% more time for the ring's guard bits.
      scenarios/sim-controller-lost.toml) ;;
      # These have met their aims too, and are held to them.
      */wider/* | */sim-buckets.* | */sim-few-paths.* | */sim-herd.* | */sim-hot-receivers.*)
        echo "$file --aims"
        ;;
      *) echo "$file" ;;
    esac
  done
}

# The judge has no option for threads.
cat >build/weft-on-few-threads <<END
#!/usr/bin/env bash
for each in ${threads[*]}; do [[ \$2 != scenarios/sim-\${each%:*}.toml ]] || threads=\${each#*:}; done
exec "\$WEFT_SIMULATOR" "\$@" --threads "\${threads:-1}"
END
chmod +x build/weft-on-few-threads
cases | xargs --max-lines=1 --max-procs="$CORES" python3 tools/judge.py build/weft-on-few-threads
echo "All $(cases | wc --lines) scenarios kept their limits."
