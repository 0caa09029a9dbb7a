"""Rank 2 never comes. Rank 1 is stopped across a restart of its daemon, and comes back. Rank 0's daemon is then killed again and again
until the timeout. Exit 1 if the error says that rank 1's memory is lost. In the control rank 0's daemon is left alone."""
import os, signal, subprocess, sys, time
import numpy as np, wlib
checkout = sys.argv[1]; wlib.load(checkout); COUNT = 300_000
if len(sys.argv) > 2:
    group = wlib.Client(sys.argv[2]).join(bytes.fromhex(sys.argv[3]), 1, [0, 1, 2], 60); group.barrier().wait()
    request = group.allreduce(array := np.ones(COUNT, np.int64), array, 0, 1); print(flush=True); request.wait(); sys.exit()
def outcome(fabric, restarts):
    key = os.urandom(16); clients = [fabric.client(0), fabric.client(2)]
    first, last = clients[0].join(key, 0, [0, 1, 2], 8), clients[1].join(key, 2, [0, 1, 2], 60)
    rank = subprocess.Popen([sys.executable, __file__, checkout, fabric.sock(1), key.hex()], stdout=subprocess.PIPE, text=True)
    wlib.wait_all([first.barrier(), last.barrier()]); rank.stdout.readline()
    request = first.allreduce(array := np.ones(COUNT, np.int64), array, 0, 1); time.sleep(1); began = time.time()
    rank.send_signal(signal.SIGSTOP); fabric.signal("host1", signal.SIGKILL); time.sleep(4.5); rank.send_signal(signal.SIGCONT); time.sleep(1.5)
    while (status := request.wait(.9)) == "PENDING" and time.time() < began + 40:
        if restarts: fabric.signal("host0", signal.SIGKILL)
    print(f"{restarts=}", status, request.msg, flush=True); [client.close() for client in clients]; rank.kill(); rank.wait(); time.sleep(2)
    return status
with wlib.Fabric(checkout, 3, 2, 1, "40Mbps") as fabric:
    if outcome(fabric, False) != "TIMED_OUT": sys.exit(2)
    sys.exit(int(outcome(fabric, True) == "PEER_LOST"))
