# shellcheck shell=bash
# Runs the tests under ASan and UBSan, then under TSan. Name one: ./dev sanitize thread
reports=$(mktemp -d)
trap 'rm -rf "$reports"' EXIT

# A daemon's standard error is read by nobody, so every process reports to a file.
export ASAN_OPTIONS=log_path=$reports/asan:detect_stack_use_after_return=1
export UBSAN_OPTIONS=log_path=$reports/ubsan:print_stacktrace=1
export TSAN_OPTIONS=log_path=$reports/tsan

# Only the drivers and the client library have threads.
declare -A sanitizers=([address]="address,undefined" [thread]=thread)
declare -A unit_filter=([address]=. [thread]='^(io|testbed|client)\.|[Tt]hread')

# Under Clang's ASan the tests take half as long as under GCC's, to build and to run.
declare -A compilers=([address]="-DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++" [thread]="")
need fuzz

kinds=("$@")
[[ ${1:---prepare} != --prepare ]] || kinds=(address thread)
for kind in "${kinds[@]}"; do
  [[ -v sanitizers[$kind] ]] || fail "name 'address' or 'thread', not '$kind'."
  # shellcheck disable=SC2086
  build_in "build-$kind" all "-DWEFT_SANITIZE=${sanitizers[$kind]}" ${compilers[$kind]}
done
end_of_preparation "$@"

units_under() {
  # shellcheck disable=SC2034
  [[ $1 != address ]] || local unit_runner=(python3 tools/cached_units.py build-address)
  unit_tests "build-$1" --tests-regex "${unit_filter[$1]}"
}

status=0
if is_large_machine && [[ ${kinds[*]} == 'address thread' ]]; then # TSan's unit tests use few cores.
  units_under thread &>build-thread/units.log &
  units_under address || status=1
  wait $! || status=1
  cat build-thread/units.log
else
  for kind in "${kinds[@]}"; do units_under "$kind" || status=1; done
fi
for kind in "${kinds[@]}"; do system_tests "build-$kind" -m sanitized || status=1; done
if compgen -G "$reports/*" >/dev/null; then
  head --lines=60 "$reports"/*
  fail "the sanitizers reported the above."
fi
exit "$status"
