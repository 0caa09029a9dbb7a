"""Somebody on a cable, at the controller's port, or with an account on a host."""

import collections
import contextlib
import glob
import itertools
import os
import pathlib
import socket
import subprocess
import time
import urllib.parse

import numpy as np

from api import Client, WeftError, second_library
from episode import Sum, alone, episode, leave, needs_root, repeating, start_collective, summing
from fabric import Fabric, look, until
from hall import Hall

ALICE, MALLORY = 2001, 2002


def listen(fabric, node, interface):
    with fabric.entered(node):
        listener = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
    listener.bind((interface, 3))
    listener.settimeout(0.1)
    return listener


def overhear(listener, frames):
    """Keeps a frame that arrives."""
    with contextlib.suppress(TimeoutError):
        frame, (_, _, direction, *_) = listener.recvfrom(70000)
        if direction != socket.PACKET_OUTGOING and len(frames) < 100_000:
            frames.append(frame)


def summed(frame):
    """An Ethernet frame of UDP over IPv6, with the checksum that its receiver's kernel wants."""
    packet = bytearray(frame)
    packet[60:62] = b"\0\0"
    words = np.frombuffer(
        bytes(packet[22:54] + packet[58:60] + b"\0\x11" + packet[54:] + b"\0" * (len(packet) % 2)), ">u2"
    )
    packet[60:62] = (0xFFFF - int(words.sum(dtype=np.uint64)) % 0xFFFF).to_bytes(2, "big")
    return bytes(packet)


@alone
@needs_root
def replays(checkout, rng, tally):
    """What host1 receives on both networks is recorded across restarts. It is then sent again, half of it altered, beside jobs and more restarts."""
    with Hall(checkout, 2, 2, 1, "100Gbps") as fabric:
        packets, messages, cable, management = (
            [],
            [],
            listen(fabric, "host1", "leaf1"),
            listen(fabric, "host1", "management"),
        )

        def bounce():
            time.sleep(1)
            fabric.fault("kill", f"host{rng.randrange(2)}", "--for", "20ms")

        path, client = fabric.source("s", 3000)[0], fabric.client(0)
        with repeating(
            lambda: overhear(cable, packets),
            lambda: overhear(management, messages),
            bounce,
            summing(rng, fabric, tally, 24, "while recording", count=500),
        ):
            assert client.send_file("f", 1, path, "f", 10).wait() == "OK"
            os.unlink(fabric.received(1, "f"))
            fabric.must("drain", "spine0", "--force")
            fabric.must("undrain", "spine0")
            time.sleep(3)
        packets = [
            each for each in packets if 110 <= len(each) <= 4200 and each[12:14] == b"\x86\xdd" and each[20] == 17
        ]
        messages = [
            (int.from_bytes(each[36:38], "big"), each[42:])
            for each in messages
            if each[12:14] == b"\x08\x00" and each[23] == 17
        ]
        assert len(packets) > 100 and messages, "nothing was recorded"
        tags = collections.defaultdict(set)
        for each in packets:
            tags[each[22:38], each[62:74]].add(each[98:110])  # By source, session and counter.
        tally.hold(78, all(len(each) == 1 for each in tags.values()), "two packets had one nonce")
        injector = listen(fabric, "leaf1", "host1")
        with fabric.entered("operator"):
            stranger = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

        def altered(data, start):
            data = bytearray(data)
            data[rng.randrange(start, len(data))] ^= rng.choice([0, 1 << rng.randrange(8)])
            return data

        def attack():
            port, message = rng.choice(messages)
            stranger.sendto(altered(message, 0), (fabric.address["host1"], port))
            with contextlib.suppress(OSError):
                injector.send(summed(altered(rng.choice(packets), 62)))
            time.sleep(0.0003)

        def steps_in(seconds, *beside):
            """A step is 100 sums in flight, since a daemon's answer to a poll grows with their number."""
            groups, steps = fabric.group([0, 1], 10), []
            sums = [Sum(rng, groups, 100_000) for _ in range(100)]

            def step():
                started = [each.start() for each in sums]
                steps.append(all([each.finish(tally, [78, 79], "beside replays") for each in started]))
                return steps[-1]

            with repeating(step, *beside):
                time.sleep(seconds)
                count = len(steps)
            leave(groups)
            return count

        calm, attacked = steps_in(6), steps_in(6, attack)
        discards = fabric.json("status")["discards"]
        assert discards, "no replay reached the daemon"
        tally.note(
            f"{len(packets)} packets and {len(messages)} messages recorded; {calm} steps in 6 s, and {attacked} under attack; discards: {discards}"
        )
        steps_in(5, attack, bounce)
        tally.hold(79, attacked > calm / 4, f"replays cut a job from {calm} steps to {attacked}")
        tally.hold([43, 79], not look(fabric.received(1, "f")), "a replay delivered a file again")
        status = until(
            lambda: (each := fabric.json("status")).get("controller", {}).get("hosts_in_sync") == 2 and each, 10
        )
        tally.hold(79, status and not status["drains"], f"afterwards: {status}")


@contextlib.contextmanager
def acting_as(user):
    os.seteuid(user)
    try:
        yield
    finally:
        os.seteuid(0)


def can_read(user, path):
    return subprocess.run(["cat", path], user=user, group=user, extra_groups=[], capture_output=True).returncode == 0


def readable_files(user, folder):
    return [str(each) for each in pathlib.Path(folder).rglob("*") if each.is_file() and can_read(user, each)]


@needs_root
def strangers(checkout, rng, tally):
    """Another user of the machine tries the daemon, the received files and the secrets of a fabric that is not shared, and makes its state root first."""
    os.umask(0o022)
    fabric = Fabric(checkout, 2, 2, 1)
    os.chmod(fabric.root, 0o755)
    state = fabric.root + "/state"
    os.mkdir(state)
    fabric.arguments += ["--state-root", state]
    fabric.sock = lambda host: f"{state}/host{host}/socket"
    with fabric:
        assert fabric.client(0).send_file("f", 1, fabric.source("s", 5000)[0], "d/weights", 10).wait() == "OK"
        tally.hold(81, not (seen := readable_files(MALLORY, state + "/host1/state")), f"another user can read {seen}")
        tally.hold(
            82,
            not any(can_read(MALLORY, f"{fabric.dir}/{name}") for name in ("key", "token", "salt")),
            "another user can read a secret",
        )
        os.chmod(fabric.sock(0), 0o777)
        with acting_as(MALLORY), contextlib.suppress(WeftError):
            intruder = None
            intruder = Client(fabric.sock(0), 0)
        tally.hold(81, not intruder, "a daemon that is not shared served another user")
    fabric = Fabric(checkout, 2, 2, 1)
    os.chmod(fabric.root, 0o1777)
    state = fabric.root + "/state"
    with acting_as(MALLORY):
        os.makedirs(state + "/host0/state")
    try:
        tally.hold(
            [82, 83],
            fabric.cli("up", *fabric.arguments, "--state-root", state).returncode != 0,
            "a fabric started in a state root that another user had made",
        )
    finally:
        fabric.__exit__()


@needs_root
def tenants(checkout, rng, tally):
    """One tenant knows another's group id and file identity, tries for the secrets, and takes all the clients that it can."""
    fabric = Fabric(checkout, 2, 2, 1, extra=["--shared"])
    os.chmod(fabric.root, 0o755)
    with fabric:
        (path, body), other, gid = fabric.source("s", 50_000), fabric.source("other", 50_000)[0], os.urandom(16)
        library = second_library()
        with acting_as(ALICE):
            alice = [fabric.client(host) for host in (0, 1)]
        with acting_as(MALLORY):
            mallory = [fabric.client(host, library) for host in (0, 1)]
        intruder = mallory[1].join(gid, 1, [0, 1], 1)
        request = start_collective(intruder, "allreduce", 100)[0]
        step = Sum(rng, [each.join(gid, rank, [0, 1], 10) for rank, each in enumerate(alice)], 100).start()
        tally.hold([81, 82], request.wait() != "OK", "a tenant joined another's group")
        intruder.abort("mine")
        step.finish(tally, 82, "beside an intruder")
        step.start().finish(tally, 82, "after its abort")
        tally.hold(
            82,
            mallory[0].ask("f", 1, 5, True)[0] == "CANCELLED"
            and alice[0].send_file("f", 1, path, "f", 5).wait() == "OK",
            "a tenant cancelled another's file",
        )
        [saved] = glob.glob(f"{fabric.dir}/host1/state/**/{ALICE}/f", recursive=True)
        for i, name in enumerate(["f", f"../{ALICE}/f"]):
            mallory[0].send_file(f"g{i}", 1, other, name, 5).wait()
        tally.hold(
            82,
            look(saved) == body and can_read(ALICE, saved) and not can_read(MALLORY, saved),
            "a tenant read or replaced another's file",
        )
        tally.hold(
            82,
            not any(can_read(MALLORY, f"{fabric.dir}/{name}") for name in ("key", "token", "salt")),
            "a tenant can read a secret",
        )
        held = 1
        with acting_as(MALLORY), contextlib.suppress(WeftError):
            while held < 300:
                fabric.clients.append(Client(fabric.sock(0), 0))
                held += 1
        with acting_as(ALICE):
            fabric.client(0)
        tally.hold(82, held <= 128, f"a tenant holds {held} of 256 clients")


@episode
def http_api(checkout, rng, tally):
    """A stranger tries to change things, holds 400 idle connections, and then takes the port of a controller that is down."""
    with Fabric(checkout, 2, 3, 1) as fabric:
        page = urllib.parse.urlsplit(fabric.json("status")["controller"]["page"])
        address, token = (page.hostname, page.port), pathlib.Path(fabric.dir, "token").read_text().strip()

        def status_of(request):
            with socket.create_connection(address, 10) as peer:
                peer.sendall(request)
                return int(peer.recv(100).split()[1])

        for route, key in itertools.product(
            ["drain", "undrain", "cabling"],
            ["", "Authorization: Bearer \r\n", f"Authorization: Bearer {token[:-1]}\r\n"],
        ):
            status = status_of(
                f'POST /api/{route} HTTP/1.1\r\nHost: x\r\n{key}Content-Length: 20\r\n\r\n{{"target": "spine0"}}'.encode()
            )
            tally.hold(80, status == 401 and not fabric.json("status")["drains"], f"{route} with {key!r}: {status}")
        idle = [socket.create_connection(address) for _ in range(400)]
        tally.hold(
            80,
            fabric.cli("drain", "spine1").returncode == fabric.cli("undrain", "spine1").returncode == 0,
            "idle connections kept an operator out",
        )
        for each in idle:
            each.close()
        fabric.fault("kill", "controller")
        time.sleep(0.3)
        heard = []
        with socket.create_server(address, reuse_port=True) as listener:

            def impersonate():
                with contextlib.suppress(TimeoutError), listener.accept()[0] as peer:
                    peer.settimeout(0.5)
                    time.sleep(0.1)
                    heard.append(peer.recv(65536))

            listener.settimeout(0.2)
            with repeating(impersonate):
                fabric.cli("drain", "spine0", "--timeout", "2s")
        tally.hold(
            [80, 82],
            heard and not any(token.encode() in each for each in heard),
            "whoever listens on the controller's port is handed the token",
        )
        fabric.fault("heal")
        assert until(lambda: fabric.json("status").get("controller", {}).get("serving"), 20)
        for each in heard:
            status_of(each)
        tally.hold([79, 80], not fabric.json("status")["drains"], "a request that was overheard drained a spine")
