"""The controller, host a and cabling.toml are restored from a backup whose plan has no other host, while b is paused. A cabling that
adds b was confirmed after that backup. One that adds c is now confirmed too, and b stays out when it wakes."""
import shutil, signal, sys, time
from sitelib import Site
with Site(sys.argv[1], a=0) as site:
    def apply(**hosts: int) -> int: site.must("cabling", "update", site.plan(hosts)); return site.cli("cabling", "apply").returncode
    time.sleep(1)
    for name in "controller", "a": shutil.copytree(site.state(name), f"{site.root}/backup-{name}")
    shutil.copy(site.dir + "/cabling.toml", site.root + "/backup-cabling")
    if apply(a=0, b=3): sys.exit(2)
    site.start("b"); site.wait_in_sync(2)
    site.running["b"].send_signal(signal.SIGSTOP)
    for name in "controller", "a":
        site.stop(name); shutil.rmtree(site.state(name)); shutil.copytree(f"{site.root}/backup-{name}", site.state(name))
    shutil.copy(site.root + "/backup-cabling", site.dir + "/cabling.toml")
    site.start("a"); site.start("controller"); site.wait_in_sync(1)
    is_displaced = apply(a=0, c=4) == 0
sys.exit(int(is_displaced))
