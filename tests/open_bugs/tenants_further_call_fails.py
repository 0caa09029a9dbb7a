"""Eight clients of a tenant have all their slots in use. The calls of a ninth soon fail, where they should wait.

Promise (P37): a client may have any number of operations in flight. In the control there are only two clients.
"""
import os, sys
from tenantlib import protocol, raw_client, shared_fabric

FIRST_SLOT, CALLS = 1024, 32_000


def fails(clients: int) -> bool:
    with shared_fabric() as fabric:
        busy = [raw_client(fabric) for _ in range(clients)]
        for client in busy:
            # Its other rank on this host is late, so no call starts.
            assert client.request(protocol.join(os.urandom(16), 0, [0, 0]), 0) == protocol.SUCCEEDED
            for number in range(CALLS):
                client.socket.send(protocol.submit(1, FIRST_SLOT + number, number=number))
            assert client.request(protocol.join(os.urandom(16), 0, [0], member=2), 0) == protocol.SUCCEEDED
        return "too many operations in flight" in busy[-1].memory.message(FIRST_SLOT)


assert not fails(2)
sys.exit(int(fails(9)))
