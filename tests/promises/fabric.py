"""A disposable fabric that `weft up` starts, and a reader of its captures."""

import calendar
import collections
import glob
import json
import os
import pathlib
import re
import shutil
import signal
import struct
import subprocess
import tempfile
import time

from api import Client, digest, now

CRASHES = []
FAILED = ("blackholed", "lossy", "too slow")
Packet = collections.namedtuple("Packet", "time source to spine kind lane offset length")


class Fabric:
    """Has its own directory and loopback address. Signals go only to pids whose command line names this directory."""

    is_kernel = False  # Only there does each lane have a thread...
    uses_dpdk = False  # ...and under DPDK.

    def __init__(self, checkout, leaves=3, spines=3, per_leaf=2, rate="50Mbps", lanes=1, extra=(), planes: int = 1):
        self.weft, self.leaves, self.spines, self.per_leaf = (
            os.path.join(checkout, "build/weft"),
            leaves,
            spines,
            per_leaf,
        )
        self.hosts, self.clients = leaves * per_leaf, []
        if Fabric.is_kernel:
            lanes, extra = max(lanes, 2), [*extra, "--switches", "kernel"]
        elif Fabric.uses_dpdk and "--switches" not in extra:
            extra = [*extra, "--nic", "dpdk"]
        self.lanes, self.planes = lanes, planes
        self.root = tempfile.mkdtemp(prefix="weftp")
        self.dir = self.root + "/f"
        self.arguments = [
            "--leaves",
            leaves,
            "--spines",
            spines,
            "--hosts-per-leaf",
            per_leaf,
            "--link-rate",
            rate,
            "--lanes",
            lanes,
            "--cores",
            min(6, len(os.sched_getaffinity(0))),
            *["--planes", planes] * (planes > 1),
            *extra,
        ]

    def __enter__(self):
        result = self.cli("up", *self.arguments)
        if result.returncode:
            self.__exit__()
            raise RuntimeError("weft up: " + result.stderr)
        return self

    def __exit__(self, *_):
        self.crashed = self.crashes()
        CRASHES.extend(self.crashed)
        self.cli("down")
        for client in self.clients:
            client.close()
        if os.environ.get("KEEP"):
            print("kept", self.root, flush=True)
        else:
            shutil.rmtree(self.root, ignore_errors=True)

    def cli(self, *words):
        return subprocess.run([self.weft, *map(str, words), "--fabric", self.dir], capture_output=True, text=True)

    def must(self, *words):
        done = self.cli(*words)
        assert done.returncode == 0, (words, done.stdout, done.stderr)
        return done.stdout

    def json(self, *words):
        return json.loads(self.cli(*words, "--json").stdout or "{}")

    def failed(self):
        return {each["link"] for each in self.json("status").get("failed_links", [])}

    def sock(self, host):
        return f"{self.dir}/host{host}/socket"

    def received(self, host, name=""):
        return f"{self.dir}/host{host}/state/received/{name}"

    def leaf(self, host: int, plane: int = 0) -> str:
        return f"leaf{plane * self.leaves + host // self.per_leaf}"

    def port(self, host: int, plane: int) -> str:
        return f"host{host}-{self.leaf(host, plane)}"

    def leaves_of(self, plane: int) -> list[str]:
        return [f"leaf{plane * self.leaves + n}" for n in range(self.leaves)]

    def spines_of(self, plane: int) -> list[str]:
        return [f"spine{plane * self.spines + n}" for n in range(self.spines)]

    def nodes_of(self, target: str) -> list[str]:
        """The switches of a plane, or else the target alone."""
        plane = re.fullmatch(r"plane(\d)", target)
        return self.leaves_of(int(plane[1])) + self.spines_of(int(plane[1])) if plane else [target]

    def cables(self) -> list[tuple[str, str]]:
        planes = range(self.planes)
        return [(self.leaf(host, plane), f"host{host}") for plane in planes for host in range(self.hosts)] + [
            (leaf, spine) for plane in planes for leaf in self.leaves_of(plane) for spine in self.spines_of(plane)
        ]

    def count_in_logs(self, text: str) -> int:
        return sum(open(log, errors="replace").read().count(text) for log in glob.glob(self.dir + "/*/log"))

    def striped(self):
        return [l * self.per_leaf + i for i in range(self.per_leaf) for l in range(self.leaves)]

    def fault(self, *a):
        result = self.cli("fault", *a)
        if result.returncode:
            raise RuntimeError(f"weft fault {a}: {result.stdout} {result.stderr}")

    def client(self, host, library=None):
        self.clients.append(Client(self.sock(host), library=library))
        return self.clients[-1]

    def group(self, hosts, timeout, gid=None):
        clients = [self.client(host) for host in hosts]
        gid = gid or clients[0].draw()
        return [c.join(gid, rank, hosts, timeout) for rank, c in enumerate(clients)]

    def python_environment(self, host: int) -> dict[str, str]:
        """For a script that imports the checkout's Python package, and connects to that host."""
        build, package = pathlib.Path(self.weft).parent, pathlib.Path(self.root, "site/weft")
        if not package.exists():
            package.mkdir(parents=True)
            for each in {
                path.name: path for path in [*(build.parent / "python/weft").iterdir(), build / "libweft.so"]
            }.values():
                (package / each.name).symlink_to(each)
        return os.environ | dict(WEFT_SOCKET=self.sock(host), PYTHONPATH=str(package.parent), OMP_NUM_THREADS="1")

    def source(self, name, size):
        path, body = f"{self.root}/{name}", os.urandom(size)
        with open(path, "wb") as file:
            file.write(body)
        return path, digest(body)

    def pid(self, node):
        try:
            pid = re.findall(r"event=started pid=(\d+)", open(f"{self.dir}/{node}/log", errors="replace").read())[-1]
            words = open(f"/proc/{pid}/cmdline").read().split("\0")
            return int(pid) if self.dir in words and node in words else None
        except (OSError, IndexError):
            return None

    def signal(self, node, number):
        pid = self.pid(node)
        try:
            if pid:
                os.kill(pid, number)
        except ProcessLookupError:
            return None
        return pid

    def crashes(self):
        try:
            lines = [
                l.strip()
                for l in open(self.dir + "/launcher.log")
                if "ended with status" in l and "status 137" not in l
            ]
        except OSError:
            return []
        return lines

    def verdicts(self):
        """(time, node, link, condition), in order."""
        return sorted(
            (calendar.timegm(time.strptime(m[1], "%Y-%m-%dT%H:%M:%S")) + float(m[2]), m[3], m[4], m[5])
            for log in glob.glob(self.dir + "/*/log")
            for m in re.finditer(
                r"time=(\S+?)(\.\d+)Z \S+ node=(\S+) event=verdict link=(\S+) condition=\"?(too slow|\w+)",
                open(log, errors="replace").read(),
            )
        )

    def capture(self, hosts):
        return Capture(self, [f"host{host}>{self.leaf(host)}" for host in hosts])


class Capture:
    """What hosts send to their leaves, by docs/wire-format.md."""

    def __init__(self, fabric, links):
        self.fabric, self.links, self.path = fabric, links, fabric.root + "/capture"

    def __enter__(self):
        self.process = subprocess.Popen(
            [self.fabric.weft, "capture", *self.links, "-s", "96", "-w", self.path, "--fabric", self.fabric.dir],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
        )
        self.process.stderr.readline()
        return self

    def __exit__(self, *_):
        self.process.send_signal(signal.SIGINT)
        self.process.communicate()
        d, o, units, self.packets = open(self.path, "rb").read(), 0, [], []
        while o + 12 <= len(d):
            kind, n = struct.unpack_from("<II", d, o)
            if kind == 1:
                unit, p = 1e-6, o + 16
                while p < o + n - 4:
                    code, length = struct.unpack_from("<HH", d, p)
                    if code == 9:
                        unit = 10.0 ** -d[p + 4]
                    p += 4 + (length + 3) // 4 * 4
                units.append(unit)
            if kind == 6:
                i, high, low, kept = struct.unpack_from("<4I", d, o + 8)
                if kept >= 80:
                    length, source, *segments, what, lane, offset = struct.unpack_from(
                        "!4xH6xH14x6H20xBB10xQ", d, o + 28
                    )
                    self.packets.append(
                        Packet(
                            (high << 32 | low) * units[i],
                            source - 0x8000,
                            next((s - 0x8000 for s in segments if s >= 0x8000), None),
                            next((s - 0x2000 for s in segments if s & 0xF000 == 0x2000), None),
                            what & 31,
                            lane >> 4,
                            offset,
                            length - 56,
                        )
                    )
            o += n
        os.unlink(self.path)
        self.data = [p for p in self.packets if p.kind == 0 and p.length > 0]

    def crossing(self, link):
        leaf = self.fabric.leaf
        return [p for p in self.data if link in (f"{leaf(p.source)}>spine{p.spine}", f"spine{p.spine}>{leaf(p.to)}")]


def look(path):
    try:
        with open(path, "rb") as file:
            return digest(file.read())
    except OSError:
        return None


def until(condition, seconds, step=0.05):
    end = now() + seconds
    while not (value := condition()) and now() < end:
        time.sleep(step)
    return value


def footprint(fabric, node):
    pid = fabric.pid(node)
    status = dict(re.findall(r"(\w+):\s+(\d+)", open(f"/proc/{pid}/status").read()))
    return dict(
        kib=int(status["RssAnon"]),
        descriptors=len(os.listdir(f"/proc/{pid}/fd")),
        threads=int(status["Threads"]),
        maps=len(open(f"/proc/{pid}/maps").readlines()),
    )
