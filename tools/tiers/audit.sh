# shellcheck shell=bash
# Checks real clients' histories under faults against the promises: ./dev audit [SEED [SECONDS]]
build_in build all
use_python tests tests/requirements.txt

audit() { PYTHONPATH=tests/system OPENBLAS_NUM_THREADS=1 python tests/audit/audit.py "$@"; }

# The audit's fabrics are the testbed's. These parts of `./dev promises` run what ships.
audit_what_ships() {
  if unshare --net true 2>/dev/null; then
    check_promises 1 --seconds 30 "$@" --only storm_shipped,outage_shipped,last_plane_shipped,storm_planes_dpdk,survivors_shipped
  else
    say "Not auditing the programs that ship: network namespaces need root"
  fi
}

(($# > 0)) || need test
if (($# > 0)); then
  audit "$@"
elif ! is_large_machine; then
  audit
  audit_what_ships
else
  # Even seeds have several lanes. All mostly wait, so they run side by side.
  audit 2 &>build/audit-2.log &
  second=$!
  audit_what_ships --jobs 2 &>build/audit-shipped.log &
  status=0
  audit 1 || status=$?
  wait "$second" || status=$?
  wait $! || status=$?
  cat build/audit-2.log build/audit-shipped.log
  ((status == 0))
fi
