"""A drain is confirmed. The controller and two hosts then lose their disks while the other two are off, and use the drained spine.

Promise: P65. No mend is possible: see journal/bugs/backups-erase-a-cabling.md.
The control leaves one of the other two running.
"""
import json, shutil
from operatorlib import Site, until, verdict


def trial(checkout, holders_are_off):
    with Site(checkout) as site:
        site.init()
        site.bring_up([f"host{number}" for number in range(4)])
        site.must("drain", "spine0")
        emptied = ["controller", "host0", "host2"]
        for name in emptied + ["host1"] + ["host3"] * holders_are_off:
            site.stop(name)
        for name in emptied:
            shutil.rmtree(f"{site.dir(name)}/{name}")
            site.start(name)
        paths = until(lambda: json.loads(site.cli("trace", "host0", "host2", "--json").stdout).get("paths"), 30, "paths")
        return not any(path["state"] == "drained" for path in paths)


verdict(trial)
