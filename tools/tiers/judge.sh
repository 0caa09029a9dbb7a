# shellcheck shell=bash
# Holds simulated scenarios to their limits: all but those at full size, or the files given.
build_in build weft
need python
(($# == 0)) || exec python3 tools/judge.py build/weft "$@" --aims

# Prints the judge's arguments for each scenario. The large ones come first.
cases() {
  local file
  if ! is_large_machine; then
    printf '%s --aims\n' scenarios/wider/sim-{odd-shape,one-pair,two-paths,big-incast,slow-links,flapping}.toml
    return
  fi
  echo scenarios/sim-survivors.toml
  for file in scenarios/sim-*.toml scenarios/wider/*.toml; do
    case $file in
      *-full-size.toml) ;;
      scenarios/sim-survivors.toml) ;; # It is the longest, and has been named first.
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

# A simulation's threads wait for each other, so few each waste least. The judge has no such option.
cat >build/weft-on-few-threads <<'END'
#!/bin/sh
case "$*" in *sim-planes-faults* | *sim-survivors.*) threads=16 ;; *) threads=4 ;; esac # Those are half of all the work.
exec "$(dirname "$0")/weft" "$@" --threads $threads
END
chmod +x build/weft-on-few-threads
cases | xargs --max-lines=1 --max-procs=$(((CORES + 3) / 4)) python3 tools/judge.py build/weft-on-few-threads
echo "All $(cases | wc --lines) scenarios kept their limits."
