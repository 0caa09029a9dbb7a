#!/usr/bin/env bash
# check-status.sh GUEST: checks that in-guest.sh exits as its command does, while the kernel is noisy.
set -uo pipefail
guest=$1

exits_with() {
  local console status=0
  console=$("$(dirname "$0")/in-guest.sh" "$guest" bash -c "
    while true; do echo '<0>noise' >/dev/kmsg; done & sleep 1; exit $1") || status=$?
  ((status != $1)) || return 0
  tail <<<"$console"
  echo "The command exited with $1, and in-guest.sh with $status."
  return 1
}

exits_with 0 && exits_with 3
