"""An all-to-all times out because the schedules of its tenant's other groups fill that tenant's share of two hosts' memory.

Broken: P27, "a timeout means no progress". Its ranks have made their call, and every link is sound.

Both hosts have the other groups' all-to-alls, so those take the reserve too. They wait for ranks on further hosts that are late.
The control has fewer. Needs root, to act as another user.
"""
import os, sys
from pathlib import Path
import wlib

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
import local_protocol as protocol

TENANT, ALL_TO_ALL, MB = 2001, 4, 1 << 20


def connect(fabric, per_host):
    memories = [protocol.make_memory() for _ in range(2 * per_host)]
    os.seteuid(TENANT)
    try:
        return [protocol.RawClient(fabric.sock(rank // per_host), memory) for rank, memory in enumerate(memories)]
    finally:
        os.seteuid(0)


def call(clients, slot, late, timeout_ms):
    key, hosts = os.urandom(16), sorted([0, 1] * (len(clients) // 2)) + late
    extents = (protocol.INPUT, 4 * len(hosts), protocol.OUTPUT, 4 * len(hosts), protocol.WORKSPACE + slot * 4 * MB, 4 * MB)
    for rank, client in enumerate(clients):
        client.socket.send(protocol.join(key, rank, hosts, protocol.NO_SLOT, slot))
        client.socket.send(protocol.submit(1, slot, slot, kind=ALL_TO_ALL, extents=extents, timeout_ms=timeout_ms))


def succeeds(others):
    with wlib.Fabric(sys.argv[1], 2, 2, 2, extra=["--shared"]) as fabric:
        os.chmod(fabric.root, 0o755)
        fillers, clients = connect(fabric, 8), connect(fabric, 32)
        for slot in range(1, others + 1):
            call(fillers, slot, [2, 3] * 750, 100_000)
        protocol.wait_for(lambda: all(fillers[0].memory.has_started(slot) for slot in range(1, others + 1)))
        call(clients, 1, [], 2000)
        outcome = protocol.wait_for(lambda: clients[0].memory.outcome(1))
        print(f"beside {others} that wait, the all-to-all {'succeeds' if outcome == protocol.SUCCEEDED else 'fails: ' + clients[0].memory.message(1)}")
        return outcome == protocol.SUCCEEDED


if os.geteuid() != 0 or not succeeds(others=190):
    sys.exit(2)
sys.exit(int(not succeeds(others=195)))
