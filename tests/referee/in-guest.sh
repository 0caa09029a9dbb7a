#!/usr/bin/env bash
# in-guest.sh GUEST COMMAND...: runs a command as root under the kernel that is unpacked in GUEST,
# and exits as it does. The virtual machine has no network. It sees this machine's files, read-only,
# and can write only in /run, which is in its memory. QEMU emulates it, so it needs no privilege.
set -euo pipefail
guest=$(realpath "$1")
shift
version=$(ls "$guest/lib/modules")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p "$work"/initrd/{bin,modules,root}

cp "$(find "$guest"/{bin,usr/bin} -name busybox -print -quit 2>/dev/null)" "$work/initrd/bin"
number=10
/sbin/modprobe --dirname "$guest" --set-version "$version" --all --show-depends \
  virtio_pci 9pnet_virtio 9p | awk '$1 == "insmod" && !seen[$2]++ { print $2 }' |
  while read -r module; do
    number=$((number + 1))
    xzcat --force "$module" >"$work/initrd/modules/$number.ko"
  done

cat >"$work/initrd/modprobe" <<END
#!/bin/sh
exec /sbin/modprobe --dirname ${guest@Q} "\$@"
END
cat >"$work/initrd/command" <<END
export PATH=/usr/sbin:/usr/bin:/sbin:/bin TMPDIR=/run/tmp PYTHONDONTWRITEBYTECODE=1
export OPENBLAS_NUM_THREADS=1
mkdir -m 1777 /run/tmp
cd ${PWD@Q} && ${*@Q}
printf %d \$? >/dev/ttyS1
echo o >/proc/sysrq-trigger
while true; do :; done
END
cat >"$work/initrd/init" <<'END'
#!/bin/busybox sh
/bin/busybox --install -s /bin
for module in /modules/*; do insmod "$module"; done
mount -t 9p -o trans=virtio,version=9p2000.L,msize=512000,ro,cache=loose root /root
mount -t proc proc /root/proc
mount -t sysfs sysfs /root/sys
mount -t devtmpfs devices /root/dev
mount -t tmpfs -o mode=755 run /root/run
cp /modprobe /command /root/run
echo /run/modprobe >/root/proc/sys/kernel/modprobe
exec switch_root /root /bin/bash /run/command
END
chmod +x "$work"/initrd/{init,modprobe}
(cd "$work/initrd" && find . | cpio --create --format=newc --quiet) >"$work/initrd.cpio"

# The limit is only for a hang. On a busy machine the guest's timers are late, so the kernel is told
# not to test them. The status has a port of its own, since the kernel breaks into lines on the console.
cores=$(nproc)
timeout --foreground 1200 setpriv --pdeathsig KILL qemu-system-x86_64 -accel tcg -cpu max \
  -smp $((cores < 4 ? cores : 4)) -m 2G -nodefaults -nic none -display none -no-reboot \
  -serial stdio -serial "file:$work/status" \
  -kernel "$guest/boot/vmlinuz-$version" -initrd "$work/initrd.cpio" \
  -append "console=ttyS0 loglevel=2 panic=-1 mitigations=off no_timer_check tsc=reliable" \
  -virtfs local,path=/,mount_tag=root,security_model=none,readonly=on,multidevs=remap \
  </dev/null | cat # QEMU would make a log that others share nonblocking.
[[ -s $work/status ]] || {
  echo "The guest ended before its command did." >&2
  exit 1
}
exit "$(<"$work/status")"
