# shellcheck shell=bash
# Runs libFuzzer on every parser and on live nodes: ./dev fuzz [SECONDS [TARGET...]]
need fuzz
build_in build-fuzz fuzzers -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
  -DWEFT_SANITIZE=address,undefined,fuzzer-no-link
end_of_preparation "$@"
seconds=${1-}

# Unless a time is given, a target tries so many inputs, however busy the machine is. That takes it
# about a minute of a core.
inputs_for() {
  case $1 in
    cluster | words) echo 1000000 ;;
    codec | scenario) echo 500000 ;;
    announcement | membership) echo 20000 ;;
    frames) echo 200000 ;;
    channel) echo 4000 ;;
    insider | outsider | paths) echo 250 ;;
    *) echo 400 ;;
  esac
}

# The corpus grows from run to run in the cache. tests/fuzz/seeds/ keeps inputs that once failed.
fuzz_one() {
  local name=$1 log=build-fuzz/$1.log folders=("$CACHE/corpus/$1") limit=-max_total_time=$seconds
  mkdir -p "${folders[0]}"
  [[ ! -d tests/fuzz/seeds/$name ]] || folders+=("tests/fuzz/seeds/$name")
  [[ -n $seconds ]] || limit=-runs=$(inputs_for "$name")
  if nice "build-fuzz/tests/fuzz/${name}_fuzzer" "$limit" -timeout=30 \
    -max_len=2048 -len_control=0 -artifact_prefix="build-fuzz/$name-" "${folders[@]}" >"$log" 2>&1; then
    printf '%-12s %s\n' "$name" "$(grep -E '^#[0-9]+\s+DONE' "$log")"
  else
    tail --lines=50 "$log"
    echo "$name FAILED: the whole log is in $log"
    return 1
  fi
}
export -f fuzz_one inputs_for
export CACHE seconds

if (($# > 1)); then
  printf '%s\n' "${@:2}"
else
  basename --suffix=_fuzzer.cc tests/fuzz/*_fuzzer.cc
fi | xargs --max-procs="$CORES" -I NAME bash -c 'fuzz_one NAME'
