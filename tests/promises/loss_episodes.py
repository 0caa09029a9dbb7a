"""Ways in which a file's bytes, a failure or an abort could be lost with nobody told."""

import contextlib
import ctypes
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np

from api import now, wait_all
from episode import episode, meet, needs_root, repeating
from fabric import Fabric, look, until
from hall import run_command
from tally import Tally

LIBC = ctypes.CDLL(None)


def keep_mounts_private() -> None:
    new_mount_namespace = 0x20000
    assert LIBC.unshare(new_mount_namespace) == 0
    run_command("mount", "--make-rprivate", "/")


@contextlib.contextmanager
def mount_point(fabric: Fabric) -> Iterator[str]:
    by_force_and_at_once = 3
    os.mkdir(folder := fabric.root + "/disk")
    try:
        yield folder
    finally:
        LIBC.umount2(folder.encode(), by_force_and_at_once)


def restarting(fabric: Fabric, rng: random.Random) -> contextlib.AbstractContextManager[None]:
    def restart() -> None:
        time.sleep(rng.uniform(0.2, 1))
        fabric.fault("kill", f"host{rng.randrange(fabric.hosts)}", "--for", "100ms")

    return repeating(restart)


@needs_root
def coarse_stamps(checkout: str, rng: random.Random, tally: Tally) -> None:
    """On a file system that stamps in whole seconds, half of the sources are overwritten after the call, while daemons restart."""
    keep_mounts_private()
    with Fabric(checkout, 2, 2, 1, "200Mbps") as fabric, mount_point(fabric) as folder, restarting(fabric, rng):
        run_command("mkfs.ext4", "-qF", "-I", 128, image := fabric.root + "/image", "200M")
        run_command("mount", "-o", "loop", image, folder)
        client = fabric.client(0)
        for number in range(20):
            path, body = fabric.source(f"disk/{number}", size := rng.randint(1 << 20, 4 << 20))
            request = client.send_file(str(number), 1, path, str(number), 30)
            if is_changed := number % 2:
                with open(path, "r+b") as file:
                    file.seek(size - 16)
                    file.write(os.urandom(16))
            status, seen = request.wait(90), look(fabric.received(1, str(number)))
            tally.hold(89, seen == (body if status == "OK" else None), f"{request}, with other bytes under the name")
            tally.hold(49, is_changed or status == "OK", f"a source that did not change: {request}")


@needs_root
def hung_source(checkout: str, rng: random.Random, tally: Tally) -> None:
    """A source's file system answers nothing, while daemons restart. A send from another disk must go on."""
    keep_mounts_private()
    with (
        Fabric(checkout, 2, 2, 1) as fabric,
        ThreadPoolExecutor() as pool,
        open("/dev/fuse", "r+b", buffering=0) as device,
    ):
        client, (sound, _) = fabric.client(0), fabric.source("sound", 100_000)
        with mount_point(fabric) as folder, restarting(fabric, rng):
            options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
            assert LIBC.mount(b"hung", folder.encode(), b"fuse", 0, options.encode()) == 0
            route = "--from", "host0", "--to", "host1", "--as", "b", "--timeout", "2s"
            sends = {
                "the library": pool.submit(lambda: client.send_file("a", 1, folder + "/a", "a", 2).wait() != "OK"),
                "weft send": pool.submit(lambda: fabric.cli("send", folder + "/b", *route).returncode != 0),
                "a sound source": pool.submit(lambda: client.send_file("c", 1, sound, "c", 30).wait() == "OK"),
            }
            wait(sends.values(), 15)
            for name, send in sends.items():
                tally.hold(91, send.done() and send.result(), f"{name}: no right answer in 15 s")


@episode
def unawaited_sends(checkout: str, rng: random.Random, tally: Tally) -> None:
    """Nobody waits for a send that fails: its client has left and its receiver outlasts the timeout, or its script ends."""
    with Fabric(checkout, 2, 2, 1, "20Mbps") as fabric:
        client, (path, body) = fabric.client(0), fabric.source("large", 8 << 20)
        client.send_file("left", 1, path, "weights", 2)
        assert until(lambda: client.ask("left", 1)[1] > 0, 20, 0.01)
        client.close()
        fabric.fault("kill", "host1", "--for", "7s")
        fabric.fault("kill", "host0", "--after", f"{rng.randint(500, 6000)}ms", "--for", "100ms", "--application")
        tally.hold(
            90,
            until(
                lambda: look(fabric.received(1, "weights")) == body or "weights" in fabric.cli("status").stdout, 40, 0.5
            ),
            "the file did not arrive, and `weft status` does not name it",
        )

        os.makedirs(fabric.received(1, "taken/inside"))
        start = f"import time, weft\nc = weft.connect()\nr = c.send_file(str(time.time()), 1, {fabric.source('small', 999)[0]!r}, 'taken')\n"
        for ending in "c.close()", "del r", "":
            fabric.fault("kill", f"host{rng.randrange(2)}", "--after", "1s", "--for", "100ms")
            script = subprocess.run(
                [sys.executable, "-c", f"{start}time.sleep(4)\n{ending}"],
                env=fabric.python_environment(0),
                capture_output=True,
                text=True,
            )
            tally.hold(90, "taken" in script.stderr, f"a script that ends with {ending!r} said {script.stderr!r}")


@episode
def reused_disks(checkout: str, rng: random.Random, tally: Tally) -> None:
    """A new fabric starts on the disks of one that had a drain, a delivered file and half of another, and its nodes restart."""
    with Fabric(checkout, 2, 2, 2, "20Mbps") as fabric:
        client, (small, body), (large, _) = (
            fabric.client(0),
            fabric.source("small", 999),
            fabric.source("large", 8 << 20),
        )
        assert client.send_file("delivered", 1, small, "delivered", 30).wait() == "OK"
        os.unlink(fabric.received(1, "delivered"))
        fabric.must("drain", "spine1")
        client.send_file("half", 2, large, "half", 30)
        assert until(lambda: client.ask("half", 2)[1] > 0, 20, 0.01)
        client.close()
        fabric.must("down")
        assert not look(fabric.received(2, "half"))

        fabric.must("up", "--leaves", 3, *fabric.arguments[2:])
        with restarting(fabric, rng):
            client, began = fabric.client(0), now()
            answers = client.ask("delivered", 1), client.ask("half", 2)
            tally.hold(92, set(answers) == {("UNKNOWN", 0)}, f"of the earlier fabric's files: {answers}")
            status = client.send_file("delivered", 1, small, "delivered", 30).wait()
            tally.hold(92, status == "OK" and look(fabric.received(1, "delivered")) == body, f"{status}, and no file")
            tally.hold(
                92,
                not until(lambda: look(fabric.received(2, "half")), began + 8 - now()),
                "it finished the earlier one's send",
            )
        tally.hold(92, fabric.json("status")["drains"] == [], "it obeys the earlier one's drain")


@episode
def abort_in_an_outage(checkout: str, rng: random.Random, tally: Tally) -> None:
    """A rank aborts and leaves while its daemon is dead or frozen for 8 s of a timeout of 30."""
    with Fabric(checkout, 3, 2, 1, lanes=rng.choice([1, 3])) as fabric:
        for kind, *options in ["kill"], ["kill", "--disk", "empty"], ["pause"]:
            meet(groups := fabric.group([0, 1, 2], 30))
            fabric.fault(kind, "host2", "--for", "8s", *options)
            fabric.fault("kill", "host0", "--after", f"{rng.randint(6000, 9000)}ms", "--for", "500ms")
            # These need nothing from the rank that leaves, so only its abort can end them.
            waiting = [groups[rank].receive(np.zeros(4, np.int32), 1 - rank) for rank in (0, 1)]
            time.sleep(0.5)
            groups[2].abort("the loss is NaN")
            groups[2].client.close()
            is_told = set(wait_all(waiting)) == {"ABORTED"} and all("the loss is NaN" in each.msg for each in waiting)
            tally.hold(93, is_told, f"{kind} {options}: {waiting}")
            time.sleep(2)  # Until the faults are over.


@episode
def flushed_sends(checkout: str, rng: random.Random, tally: Tally) -> None:
    """A daemon is killed as soon as a client has flushed its send, and the client goes."""
    with Fabric(checkout, 2, 2, 1, "20Mbps") as fabric:
        path, body = fabric.source("source", 100_000)
        for name in (f"flushed{number}" for number in range(6)):
            if rng.random() < 0.5:
                fabric.fault("pause", "host1", "--for", "500ms")
            client = fabric.client(0)
            client.send_file(name, 1, path, name, 10)
            assert client.library.weft_flush_files(client.handle, -1) == 0
            fabric.signal("host0", signal.SIGKILL)
            client.close()

            def is_accounted_for() -> bool:
                return look(fabric.received(1, name)) == body or name in fabric.cli("status").stdout

            tally.hold(121, until(is_accounted_for, 40, 0.3), f"{name} is neither saved nor named by `weft status`")
