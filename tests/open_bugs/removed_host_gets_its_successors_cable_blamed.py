"""A host that left the plan while it was dead, and then boots, speaks as the host that now has its number, and gets its cable blamed.

"old" dies and is taken out of the plan. "new" is added on another port, and gets the freed number. "old" is repaired, still plugged
in, and its unit starts the daemon. That uses its saved paths, and sends under the number. The answers go to "new", so it finds its own
cable dead, and the others believe it: `weft status` says that the sound cable of "new" loses every packet, "seen by new". The mark
goes after a moment. `stale` rises, for which the guide says to check NTP. Nothing names "old".

Promise: P56, P69, P72 (a node with another file is named).
Cause: ControlClient::may_use_config and adopt_if_complete (src/core/control/control_client.cc) go by the number alone, and nobody
tells a host that it has left. Freshness::admit takes the later start for the same host's next run.
The control leaves "old" off. It needs root, and halllib.py.
"""
import time
from halllib import Hall, enter_private_network
from operatorlib import dot, verdict

ADDRESSES = {"a": "10.9.0.1", "b": "10.9.0.2", "old": "10.9.0.3", "new": "10.9.0.4"}


def leaf_of(host):
    return "leaf-a" if host == "a" else "leaf-b"


def plan(*hosts):
    return dot([(leaf_of(host), host) for host in hosts] + [(leaf, spine) for leaf in ("leaf-a", "leaf-b") for spine in ("spine-x", "spine-y")],
               [f'"{host}" [mgmt_ip="{ADDRESSES[host]}"]' for host in hosts])


def build(hall, *hosts):
    for host in hosts:
        hall.build_machine(host, ADDRESSES[host], [leaf_of(host)])
    hall.configure_switches()
    for host in hosts:
        hall.boot(host)


def trial(checkout, returns):
    with Hall(checkout, plan("a", "b", "old")) as hall:
        build(hall, "a", "b", "old")
        hall.wait_in_sync(3)
        hall.stop("old", gently=False)
        time.sleep(2)
        hall.update(plan("a", "b"))
        hall.must("cabling", "apply", "--ignore-silent")
        hall.update(plan("a", "b", "new"))
        build(hall, "new")
        hall.must("cabling", "apply")
        hall.wait_in_sync(3)
        time.sleep(3)
        since = time.time()
        if returns:
            hall.boot("old")
        blamed = set()
        while time.time() < since + 8:
            blamed |= {each["text"] for each in hall.status()["problems"] if each["kind"] == "failed_link"}
            time.sleep(0.05)
        print("  blamed:", sorted(blamed), "\n  discarded:", hall.status()["discards"])
        return blamed


enter_private_network()
verdict(trial)
