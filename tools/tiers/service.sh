# shellcheck shell=bash
# Installs the Debian package on fresh systems, under systemd and Slurm. Arguments go to pytest.
need service
unless_made 'build/weft_*.deb' make_package
use_weft_with_torch

# Makes a fresh Debian in the cache, with the named groups of packages.txt, and prints its path.
# What our package depends on is only downloaded, so that installing it shows that list to be whole.
make_system() {
  local packages depends root
  packages=$(for group in "$@"; do sed -n "s/^$group //p" tools/packages.txt; done | xargs)
  depends=$(dpkg-deb --field build/weft_*.deb Depends)
  root=$CACHE/system-$(sha256sum <<<"$packages $depends" | cut -c1-16)
  (
    flock 9
    [[ ! -e $root.is-whole ]] || exit 0
    say "Making a fresh Debian in $root"
    as_root rm -rf --one-file-system "$root"
    as_root mmdebstrap --quiet --variant=apt --include="$packages" --skip=cleanup/apt \
      --customize-hook="APT_CONFIG=\$MMDEBSTRAP_APT_CONFIG apt-get satisfy --yes --quiet=2 \
        --download-only '$depends'" bookworm "$root" >&2 || exit
    touch "$root.is-whole"
  ) 9>"$root.lock" || fail "cannot make a Debian system to test on"
  echo "$root"
}

bare=$(make_system bare)
slurm=$(make_system bare slurm)
end_of_preparation "$@"
as_root env WEFT_BARE_SYSTEM="$bare" WEFT_SLURM_SYSTEM="$slurm" \
  "$VIRTUAL_ENV/bin/pytest" tests/service -p no:cacheprovider -p no:xdist "$@"
