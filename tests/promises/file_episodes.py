"""Files, and the disks that they need."""

import collections
import glob
import os
import pathlib
import subprocess
import tempfile
import threading
import time

import numpy as np

from api import now, wait_all
from episode import episode, errors, is_ok, leave, meet, repeating, summing
from fabric import Fabric, footprint, look, until


@episode
def files(checkout, rng, tally):
    """Wrong names, reused identities, changed sources, damaged partial files, a receiver that is gone, and 1,000 files at once."""
    with Fabric(checkout, 2, 2, 2, "100Mbps", rng.choice([1, 3])) as fabric:
        c, (small, small_body), (other, _) = (
            fabric.client(0),
            fabric.source("small", 5000),
            fabric.source("other", 5000),
        )

        def send(identity, path, name, timeout=5):
            request = c.send_file(identity, 2, path, name, timeout)
            request.wait(100)
            return request

        assert send("a", small, "a").status == "OK"
        tally.hold(
            44,
            send("a", other, "a").status != "OK"
            and send("a", small, "b").status != "OK"
            and look(fabric.received(2, "a")) == small_body
            and not look(fabric.received(2, "b")),
        )
        os.mkdir(fabric.root + "/out")
        os.symlink(fabric.root + "/out", fabric.received(2, "link"))
        for i, name in enumerate(["../x", "d/../../x", "link/x", fabric.root + "/out/x"]):
            tally.hold(53, send(f"n{i}", small, name).status != "OK" and not os.listdir(fabric.root + "/out"), name)
        for i, harm in enumerate(["source", "damage", "remove", "journal"]):
            path, body = fabric.source(f"big{i}", 4 << 20)
            request = c.send_file(f"big{i}", 2, path, f"big{i}", 5)
            assert until(lambda: c.ask(f"big{i}", 2)[1] > 200_000, 10, 0.005)
            state = f"{fabric.dir}/host2/state/transfers"
            partial = max((f"{state}/partial/{each}" for each in os.listdir(state + "/partial")), key=os.path.getmtime)
            if harm == "remove":
                os.unlink(partial)
            elif harm == "journal":
                fabric.fault("kill", "host2")
                for each in os.listdir(state + "/records"):
                    if each.startswith(os.path.basename(partial)):
                        os.truncate(f"{state}/records/{each}", 9)
                fabric.fault("heal")
            else:
                with open(path if harm == "source" else partial, "r+b") as file:
                    file.seek(-9 * (harm == "source"), 2 * (harm == "source"))
                    file.write(b"harm")
            request.wait(60)
            seen = look(fabric.received(2, f"big{i}"))
            if harm == "source":
                tally.hold(51, seen in (None, body) and (request.status == "OK") == (seen == body), f"{request}")
            else:
                tally.hold(50, request.status == "OK" and seen == body, f"{harm}: {request}")
        fabric.fault("kill", "host2")
        request = send("doomed", small, "doomed", 1.5)
        fabric.fault("heal")
        tally.hold(
            [2, 49],
            request.status == "TIMED_OUT" and "host2" in request.msg and request.ended - request.began < 2.5,
            f"{request} after {request.ended - request.began:.1f} s",
        )
        senders, began = [fabric.client(host) for host in (0, 1, 3)], now()
        sends = [
            (f"m{host}-{i}", client.send_file(f"m{i}", 2, small, f"m{host}-{i}", 10))
            for host, client in enumerate(senders)
            for i in range([1000, 300, 5][host])
        ]
        tally.hold(
            52,
            set(wait_all([request for _, request in sends], 150)) == {"OK"},
            lambda: str(errors([request for _, request in sends])),
        )
        tally.note(f"1,305 files at once took {now() - began:.1f} s")
        for name, request in sends:
            tally.hold(41, request.status != "OK" or look(fabric.received(2, name)) == small_body, name)
        fabric.cli("down")
        os.chmod(fabric.dir + "/key", 0o644)
        tally.hold(83, fabric.cli("up").returncode != 0, "started with a key that others can read")
        os.chmod(fabric.dir + "/key", 0o600)
        tally.hold(
            73,
            fabric.cli("up").returncode == 0 and fabric.client(0).ask("a", 2)[0] == "SAVED",
            "a fabric that was brought back forgot a file",
        )


@episode
def files_beside(checkout, rng, tally):
    """Files with a timeout of 2 s crawl beside three heavy jobs. Then two groups of unequal weight share a link."""
    lanes = rng.choice([1, 3])
    with Fabric(checkout, 3, 3, 2, "40Mbps", lanes) as fabric:
        path, body = fabric.source("s", 200_000)
        clients = {host: fabric.client(host) for host in (0, 3)}
        with repeating(
            *[
                summing(rng, fabric, tally, 27, "beside files", hosts, 1 << 20)
                for hosts in ([0, 2, 4], [0, 3, 5], [0, 1, 2, 3, 4, 5])
            ]
        ):
            time.sleep(1)
            began = now()
            sends = [
                (b, f"f{a}-{i}", clients[a].send_file(f"f{i}", b, path, f"f{a}-{i}", 2))
                for a, b in ((0, 3), (3, 0))
                for i in range(5)
            ]
            for b, name, request in sends:
                tally.hold([27, 49], request.wait(100) == "OK", f"{lanes} lanes: {request}") and tally.hold(
                    41, look(fabric.received(b, name)) == body
                )
            rate, due = 5 * 200_000 * 8 / (now() - began), 40e6 / 49
            tally.note(f"{lanes} lanes: files got {rate / 1e6:.2f} Mb/s, and their weight is worth {due / 1e6:.2f}")
            tally.hold(40, rate > due / 2, f"{lanes} lanes: files got {rate / 1e6:.2f} Mb/s of {due / 1e6:.2f}")
        for pairs in ([0, 2], [0, 4]), ([2, 0], [4, 0]):
            heavy, light = (fabric.group(pair, 10) for pair in pairs)
            [group.weight(48) for group in heavy]
            meet(heavy)
            meet(light)
            count = 3 << 20
            outs = [each[1].client.alloc(count, np.int32) for each in (heavy, light)]
            requests = [
                request
                for each, out in zip((heavy, light), outs)
                for request in (each[0].send(np.ones(count, np.int32), 1), each[1].receive(out, 0))
            ]
            wait_all(requests[:2])
            ratio = count / max(1, np.count_nonzero(outs[1]))
            wait_all(requests)
            tally.hold(40, 2 < ratio < 4.5, f"{lanes} lanes, {pairs}: weights of 3 to 1 gave {ratio:.1f} to 1")
            leave(heavy + light)


def preload(folder, source):
    """Builds a library that the fabrics of this process will have preloaded."""
    subprocess.run(
        ["cc", "-shared", "-fPIC", pathlib.Path(__file__).parent / source, "-o", folder + "/disk.so", "-ldl"],
        check=True,
    )
    os.environ["LD_PRELOAD"] = folder + "/disk.so"


@episode
def slow_disks(checkout, rng, tally):
    """Disks write 4 MB/s and read 50, without a pause. With a timeout of 3 s: a large file, small ones behind it, and then many at once."""
    with tempfile.TemporaryDirectory() as folder:
        preload(folder, "slow_disk.c")
        with Fabric(checkout, 2, 2, 2, "400Mbps") as fabric:

            def arrive(promises, sends, text):
                for name, body, request in sends:
                    tally.hold(promises, request.wait(100) == "OK", f"{text}: {request}") and tally.hold(
                        41, look(fabric.received(2, name)) == body
                    )

            def send(client, name, size):
                path, body = fabric.source(name, size)
                return name, body, client.send_file(name, 2, path, name, 3)

            near, far = fabric.client(0), fabric.client(1)
            large = send(near, "large", 40_000_000)
            time.sleep(3)
            arrive([49, 52], [send(far, f"small{i}", 50_000) for i in range(4)], "a small file behind a large one")
            arrive([4, 49], [large], "a file that the link brings faster than the disk takes it")
            for i in range(40):
                with open(f"{fabric.root}/shard{i}", "wb") as file:
                    file.truncate(12_000_000)
            requests = [near.send_file(f"shard{i}", 3, f"{fabric.root}/shard{i}", f"shard{i}", 3) for i in range(40)]
            tally.hold(
                [49, 52],
                set(wait_all(requests, 20)) <= {"OK", "PENDING"},
                lambda: f"40 files that share a disk: {errors(requests)}",
            )


@episode
def hung_disks(checkout, rng, tally):
    """A source hangs, and then a host's whole state directory, across a restart too. Only what needs them may wait."""
    with tempfile.TemporaryDirectory() as folder:
        preload(folder, "../system/hanging_disk.c")
        os.environ["HANGING_DISK"] = folder
        hung = pathlib.Path(folder, "hung")

        def hang(path):
            pathlib.Path(folder, "next").write_text(path)
            os.rename(folder + "/next", hung)

        with (
            Fabric(checkout, 2, 2, 2, "100Mbps") as fabric,
            repeating(summing(rng, fabric, tally, [24, 54], "beside a hung disk", [0, 2], 1 << 12, 5)),
        ):
            client, (sound, body) = fabric.client(0), fabric.source("sound", 100_000)
            with open(fabric.root + "/stuck", "wb") as file:
                file.truncate(1 << 30)
            try:
                hang(fabric.root + "/stuck")
                request = client.send_file("stuck", 2, fabric.root + "/stuck", "stuck", 2)
                tally.hold(
                    54,
                    client.send_file("a", 2, sound, "a", 5).wait(20) == "OK",
                    "a sound file waited for a hung source",
                )
                tally.hold(
                    [26, 49],
                    request.wait(10) == "TIMED_OUT",
                    f"a hung source with a timeout of 2 s, after 10 s: {request}",
                )
                hang(fabric.dir + "/host2/state")
                request = client.send_file("b", 2, sound, "b", 60)
                tally.hold(
                    54,
                    client.send_file("c", 3, sound, "c", 5).wait(20) == "OK",
                    "a file waited for another receiver's disk",
                )
                fabric.fault("kill", "host2", "--for", "10ms")
                time.sleep(7)
            finally:
                hung.unlink()
            tally.hold(49, request.wait(60) == "OK", f"after the disk came back: {request}") and tally.hold(
                41, look(fabric.received(2, "b")) == body
            )


@episode
def shared_identities(checkout, rng, tally):
    """While the receiver is down, calls about one transfer come with different timeouts. Each must obey its own."""
    with Fabric(checkout, 2, 2, 1, "100Mbps") as fabric:
        (path, body), one, other = fabric.source("s", 5000), fabric.client(0), fabric.client(0)
        fabric.fault("kill", "host1")
        patient = []
        for name, timeouts in ("a", (1, 600)), ("b", (600, 1)):
            sends = {}
            for client, timeout in zip((one, other), timeouts):
                sends[timeout] = client.send_file(name, 1, path, name, timeout)
                time.sleep(0.3)
            tally.hold(
                [26, 49],
                (wait_all([sends[1], sends[600]], 4)) == ["TIMED_OUT", "PENDING"],
                f"timeouts of {timeouts} s: {sends}",
            )
            patient.append((name, sends[600]))
        asker = threading.Thread(target=one.ask, args=("c", 1, 8))
        asker.start()
        time.sleep(0.3)
        began = now()
        other.ask("c", 1, 1)
        tally.hold(26, now() - began < 4, "a question obeyed another's timeout")
        fabric.fault("heal")
        asker.join()
        for name, request in patient:
            tally.hold(49, request.wait(30) == "OK", f"the patient send: {request}") and tally.hold(
                41, look(fabric.received(1, name)) == body
            )


@episode
def collection(checkout, rng, tally):
    """The records of saved, consumed and cancelled files are aged by two days and collected. All are then asked about, and sent again."""
    with Fabric(checkout, 2, 2, 1, "200Mbps") as fabric:
        path, client, names = fabric.source("s", 100)[0], fabric.client(0), [f"old{i}" for i in range(200)]
        transfers = fabric.dir + "/host1/state/transfers"
        for name in names[:20]:
            assert client.ask(name, 1, 10, True)[0] == "CANCELLED"
        assert is_ok([client.send_file(name, 1, path, name, 20) for name in names[20:]])
        for name in names[20:]:
            os.unlink(fabric.received(1, name))
        before = [client.ask(name, 1)[0] for name in names]
        time.sleep(1)
        fabric.fault("kill", "host1")
        for each in glob.glob(transfers + "/*/*"):
            os.utime(each, (now() - 3 * 86400,) * 2)
        fabric.fault("heal")
        # Deliveries have been in the archive from the start, so their records go first.
        assert until(lambda: len(glob.glob(transfers + "/records/*")) <= 2 * 20, 60), "nothing was swept"
        time.sleep(3)  # For the rest of that sweep. Only a later one removes what it has archived.
        fabric.fault("kill", "host1")
        fabric.fault("heal")
        assert until(lambda: not glob.glob(transfers + "/records/*"), 60), "nothing was collected"
        time.sleep(1)
        descriptors = footprint(fabric, "host1")["descriptors"]
        for _ in range(3):
            tally.hold(
                [47, 55], [client.ask(name, 1)[0] for name in names] == before, "answers changed with collection"
            )
        tally.hold(
            76,
            until(lambda: footprint(fabric, "host1")["descriptors"] < descriptors + 50, 5),
            "questions about old transfers leave descriptors open",
        )
        outcomes = wait_all([client.send_file(name, 1, path, name, 20) for name in names])
        tally.hold(
            [43, 55],
            outcomes == ["ABORTED"] * 20 + ["OK"] * 180 and not os.listdir(fabric.received(1)),
            f"sent again: {collections.Counter(outcomes)}, and {len(os.listdir(fabric.received(1)))} appeared",
        )
