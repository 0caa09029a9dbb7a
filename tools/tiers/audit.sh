# shellcheck shell=bash
# Checks real clients' histories under faults against the promises: ./dev audit [SEED [SECONDS]]
build_in build all
use_python tests tests/requirements.txt

audit() { PYTHONPATH=tests/system OPENBLAS_NUM_THREADS=1 python tests/audit/audit.py "$@"; }

# Even seeds have several lanes. With cores to spare, one of them runs beside the first.
if (($# > 0)) || ! is_large_machine; then
  audit "$@"
else
  audit 2 >build/audit.log &
  status=0
  audit 1 || status=$?
  wait $! || status=$?
  cat build/audit.log
  ((status == 0))
fi

# The audit's fabrics are the testbed's. These parts of `./dev promises` run what ships.
if (($# == 0)); then
  if unshare --net true 2>/dev/null; then
    need test
    check_promises 1 --seconds 30 --only storm_shipped,outage_shipped,last_plane_shipped,storm_planes_dpdk,survivors_shipped
  else
    say "Not auditing the programs that ship: network namespaces need root"
  fi
fi
