"""About 800 unrelated users take all of a daemon's places for clients, and a newcomer is refused.

Broken: P350, a newcomer finds room. The control has 100 users.
"""
import resource, socket, sys
from tenantlib import acting_as, comes_true, raw_client, shared_fabric


def admits_a_newcomer(users: int) -> bool:
    with shared_fabric() as fabric:
        connections = [socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(8 * users)]
        for number, connection in enumerate(connections):
            with acting_as(3000 + number // 8):
                connection.connect(fabric.sock(0))
        return comes_true(lambda: not raw_client(fabric).refusal, 2)


most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
if most < 8192:
    sys.exit(2)
assert admits_a_newcomer(100)
sys.exit(int(not admits_a_newcomer(950)))
