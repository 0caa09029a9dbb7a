"""A file send never ends while its daemon keeps restarting, each time after more than the timeout but before the file is hashed.

Broken: P26 and P49, "nothing hangs". Each daemon hashes from the start again, and that passes for progress.

The source is 64 GiB of holes, of which no daemon reads more than the start. The control restarts the daemon sooner than the timeout.
"""
import sys, time
import wlib

TIMEOUT, PATIENCE = 1, 20


def outcome(period):
    with wlib.Fabric(sys.argv[1], 2, 2, 1) as fabric:
        source = f"{fabric.root}/source"
        with open(source, "wb") as file:
            file.truncate(64 << 30)
        client = fabric.client(0)
        request = client.send_file("step", 1, source, "name", TIMEOUT)
        start, restarts = time.monotonic(), 0
        while (status := request.wait(period)) == "PENDING" and time.monotonic() < start + PATIENCE:
            fabric.fault("kill", "host0", "--for", "20ms")
            restarts += 1
        print(f"a restart every {period} s: {status} after {time.monotonic() - start:.1f} s and {restarts} restarts. {request.msg}")
        client.close()
        return status


wlib.load(sys.argv[1])
if outcome(TIMEOUT / 2) not in ("TIMED_OUT", "UNAVAILABLE"):
    sys.exit(2)
sys.exit(int(outcome(2 * TIMEOUT) == "PENDING"))
