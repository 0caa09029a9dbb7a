"""A tenant's clients tell a new daemon of more past successes than its share of memory holds. A rank that has yet to hear of one in the largest group times out.

Promise (D14): a restart of the daemon only costs time. The daemon here has no record of its own, as when 8,192 other queues have had a success since.
In the control they tell of 50,000.
"""
import os, struct, sys
from tenantlib import protocol, raw_client, say_all, shared_fabric

RUNS = 16_000


def successes(key: bytes, count: int) -> list[bytes]:
    head = struct.pack("I4x16sQ", protocol.PAST_SUCCESSES, key, protocol.INCARNATION)
    return [head + 2 * (2 * run).to_bytes(16, "little") for run in range(count)]


def outcome_beside(groups: int) -> int:
    with shared_fabric() as fabric:
        finished, unaware, key = raw_client(fabric), raw_client(fabric), os.urandom(16)
        assert finished.request(protocol.join(key, 0, [0, 0]), 0) == protocol.SUCCEEDED
        say_all(finished, successes(key, 2 * RUNS))
        for _ in range(groups):
            say_all(finished, successes(os.urandom(16), RUNS))
        assert unaware.request(protocol.join(key, 1, [0, 0]), 0) == protocol.SUCCEEDED
        unaware.memory.note_incarnation(1)
        return unaware.request(protocol.submit(1, number=2, timeout_ms=2000), 1)


assert outcome_beside(1) == protocol.SUCCEEDED
sys.exit(int(outcome_beside(264) == protocol.TIMED_OUT))
