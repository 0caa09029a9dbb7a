# shellcheck shell=bash
# Runs weftd over Debian's own SRv6, in a virtual machine. Arguments go to pytest.
need referee
build_in build programs
use_python tests tests/requirements.txt

# Prints the packages for the guest, with the kernel that the metapackage now stands for.
guest_packages() {
  local package listed
  listed=$(sed -n 's/^guest //p' tools/packages.txt)
  for package in $listed; do
    [[ $package != linux-image-* ]] ||
      package=$(apt-cache depends "$package" 2>/dev/null | awk '/Depends: linux-image/ { print $2; exit }')
    [[ -n $package ]] || return
    echo "$package"
  done
}

download_guest() {
  local packages
  packages=$(guest_packages) && (cd "$1" && xargs apt-get download --quiet=2 <<<"$packages")
}

# Installing a kernel would change how this machine boots, so it is only unpacked.
guest=$CACHE/guest
(
  flock 9
  [[ ! -e $guest/is-whole ]] || exit 0
  say "Unpacking Debian's kernel in $guest"
  rm -rf "$guest"
  mkdir "$guest"
  download_guest "$guest" || { as_root apt-get update --quiet=2 && download_guest "$guest"; } ||
    fail "cannot download the guest's packages. The referee needs Debian on x86-64."
  for archive in "$guest"/*.deb; do dpkg-deb --extract "$archive" "$guest"; done
  rm "$guest"/*.deb
  [[ -e $guest/lib ]] || ln -s usr/lib "$guest/lib"
  /sbin/depmod --basedir "$guest" "$(ls "$guest/lib/modules")"
  touch "$guest/is-whole"
) 9>"$guest.lock"
end_of_preparation "$@"

in_guest() {
  tests/referee/in-guest.sh "$guest" "$VIRTUAL_ENV/bin/pytest" --color=no \
    -p no:cacheprovider -p no:xdist --exitfirst --verbose "$@"
}

(($# > 0)) || tests/referee/check-status.sh "$guest"

# With cores to spare, each file of tests gets a machine of its own.
if (($# > 0 || CORES < 8)); then
  in_guest tests/referee "$@"
else
  in_guest tests/referee/test_bring_up.py >build/referee.log &
  status=0
  in_guest tests/referee/test_stock_linux.py || status=$?
  wait $! || status=$?
  cat build/referee.log
  ((status == 0))
fi
