"""Episodes in which an application or an operator misbehaves, or work is merely slow."""
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np

import c_api
from file_clients import Transfer
from rank import outcome_of
from workload import LONG_TIMEOUT, SHORT_TIMEOUT, digest, file_contents

# Long enough that a daemon's restart is not taken for a missing rank.
GROUP_TIMEOUT = 2 * SHORT_TIMEOUT


def array_of(name, count):
    return np.frombuffer(file_contents(name, 4 * count), np.int32).copy()


def outcomes_of(ranks, start):
    """Starts an operation on all the ranks at once, and waits for it."""
    return c_api.on_each(ranks, lambda rank: outcome_of(lambda: start(rank).wait()))


def start_one(rank, kind, count):
    """Rank 0 is the root, or the sender."""
    array = array_of(f"{rank.rank} {time.time()}", count)
    if kind == "send":
        return rank.receive(array, 0) if rank.rank else rank.send(array, 1)
    return {"allreduce": lambda: rank.allreduce(array, array),
            "broadcast": lambda: rank.broadcast(array, 0), "barrier": rank.barrier}[kind]()


def come_back(library_path, socket, group_id, hosts, kind, count):
    client, joined = c_api.Library(library_path).connect(socket), []

    def action():
        joined.append(client.join(group_id, 0, hosts, GROUP_TIMEOUT))
        start_one(joined[0], kind, count).wait()
    return outcome_of(action) | {"joined": bool(joined)}


def rejoin(cluster):
    """A rank is lost with its daemon, comes back with the old group id, and starts from the top."""
    rng, library = cluster.rng, cluster.library
    for kind in "send", rng.choice(["allreduce", "broadcast", "barrier"]):
        hosts, count = rng.sample(cluster.busy_hosts, 3), rng.choice([3, 30_000])
        clients = [library.connect(cluster.fabric.socket(host)) for host in hosts]
        group_id = clients[0].draw_id()
        ranks = [client.join(group_id, rank, hosts, GROUP_TIMEOUT) for rank, client in enumerate(clients)]
        for _ in range(rng.randint(1, 3)):
            c_api.wait_all([start_one(rank, kind, count) for rank in ranks[:2 if kind == "send" else 3]])
        cluster.inject("kill", f"host{hosts[0]}", application=True)
        clients[0].close()
        cluster.heal()
        # In a new process, because this one's library remembers the id and would refuse it itself.
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
            outcome = process.submit(come_back, cluster.library_path, cluster.fabric.socket(hosts[0]),
                                     group_id, hosts, kind, count).result()
        survivors = outcomes_of(ranks[1:], c_api.Rank.barrier)
        cluster.record("rejoined", kind=kind, hosts=hosts, **outcome,
                       survivors=[each["status"] for each in survivors])
        library.close()


def disagree(cluster):
    """One rank calls something else, while a short fault hides what the others say to it."""
    rng = cluster.rng
    for about in "root", rng.choice(["count", "type", "reduction"]):
        hosts, odd, count = rng.sample(cluster.busy_hosts, 4), rng.randrange(1, 4), rng.choice([8, 30_000])
        ranks = cluster.library.form(cluster.fabric, hosts, GROUP_TIMEOUT)
        arrays = [array_of(f"{about} {rank}", count) for rank in range(4)]
        inputs, roots = list(map(digest, arrays)), [odd if rank == odd else 0 for rank in range(4)]

        def start(rank):
            array, difference = arrays[rank.rank], about if rank.rank == odd else None
            if about == "root":
                return rank.broadcast(array, roots[rank.rank])
            array = {"count": array[:-1], "type": array.view(np.float32)}.get(difference, array)
            return rank.allreduce(array, array, c_api.MAX if difference == "reduction" else c_api.SUM)
        host = rng.choice([hosts[0], hosts[odd]])
        cluster.inject(*rng.choice([("kill", f"host{host}"),
                                    ("blackhole", f"host{host}-{cluster.leaf_of(host)}")]), lasting="400ms")
        outcomes = outcomes_of(ranks, start)
        for rank, outcome in enumerate(outcomes):
            # Only the receiver of a broadcast that failed may hold anything.
            is_defined = about != "root" or outcome["status"] == c_api.OK or roots[rank] == rank
            expected = inputs[roots[rank] if about == "root" else rank]
            outcome.update(buffer=digest(arrays[rank]), expected=is_defined and expected)
        cluster.record("disagreed", about=about, hosts=hosts, odd=odd, ranks=outcomes)
        cluster.library.close()
        cluster.heal()


def slow_work(cluster):
    """With no fault, an all-to-all, a barrier behind it and a file each outlast their timeout."""
    hosts, timeout, part = cluster.rng.sample(cluster.busy_hosts, 3), 2, 4 << 20
    ranks = cluster.library.form(cluster.fabric, hosts, timeout)
    inputs = [rank.client.share(array_of(f"slow {rank.rank}", 3 * part)) for rank in ranks]
    outputs = [rank.client.share(np.zeros(3 * part, np.int32)) for rank in ranks]
    transfer = Transfer(cluster, f"slow-{time.time():.3f}", 24 << 20, *hosts[:2])
    with ThreadPoolExecutor() as pool:
        began = time.time()
        sending = pool.submit(lambda: (transfer.send(timeout), time.time() - began))
        requests = [rank.alltoall(inputs[rank.rank], outputs[rank.rank]) for rank in ranks]
        outcome = outcome_of(lambda: c_api.wait_all(requests + [rank.barrier() for rank in ranks]))
        seconds = time.time() - began
    whole = np.array_equal(np.reshape(outputs, (3, 3, part)), np.reshape(inputs, (3, 3, part)).swapaxes(0, 1))
    cluster.record("slow work", what="all-to-all", timeout=timeout, seconds=seconds, whole=whole, **outcome)
    status, seconds = sending.result()
    cluster.record("slow work", what="file", timeout=timeout, seconds=seconds, status=status,
                   whole=transfer.look()["digest"] == digest(transfer.source.read_bytes()))
    cluster.library.close()


def tamper(cluster):
    """An operator removes or damages a partial file, and a directory stands where a file should go."""
    rng, received = cluster.rng, cluster.received(cluster.late_host)
    for action in "remove", "damage":
        transfer = Transfer(cluster, f"{action}-{time.time():.3f}", 6 << 20,
                            rng.choice(cluster.busy_hosts), cluster.late_host)
        with ThreadPoolExecutor() as pool:
            sending = pool.submit(transfer.send, LONG_TIMEOUT)
            cluster.expect(lambda: transfer.ask(LONG_TIMEOUT).bytes_saved or sending.done(),
                           "the file gets going")
            partials = list(received.parent.glob("transfers/partial/*"))
            cluster.record("tampered", name=transfer.name, action=action, partial_files=len(partials))
            for partial in partials:
                if action == "remove":
                    partial.unlink(missing_ok=True)
                else:
                    with open(partial, "r+b") as file:
                        file.write(b"not what was sent")
        sending.result()
    transfer = Transfer(cluster, f"blocked-{time.time():.3f}", 100_000,
                        rng.choice(cluster.busy_hosts), cluster.late_host)
    (received / transfer.name).mkdir()
    transfer.send(LONG_TIMEOUT, "sent to blocked name")
    transfer.ask(LONG_TIMEOUT)
    (received / transfer.name).rmdir()
    transfer.send(LONG_TIMEOUT)


EPISODES = [rejoin, disagree, slow_work, tamper]
