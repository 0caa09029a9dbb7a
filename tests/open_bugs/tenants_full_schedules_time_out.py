"""A barrier times out because the schedules of its tenant's other groups fill that tenant's share of one host's memory.

Broken: P27, "a timeout means no progress". The barrier's ranks have made their call, and every link is sound.

The other groups' all-to-alls wait for ranks that are late. They come in falling sizes, so that no room is left over.
The control has fewer of the largest. Needs root, to act as another user.
"""
import os, sys, time
from pathlib import Path
import wlib

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
import local_protocol as protocol

TENANT, ALL_TO_ALL = 2001, 4


def barrier_succeeds(largest):
    with wlib.Fabric(sys.argv[1], 2, 2, 2, extra=["--shared"]) as fabric:
        os.chmod(fabric.root, 0o755)
        memories = [protocol.make_memory() for _ in range(2)]
        os.seteuid(TENANT)
        try:
            clients = [fabric.client(host) for host in (0, 1)]
            fillers = [protocol.RawClient(fabric.sock(0), memory) for memory in memories]
        finally:
            os.seteuid(0)
        sizes = [1201] * largest + [ranks for ranks in (121, 13, 2) for _ in range(14)]
        for member, ranks in enumerate(sizes):
            filler = fillers[member % 2]
            filler.socket.send(protocol.join(os.urandom(16), 0, ([0] + [1, 2, 3] * 400)[:ranks], protocol.NO_SLOT, member))
            extents = (protocol.INPUT, 4 * ranks, protocol.OUTPUT, 4 * ranks, protocol.WORKSPACE, 4 << 20)
            filler.socket.send(protocol.submit(1, 1 + member // 2, member, kind=ALL_TO_ALL, extents=extents))
            if member >= largest - 1:  # The daemon must have read and planned the larger ones.
                for each in fillers:
                    each.request(protocol.join(os.urandom(16), 0, [0], member=10_000 + member), 0)
        group_id = os.urandom(8) + bytes(8)
        outcomes = wlib.wait_all([client.join(group_id, rank, [0, 1], 2).barrier() for rank, client in enumerate(clients)], 10)
        started = sum(fillers[member % 2].memory.has_started(1 + member // 2) for member in range(len(sizes)))
        print(f"with {started} of {len(sizes)} all-to-alls under way, the barrier ends {outcomes}")
        return outcomes == ["OK", "OK"]


if os.geteuid() != 0:
    sys.exit(2)
wlib.load(sys.argv[1])
if not barrier_succeeds(largest=800):
    sys.exit(2)
sys.exit(int(not barrier_succeeds(largest=1760)))
