#!/usr/bin/env bash
# Runs a scenario on machines that share nothing and have nothing installed. After ./dev bundle:
#   deploy/ssh-loop.sh scenarios/run-healthy.toml node1 node2 node3 node4
set -euo pipefail
weft=${WEFT:-build/weft}
bundle=${BUNDLE:-build/weft.tar.gz}
fabric=$PWD/fabric-$$
scenario=$1
shift
machines=("$@")

"$weft" init --fabric "$fabric" --scenario "$scenario" "${machines[@]}"

stop() {
  for machine in "${machines[@]}"; do
    ssh -n "$machine" 'weft/weft down --fabric weft/fabric' || true
  done
  wait
}
trap stop EXIT

for number in "${!machines[@]}"; do
  machine=${machines[number]}
  ssh "$machine" 'tar --no-same-owner -xzf -' <"$bundle"
  tar -C "$fabric" --ignore-failed-read -cf - cluster.toml key token salt new-fabric |
    ssh "$machine" 'mkdir -p -m 700 weft/fabric && tar -C weft/fabric --no-same-owner -xf -'
  ssh -n "$machine" "weft/weft start --fabric weft/fabric --machine $number" &
done

"$weft" run "$scenario" --fabric "$fabric" --json "$fabric/result.json"
