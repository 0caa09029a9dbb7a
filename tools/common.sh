# shellcheck shell=bash
# What ./dev and its tiers share. The working directory is the root of the checkout.

CACHE=${XDG_CACHE_HOME:-$HOME/.cache}/weft
CORES=${WEFT_CORES:-$(env --unset=OMP_NUM_THREADS --unset=OMP_THREAD_LIMIT nproc)}

# CORES decides how much runs at once. How much a tier does goes by the whole machine, so that
# confining it to a few cores makes it slower, but no weaker.
MACHINE_CORES=${WEFT_MACHINE_CORES:-$(grep --count '^cpu[0-9]' /proc/stat)}
is_large_machine() { ((MACHINE_CORES >= 16)); }

tiers() { basename --suffix=.sh tools/tiers/*.sh; }

say() { printf '==> %s\n' "$*" >&2; }

fail() {
  printf 'dev: %s\n' "$*" >&2
  exit 1
}

as_root() {
  if ((EUID == 0)); then
    "$@"
  elif command -v sudo >/dev/null; then
    sudo "$@"
  else
    fail "this needs root, and there is no sudo. Run it as root: $*"
  fi
}

# Runs a command while holding the lock FILE, for what tiers that run side by side share.
locked() {
  mkdir -p "$(dirname "$1")"
  {
    flock 9
    "${@:2}" 9>&-
  } 9>"$1"
}

# A tier calls this with its arguments, once it has downloaded and built what it needs.
end_of_preparation() { [[ ${1-} != --prepare ]] || exit 0; }

# Installs whatever is missing from the named groups of tools/packages.txt.
need() {
  local group packages package missing=()
  while read -r group packages; do
    [[ " $* " == *" $group "* ]] || continue
    for package in $packages; do
      # NAME:ARCHITECTURE is for that architecture alone.
      [[ $package != *:* || ${package#*:} == "$(dpkg --print-architecture 2>/dev/null)" ]] || continue
      [[ $(dpkg-query -Wf '${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] ||
        missing+=("$package")
    done
  done <tools/packages.txt
  ((${#missing[@]} > 0)) || return 0
  if command -v apt-get >/dev/null; then
    say "Installing ${missing[*]}"
    locked "$CACHE/apt.lock" as_root tools/install-packages "${missing[@]}"
  else
    say "This is not Debian. Assuming that you have the equivalents of: ${missing[*]}"
  fi
}

# Activates a Python environment NAME that holds the given requirement files. It lives outside the
# checkout, so that fresh clones do not download it all again. The versions are pinned through pip's
# environment, because only that reaches the tools which pip installs to build a package.
use_python() {
  local environment=$CACHE/$1 requirements=("${@:2}") python=/usr/bin/python3 file wanted
  need python
  [[ -x $python ]] || python=python3
  export PIP_CONSTRAINT=tools/python-versions.txt
  wanted=$(cat "$PIP_CONSTRAINT" "${requirements[@]}" | sha256sum | cut -c1-16)
  mkdir -p "$environment"
  (
    flock 9
    [[ ! -e $environment/holds-$wanted ]] || exit 0
    say "Preparing Python in $environment"
    "$python" -m venv "$environment"
    for file in "${requirements[@]}"; do
      "$environment/bin/pip" install --quiet --disable-pip-version-check --requirement "$file"
    done
    touch "$environment/holds-$wanted"
  ) 9>"$environment/lock"
  export VIRTUAL_ENV=$environment PATH=$environment/bin:$PATH
}

free_kibibytes() {
  local kibibytes limit
  kibibytes=$(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo)
  limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
  if [[ $limit =~ ^[0-9]+$ ]] && ((limit / 1024 < kibibytes)); then kibibytes=$((limit / 1024)); fi
  echo "$kibibytes"
}

# A compiler can take 1.5 GiB, so a machine may have more cores than it can use.
build_jobs() {
  local jobs=$(($(free_kibibytes) / 1500000))
  echo $((jobs < 1 ? 1 : jobs > CORES ? CORES : jobs))
}

configure() {
  local stamp=$1/arguments
  # Ninja configures again by itself when a file has changed.
  [[ -e $1/build.ninja && -e $stamp && $(<"$stamp") == "$PWD ${*:2}" ]] && return
  cmake -S . -B "$1" -G Ninja --log-level=WARNING "${@:2}" >/dev/null && echo "$PWD ${*:2}" >"$stamp"
}

# Builds TARGET in FOLDER. The other arguments go to CMake.
build_in() {
  local folder=$1 target=$2
  need build
  locked "$folder/lock" configure "$folder" "${@:3}"
  locked "$folder/lock" cmake --build "$folder" --parallel "$(build_jobs)" --target "$target" >&2
}

# Builds the simulators, and sets WEFT_SIMULATOR to what runs them through the cache of results.
use_cached_simulations() {
  need python
  build_in build weft
  WEFT_CACHE_LOG=build/cache-use/$(basename "${BASH_SOURCE[1]}" .sh)
  mkdir -p build/cache-use
  : >"$WEFT_CACHE_LOG"
  export WEFT_SIMULATOR=$PWD/tools/cached_weft.py WEFT_CACHE_LOG=$PWD/$WEFT_CACHE_LOG
  trap end_cached_simulations EXIT
}

end_cached_simulations() {
  python3 tools/result_cache.py
  say "Simulations: $(cut --delimiter=' ' --fields=1 "$WEFT_CACHE_LOG" | sort | uniq --count | xargs)"
  ! grep '^DIFFERED' "$WEFT_CACHE_LOG" || fail "one program and one input gave two results."
}

# Calls the function MAKE, unless the files that match PATTERN were made from the present sources.
unless_made() {
  local pattern=$1 make=$2 stamp=build/$2.sources present
  present=$(sources '*/*' '*.md' '*.txt' '*.toml' ':!tests' | xargs --delimiter='\n' sha256sum | sha256sum) ||
    present=$(date +%s%N) # No git.
  if compgen -G "$pattern" >/dev/null && [[ -e $stamp && $(<"$stamp") == "$present" ]]; then return; fi
  rm -f "$stamp"
  "$make"
  echo "$present" >"$stamp"
}

make_package() {
  need package
  build_in build programs
  rm -f build/weft*.deb build/make_package.sources
  locked build/lock env --chdir=build cpack >&2
}

# Installs the Python package in build/python, for the environment that has PyTorch. Not into the
# environment itself, which other checkouts share. It is built beside build/, so that ccache sees
# the same paths and compiler, and compiles nothing twice.
install_wheel() {
  rm -rf build/python
  CXX=${CXX:-c++} CMAKE_BUILD_PARALLEL_LEVEL=$(build_jobs) pip install --quiet --disable-pip-version-check \
    --root-user-action=ignore --no-deps --target build/python \
    --config-settings=build-dir=build-wheel .
  PYTHONPATH=build/python python -m weft.torch_backend >/dev/null
}

use_torch() { use_python torch tests/requirements.txt tests/python/requirements.txt; }

use_weft_with_torch() {
  use_torch
  # The usual folder may hold a backend of the same sources that was linked to another libweft.
  export TORCH_EXTENSIONS_DIR=$CACHE/torch-extensions
  build_in build programs
  locked build/python.lock unless_made build/python/weft install_wheel
  export PYTHONPATH=$PWD/build/python
}

# They fill every core, so they give way to any test on real processes that runs beside them.
# The timeout only ends a hang: under a sanitizer, a sound one can wait a quarter of an hour for its turns.
# `unit_runner` may name a command that starts ctest.
unit_runner=()
unit_tests() {
  nice -n 15 "${unit_runner[@]}" ctest --test-dir "$1" --parallel "$CORES" --timeout 2400 --output-on-failure \
    --no-tests=error --progress "${@:2}"
}

# Runs pytest on the program in FOLDER. A test starts a dozen processes, so each gets a few cores.
system_tests() {
  need test bundle
  use_python tests tests/requirements.txt
  # Tests load libweft.so into Python, where a sanitizer's runtime must then come first.
  local runtimes
  runtimes=$(ldd "$1/libweft.so" | awk '/[at]san[-.]/ { found = 1 } found && /[at]san[-.]|libstdc/ { print $3 }')
  LD_PRELOAD=${runtimes//$'\n'/:} LSAN_OPTIONS=detect_leaks=0 \
    pytest --weft="$1/weft" --numprocesses $((CORES < 8 ? 0 : CORES / 4)) "${@:2}"
}

check_promises() {
  PATH=$PATH:/usr/sbin:/sbin OPENBLAS_NUM_THREADS=1 python tests/promises/check.py "$@"
}

# The project's files that match the given patterns, whether committed yet or not.
sources() {
  git ls-files --cached --others --exclude-standard -- "$@" | while read -r file; do
    if [[ -e $file ]]; then echo "$file"; fi
  done
}
