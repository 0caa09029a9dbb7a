"""The controller, host a and cabling.toml are restored from a backup that is older than b's joining, while b is paused. One cabling
was confirmed before that, which adds c, and one after, which adds d. Only one of them is in force once b wakes."""
import shutil, signal, sys, time
from sitelib import Site
with Site(sys.argv[1], a=0) as site:
    def apply(**hosts): site.must("cabling", "update", site.plan(hosts)); site.must("cabling", "apply")
    apply(a=0, b=3); time.sleep(1)
    for name in "controller", "a": shutil.copytree(site.state(name), f"{site.root}/backup-{name}")
    shutil.copy(site.dir + "/cabling.toml", site.root + "/backup-cabling")
    site.start("b"); site.wait_in_sync(2)
    apply(a=0, b=3, c=4)
    site.running["b"].send_signal(signal.SIGSTOP)
    for name in "controller", "a":
        site.stop(name); shutil.rmtree(site.state(name)); shutil.copytree(f"{site.root}/backup-{name}", site.state(name))
    shutil.copy(site.root + "/backup-cabling", site.dir + "/cabling.toml")
    site.start("a"); site.start("controller"); site.wait_in_sync(1)
    apply(a=0, b=3, d=5)
    site.running["b"].send_signal(signal.SIGCONT); site.wait_in_sync(2); time.sleep(1)
    status = site.status(); hosts = status["fabric"]["hosts"]
    print(hosts, "hosts;", [problem["text"] for problem in status["problems"]])
sys.exit(int(hosts != 4))
