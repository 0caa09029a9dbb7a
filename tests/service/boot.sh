#!/usr/bin/env bash
# boot.sh SYSTEM FOLDER NAME [SOURCE:TARGET...]: boots the Debian in SYSTEM as a container called
# NAME. It is run as the first process of new namespaces, and becomes systemd. All that the system
# writes is kept in memory, under FOLDER, and each SOURCE appears at its TARGET.
set -euo pipefail
system=$1 folder=$2 name=$3
root=$folder/root
mount -t tmpfs changes "$folder"
mkdir "$folder"/{upper,work,root}
mount -t overlay -o "lowerdir=$system,upperdir=$folder/upper,workdir=$folder/work" root "$root"
for share in "${@:4}"; do
  mount --bind --mkdir "${share%%:*}" "$root${share#*:}"
done

# The kernel's settings and devices belong to the real machine, so they are out of reach.
mount -t proc proc "$root/proc"
mount --bind -o ro "$root/proc/sys" "$root/proc/sys"
mount -t sysfs -o ro sysfs "$root/sys"
mount -t cgroup2 cgroup2 "$root/sys/fs/cgroup"
mount -t tmpfs -o mode=755 devices "$root/dev"
for device in null zero full random urandom tty; do
  touch "$root/dev/$device"
  mount --bind "/dev/$device" "$root/dev/$device"
done
mount -t devpts --mkdir -o newinstance,ptmxmode=666 terminals "$root/dev/pts"
ln -s pts/ptmx "$root/dev/ptmx"

echo "$name" >"$root/etc/hostname"
rm -f "$root/etc/resolv.conf"
cd "$root"
mkdir old
pivot_root . old
hash -r
umount --lazy /old
exec env -i container=weft-test setpriv \
  --bounding-set=-sys_module,-sys_time,-sys_rawio,-mknod,-syslog,-audit_control,-audit_read \
  /lib/systemd/systemd
