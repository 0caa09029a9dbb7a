"""Episodes in which the key, the cabling or a plan changes under running work, a frozen daemon
wakes, or old packets come back."""
import contextlib
import re
import socket
import struct
import time
from pathlib import Path

import numpy as np

import c_api
from client_episodes import array_of
from packets import capture, datagram
from rank import UNTOUCHED, outcome_of
from workload import LONG_TIMEOUT, digest


def restart_some_host(cluster, after):
    cluster.inject("kill", f"host{cluster.rng.choice(cluster.busy_hosts)}", after=after, lasting="700ms")


def new_key(cluster):
    """The key is rotated while one host restarts and another is frozen."""
    before = cluster.ask("key")["keys"]
    restart_some_host(cluster, after=f"{cluster.rng.randint(200, 2500)}ms")
    cluster.inject("pause", f"host{cluster.late_host}", after="500ms", lasting="1500ms")
    status = cluster.fabric.run("key", "rotate", "--timeout", f"{LONG_TIMEOUT}s", status=None).returncode
    cluster.heal()
    cluster.expect(lambda: "unknown" not in cluster.ask("key")["holders"], "all nodes show their keys")
    cluster.record("rotated", status=status, before=before, held=sorted(cluster.ask("key")["holders"]))


def recable(cluster):
    """A spine and a host leave the plan and come back, each time while another host restarts."""
    spine, host = f"spine{cluster.rng.randrange(cluster.spines)}", f"host{cluster.late_host}"
    whole = cluster.fabric.run("cabling", "show").stdout
    path = cluster.sources / "plan.dot"

    def apply(plan):
        path.write_text(plan)
        cluster.fabric.run("cabling", "update", path)
        restart_some_host(cluster, after="1ms")
        status = cluster.fabric.run("cabling", "apply", "--force", "--timeout", f"{LONG_TIMEOUT}s", status=None)
        fabric = cluster.ask("status")["fabric"]
        cluster.record("recabled", status=status.returncode, planned=plan.count('function="host"'),
                       hosts=fabric["hosts"], has_spine=spine in fabric["spine_names"],
                       wants_spine=f'"{spine}"' in plan)
    cluster.inject("kill", host)
    apply(re.sub(rf'.*"({spine}|{host})".*\n', "", whole))
    time.sleep(1)
    apply(whole)


def daemon_wakes(cluster):
    """A daemon freezes amid a message and a sum until its client gives up. The client then uses
    the buffers for something else, and the daemon wakes while the other ranks still wait."""
    rng, library = cluster.rng, cluster.library
    hosts, count = [cluster.late_host, *rng.sample(cluster.busy_hosts, 2)], 1 << 20
    clients = [library.connect(cluster.fabric.socket(host)) for host in hosts]
    group_id = clients[0].draw_id()
    ranks = [client.join(group_id, rank, hosts) for rank, client in enumerate(clients)]
    inputs = [client.share(array_of(f"wakes {rank}", count)) for rank, client in enumerate(clients)]
    sums = [client.share(np.zeros(count, np.int32)) for client in clients]
    message, right_sum = clients[0].share(np.zeros(count, np.int32)), digest(sum(inputs))

    library.call("group_set_timeout", ranks[0].handle, 3.0)
    receive, send = ranks[0].receive(message, 1), ranks[1].send(inputs[1], 0)
    summing = [rank.allreduce(inputs[rank.rank], sums[rank.rank]) for rank in ranks]
    cluster.expect(lambda: message[:100].any(), "the message gets going")
    cluster.inject("pause", f"host{hosts[0]}")
    outcomes = {"receive": outcome_of(receive.wait)["status"], "sums": [outcome_of(summing[0].wait)["status"]]}
    digests, given_back = [digest(sums[0])], [inputs[0], sums[0], message]
    for buffer in given_back:
        buffer.view(np.uint8)[::8192] = UNTOUCHED  # Every other page, since one not written is still shared.
    before = list(map(digest, given_back))
    cluster.heal()
    outcomes["sums"] += [outcome_of(each.wait)["status"] for each in summing[1:]]
    cluster.record("woken", **outcomes, send=outcome_of(send.wait)["status"],
                   is_right=[each == right_sum for each in digests + list(map(digest, sums[1:]))],
                   is_untouched=before == list(map(digest, given_back)))
    library.close()


def slow_cable(cluster):
    """A host's cable slows under sums of floats, and a daemon restarts while their plans change."""
    rng, count = cluster.rng, 1 << 18
    hosts = rng.sample(cluster.busy_hosts, 5)
    ranks = cluster.library.form(cluster.fabric, hosts, LONG_TIMEOUT)
    inputs = [(array_of(f"slow cable {rank}", count) % 1000 / 7).astype(np.float32) for rank in range(5)]

    def add_up(*algorithms):
        outputs = np.zeros((len(algorithms), len(ranks), count), np.float32)
        outcome = outcome_of(lambda: c_api.wait_all(
            rank.allreduce(inputs[rank.rank], each[rank.rank], algorithm=algorithm)
            for algorithm, each in zip(algorithms, outputs) for rank in ranks))
        for algorithm, each in zip(algorithms, outputs):
            cluster.record("summed", hosts=hosts, is_fixed=algorithm == c_api.AUTO_FIXED, **outcome,
                           bits=sorted(set(map(digest, each))), is_close=np.allclose(each, sum(inputs)))
    add_up(c_api.AUTO_FIXED)
    slow = rng.choice(hosts)
    cluster.inject("degrade", f"host{slow}-{cluster.leaf_of(slow)}", share=0.4)
    for _ in range(3):
        cluster.inject("kill", f"host{rng.choice(hosts)}", after=f"{rng.randint(1, 900)}ms", lasting="100ms")
        add_up(c_api.AUTO, c_api.AUTO)
    add_up(c_api.AUTO_FIXED)
    cluster.library.close()


def late_hosts_cable(cluster):
    """The addresses of its two ends. That host has the last machine to itself."""
    machine = re.findall(r'(?m)^address = "(.*)"', (cluster.fabric.directory / "cluster.toml").read_text())[-1]

    def address(text):
        return socket.inet_ntoa(struct.pack("=I", int(text[:8], 16))), int(text[9:], 16)
    ends = [list(map(address, line.split()[1:3])) for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
    return next(([own, far] for own, far in ends if own[0] == machine and far[1]), None)


def replay(cluster):
    """Somebody records a host's packets, takes over its neighbour's cable, and sends them again and
    again: to the daemons that had them, and to daemons that have restarted."""
    leaf = cluster.leaf_of(cluster.late_host)
    own, far = cluster.expect(lambda: late_hosts_cable(cluster), "the late host's cable shows")
    links = [f"host{host}>{leaf}" for host in cluster.hosts_on(leaf)]
    with capture(cluster.fabric, cluster.sources / "recorded.pcapng", *links) as recorded:
        time.sleep(0.5)
    cluster.inject("kill", f"host{cluster.late_host}")

    def refusals():
        discards = cluster.ask("status").get("discards", {})
        return sum(sum(discards.get(reason, {}).values()) for reason in ("replayed", "stale"))

    def send_all():
        for packet in cluster.rng.sample(recorded, min(len(recorded), 400)):
            with contextlib.suppress(OSError):
                cable.sendto(datagram(packet.original), far)
            time.sleep(0.001)

    def takes_over():
        with contextlib.suppress(OSError):
            return cable.bind(own) is None
    with socket.socket(type=socket.SOCK_DGRAM) as cable:
        cluster.expect(takes_over, "the cable is free")
        before = refusals()
        cluster.expect(lambda: send_all() or refusals() > before, "hosts count the packets that they refuse")
        for host in cluster.rng.sample(cluster.busy_hosts, 3):
            cluster.inject("kill", f"host{host}", lasting="20ms")
            send_all()


EPISODES = [new_key, recable, daemon_wakes, slow_cable, replay]
