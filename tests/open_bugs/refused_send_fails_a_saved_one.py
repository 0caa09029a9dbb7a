"""Promised (P24, P44): a daemon's restart costs only time, and of two sends under one identity the one with other bytes is refused.

A send is under way when its application is paused and its daemon restarts, and the daemon finishes it. While the receiver pauses,
another client sends other bytes under that identity, and the application wakes. Both sends get WEFT_MISMATCH, though the first is saved.
In the control nobody sends other bytes."""
import contextlib
import os
import pathlib
import signal
import sys
import time

import wlib


def await_state(client: wlib.Client, identity: str, state: str) -> None:
    deadline = time.monotonic() + 15
    while client.ask(identity, 1)[0] != state:
        assert time.monotonic() < deadline, state
        time.sleep(0.01)


def outcome(fabric: wlib.Fabric, identity: str, has_rival: bool) -> str:
    source, other = pathlib.Path(fabric.root, "source"), pathlib.Path(fabric.root, "other")
    source.write_bytes(os.urandom(20 << 20))
    other.write_text("other")
    if not (application := os.fork()):
        os._exit(wlib.NAMES.index(fabric.client(0).send_file(identity, 1, str(source), identity, 30).wait()))
    with contextlib.closing(fabric.client(0)) as client:
        try:
            await_state(client, identity, "PARTIAL")
            os.kill(application, signal.SIGSTOP)
            fabric.fault("kill", "host0", "--for", "50ms")
            await_state(client, identity, "SAVED")
            time.sleep(0.5)
            fabric.fault("pause", "host1", "--for", "2s")
            rival = has_rival and client.send_file(identity, 1, str(other), identity, 30)
            time.sleep(0.3)
        finally:
            os.kill(application, signal.SIGCONT)
        assert not rival or rival.wait() == "MISMATCH"
    return wlib.NAMES[os.waitstatus_to_exitcode(os.waitpid(application, 0)[1])]


wlib.load(sys.argv[1])
with wlib.Fabric(sys.argv[1], 2, 2, 1) as fabric:
    assert outcome(fabric, "control", False) == "OK"
    print(found := outcome(fabric, "trial", True))
sys.exit(found != "OK")
