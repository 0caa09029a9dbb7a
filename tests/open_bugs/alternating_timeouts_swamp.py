"""Sends whose timeouts alternate between long and short evade the limit of 16 under way in a queue, and swamp their daemon.

Broken: P77, a client "does not stall the other jobs on its host".

Sixteen ranks each have 1,024 sends waiting, while another job on the same two hosts runs barriers. The bug shows if that job fails,
or gets through less than a tenth of what it does in the control, where every send has the short timeout.
"""
import os, sys, time
import numpy as np
import wlib

RANKS, IN_FLIGHT, SHORT, LONG, SECONDS = 16, 1024, 30, 60, 6


def form(fabric, hosts, timeout):
    group_id = os.urandom(8) + bytes(8)
    clients = [fabric.client(host) for host in hosts]
    return clients, [client.join(group_id, rank, hosts, timeout) for rank, client in enumerate(clients)]


def barriers_beside(timeouts):
    with wlib.Fabric(sys.argv[1], 2, 2, 1) as fabric:
        clients, ranks = form(fabric, [0] * RANKS + [1] * RANKS, LONG)
        other_clients, others = form(fabric, [0, 1], 3)
        if set(wlib.wait_all([rank.barrier() for rank in ranks + others])) != {"OK"}:
            sys.exit(2)
        word = np.ones(1, np.int64)
        for number in range(IN_FLIGHT):
            for rank in range(RANKS):
                wlib.ck(library.weft_group_set_timeout(ranks[rank].h, timeouts[number % 2]))
                ranks[rank].send(word, rank + RANKS)
        count, end = 0, time.monotonic() + SECONDS
        while time.monotonic() < end:
            outcomes = wlib.wait_all([rank.barrier() for rank in others])
            if outcomes != ["OK", "OK"]:
                break
            count += 1
        print(f"timeouts of {timeouts}: {count} barriers, the last", *outcomes)
        for client in clients + other_clients:
            client.close()
        return count if outcomes == ["OK", "OK"] else 0


library = wlib.load(sys.argv[1])
library.weft_group_set_timeout.argtypes = [wlib.P, wlib.D]
usual = barriers_beside((SHORT, SHORT))
if usual < 100:
    sys.exit(2)
sys.exit(int(barriers_beside((LONG, SHORT)) < usual / 10))
