"""Without close_range(), one thread sends files while another opens, locks and closes a file that nobody else locks. It is refused the lock.

In the control that call works.
"""
import fileslib

APPLICATION = """
import fcntl, os, sys, threading, time, weft
client, others = weft.connect(sys.argv[1]), [os.open("/dev/null", os.O_RDONLY) for _ in range(500)]
sender = threading.Thread(target=lambda: [client.send_file(os.urandom(8).hex(), 2, sys.argv[2], "name").wait() for _ in range(50)])
sender.start()
refusals = 0
while sender.is_alive():
    with open(sys.argv[2] + ".lock", "w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            refusals += 1
        time.sleep(0.001)
print(refusals)
"""


def test() -> bool:
    with fileslib.Fabric() as fabric:
        def refusals() -> int:
            return int(fabric.script(APPLICATION, fabric.socket(0), fabric.source("source", b"")).communicate(timeout=50)[0])

        assert refusals() == 0, "the control failed"
        fileslib.preload("int close_range(unsigned first, unsigned last, int flags) { return -1; }")
        return refusals() > 0


fileslib.main(test)
