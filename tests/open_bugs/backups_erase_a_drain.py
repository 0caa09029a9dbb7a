"""The controller and host a are restored from a backup that is older than b's joining, while b is paused. One drain was confirmed
before that, and one after. If a cabling is applied or the controller restarts before b wakes, one is lost. The control does neither."""
import shutil, signal, sys, time
from sitelib import Site
def drains_after(step):
    with Site(sys.argv[1], a=0) as site:
        def restart_controller(hosts): site.stop("controller"); site.start("controller"); site.wait_in_sync(hosts)
        def apply(**hosts): site.must("cabling", "update", site.plan(hosts)); site.must("cabling", "apply")
        apply(a=0, b=3); time.sleep(1)
        for name in "controller", "a": shutil.copytree(site.state(name), f"{site.root}/backup-{name}")
        site.start("b"); site.wait_in_sync(2)
        for _ in range(3 if step == "restart" else 0): restart_controller(2)
        site.must("drain", "spine-x", "--force")
        site.running["b"].send_signal(signal.SIGSTOP)
        for name in "controller", "a":
            site.stop(name); shutil.rmtree(site.state(name)); shutil.copytree(f"{site.root}/backup-{name}", site.state(name))
        site.start("a"); site.start("controller"); site.wait_in_sync(1)
        site.must("drain", "spine-y", "--force")
        if step == "apply": apply(a=0, b=3, c=4)
        if step == "restart": restart_controller(1)
        site.running["b"].send_signal(signal.SIGCONT); site.wait_in_sync(2); time.sleep(1)
        drains = site.status()["drains"]; print(step, drains); return drains
if len(drains_after("control")) != 2: sys.exit(2)
sys.exit(int(any([len(drains_after(step)) != 2 for step in ("apply", "restart")])))
