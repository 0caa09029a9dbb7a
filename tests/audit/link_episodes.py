"""Episodes that try the hosts' own detection of failures: nobody else finds or reports any."""
import contextlib
import re
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import c_api
from cluster import DATA
from rank import outcome_of
from workload import LONG_TIMEOUT, digest, file_contents

# Each fails one direction. At these rates the subtle ones take many seconds to prove, which is too
# long to keep hosts dead while patient work waits for them.
PLAIN_FAULTS = [("blackhole", {}), ("blackhole", {"over": "1500B"}), ("loss", {"share": 0.02}),
                ("corrupt", {"share": 0.02}), ("degrade", {"share": 0.05})]
SUBTLE_FAULTS = [("loss", {"share": 0.02, "by_size": True}), ("corrupt", {"share": 0.02, "by_size": True}),
                 ("loss", {"share": 0.05, "burst": "5ms"})]
ALL_FAULTS = PLAIN_FAULTS + SUBTLE_FAULTS


def spine_of(link):
    return re.search(r"spine\d+", link)[0]


def link_of_a_sound_spine(cluster):
    links = [cluster.any_link() for _ in range(20)]

    def first():
        unsound = {spine_of(link) for link in cluster.failed_links() if "spine" in link}
        return next((link for link in links if spine_of(link) not in unsound), None)
    return cluster.expect(first, "some spine has all its links back")


@contextlib.contextmanager
def messages(cluster, pairs):
    """Keeps messages going both ways within each pair of hosts, and records how each ended."""
    stopping = []

    def talk(ranks, sender):
        while not stopping:
            contents = np.frombuffer(file_contents(f"{sender} {time.time()}", 1 << 20), np.uint8)
            output = ranks[1].client.share(np.zeros_like(contents))
            outcome = outcome_of(lambda: c_api.wait_all([ranks[0].send(contents, 1),
                                                         ranks[1].receive(output, 0)]))
            cluster.record("message", sender=sender, whole=digest(output) == digest(contents), **outcome)
            if outcome["status"] != c_api.OK:
                return
    with ThreadPoolExecutor(2 * len(pairs)) as pool:
        talks = [pool.submit(talk, cluster.library.form(cluster.fabric, hosts, LONG_TIMEOUT), hosts[0])
                 for pair in pairs for hosts in (pair, pair[::-1])]
        try:
            yield
        finally:
            stopping.append(True)
    for each in talks:
        each.result()
    cluster.library.close()


@contextlib.contextmanager
def failing(cluster, link, faults):
    """Fails the link and waits until it is found. Data must avoid it until the block has ended."""
    before = cluster.failed_links()
    kind, options = cluster.rng.choice(faults)
    with cluster.capture(cluster.hosts) as headers:
        cluster.inject(kind, link, **options)
        cluster.expect(lambda: link in cluster.failed_links(), f"{link} is found")
        known = time.time()
        yield
        time.sleep(max(0, known + 2 - time.time()))

    def last_crossing(pattern):
        return max((each["time"] for each in headers if each["kind"] == DATA and each["length"] and any(
            re.fullmatch(pattern, crossed) for crossed in (
                f"{cluster.leaf_of(each['from'])}>spine{each['spine']}",
                f"spine{each['spine']}>{cluster.leaf_of(each['to'])}"))), default=0)
    cluster.record("silent link", link=link, known=known, last_crossing=last_crossing(link),
                   last_beside=last_crossing(link.replace(spine_of(link), r"spine\d+")),
                   blamed=[each for each in cluster.failed_links() if each not in before])


def lone_witness(cluster):
    """With no controller, two leaves have one host left each to probe, to tell and to relay. The
    others come back after the verdict, and must learn of it before they send."""
    rng, link = cluster.rng, link_of_a_sound_spine(cluster)
    near = re.search(r"leaf\d+", link)[0]
    far = rng.choice(sorted({cluster.leaf_of(host) for host in cluster.hosts} - {near}))
    neighbours, strangers = (cluster.hosts_on(leaf) for leaf in (near, far))
    # By docs/protocol.md the spine's number chooses the prober, which must not be the one left.
    prober = neighbours[int(spine_of(link).removeprefix("spine")) % len(neighbours)]
    left = [rng.choice([host for host in neighbours if host != prober]), rng.choice(strangers)]
    absent = {f"host{host}": rng.choice(["kill", "pause"])
              for host in neighbours + strangers if host not in left}
    cluster.inject("kill", "controller")
    for host, kind in absent.items():
        cluster.inject(kind, host)
    with messages(cluster, [left]), failing(cluster, link, PLAIN_FAULTS):
        # What a frozen host had queued may still leave, so the dead alone come back in the capture.
        time.sleep(1)
        for host, kind in absent.items():
            if kind == "kill":
                cluster.fabric.run("fault", "heal", host)
        time.sleep(1.5)


def split_path(cluster):
    """With no controller, a leaf's only way out and its only way back are by different spines."""
    rng, leaf = cluster.rng, f"leaf{cluster.rng.randrange(cluster.leaves)}"
    out, back = rng.sample(range(cluster.spines), 2)
    links = ([f"{leaf}>spine{spine}" for spine in range(cluster.spines) if spine != out]
             + [f"spine{spine}>{leaf}" for spine in range(cluster.spines) if spine != back])
    cluster.inject("kill", "controller")
    # The two that survive fail first and for a moment, so that their labels are wrong.
    for link in f"{leaf}>spine{out}", f"spine{back}>{leaf}":
        cluster.inject("blackhole", link, lasting="1500ms")
    for link in links:
        kind, options = rng.choice([("blackhole", {}), ("blackhole", {"over": "1500B"}),
                                    ("loss", {"share": 0.99, "by_size": True}), ("down", {})])
        cluster.inject(kind, link, **options)
    time.sleep(1.5)


def congestion(cluster):
    """Background traffic, duplicates, an incast and hosts that freeze in turn. No link is at fault."""
    rng = cluster.rng
    sink, *sources = rng.sample(cluster.busy_hosts, 5)
    for link in sorted({cluster.any_link() for _ in range(4)}) + [f"{cluster.leaf_of(sink)}>host{sink}"]:
        cluster.inject("background", link, share=rng.choice([0.5, 0.9]))
    for source in sources:
        cluster.inject("duplicate", f"host{source}>{cluster.leaf_of(source)}", share=0.1)
    with messages(cluster, [[source, sink] for source in sources]):
        for host in rng.sample(cluster.hosts, 5):
            cluster.inject("pause", f"host{host}", lasting="600ms")
            time.sleep(0.9)
