"""The fabric under audit, on one machine, and an operator's commands to break it and inspect it."""
import contextlib
import json
import math
import os
import random
import re
import signal
import struct
import time

from scapy.utils import RawPcapNgReader

import c_api
from fabrics import PATIENCE, Fabric
from history import Recorder, log_events

DATA, ACK = 0, 2
PAYLOAD = 4096
IPV6_BYTES, HEADER_BYTES = 40, 96
HOST, SPINE = 0x8000, 0x2000


def read_header(frame):
    """By docs/wire-format.md, for a packet that still has all its segments. The spine is the one
    in the address, which is what the switches go by."""
    ip_length, source, *segments, kind, lane, offset = struct.unpack_from("!4xH6xH14x6H20xBB10xQ", frame)
    spines = [each - SPINE for each in segments if each & 0xf000 == SPINE]
    return {"from": source - HOST, "to": next(each - HOST for each in segments if each >= HOST),
            "kind": kind & 0x1f, "lane": lane >> 4, "spine": spines[0] if spines else None,
            "length": IPV6_BYTES + ip_length - HEADER_BYTES, "offset": offset}


class Stuck(Exception):
    """Something that is promised has not happened. The history says what."""


class Cluster:
    def __init__(self, program, directory, seed):
        self.seed = seed
        self.rng = random.Random(seed)
        self.history, self.sources = directory / "history", directory / "sources"
        self.history.mkdir()
        self.sources.mkdir()
        self.record = Recorder(self.history, "audit")
        self.library_path = program.with_name("libweft.so")
        self.library = c_api.Library(self.library_path)
        self.fabric = Fabric(program, directory / "fabric")
        # The fabric's size, rate and tick go by the whole machine, so that confining the audit makes it no weaker.
        self.cores = int(os.environ.get("WEFT_MACHINE_CORES") or os.cpu_count())
        self.leaves = self.rng.choice([3, 4]) if self.cores >= 8 else 3
        self.spines = self.rng.choice([3, 4])
        self.hosts_per_leaf = 3
        self.hosts = list(range(self.leaves * self.hosts_per_leaf))
        # The last host joins late and has no steady work, so its packets are easy to pick out.
        *self.busy_hosts, self.late_host = self.hosts
        # Only these ever lose a disk, so that the others have no excuse for losing a file.
        self.disk_loss_hosts = self.rng.sample(self.busy_hosts, 3)

    def leaf_of(self, host):
        return f"leaf{host // self.hosts_per_leaf}"

    def hosts_on(self, leaf):
        return [host for host in self.hosts if self.leaf_of(host) == leaf]

    def any_link(self):
        ends = [f"leaf{self.rng.randrange(self.leaves)}", f"spine{self.rng.randrange(self.spines)}"]
        return ">".join(self.rng.sample(ends, 2))

    def received(self, host):
        return self.fabric.received(host, "")

    def create(self):
        """Two machines on loopback, the second of which holds nothing but the late host."""
        network = "127.%d.%d." % (random.randrange(1, 255), random.randrange(256))
        self.fabric.run("init", "--leaves", self.leaves, "--spines", self.spines,
                        "--hosts-per-leaf", self.hosts_per_leaf, "--cores", min(self.cores, 4),
                        "--paths", self.rng.choice([2, self.spines]), "--payload", f"{PAYLOAD}B",
                        "--link-rate", "100Mbps" if self.cores >= 8 else "40Mbps",
                        "--lanes", 1 if self.seed % 2 else 3, network + "1", network + "2")
        node_lists = iter([f"leaf0-{self.leaves - 1} spine0-{self.spines - 1} controller "
                           f"host0-{self.late_host - 1}", f"host{self.late_host}"])
        path = self.fabric.directory / "cluster.toml"
        path.write_text(re.sub(r"(?m)^nodes = .*", lambda _: f'nodes = "{next(node_lists)}"',
                               path.read_text()))

    def start_machine(self, number):
        with open(self.fabric.directory / f"machine{number}.log", "w") as log:
            self.fabric.start("start", "--machine", number, stdout=log, stderr=log)

    @contextlib.contextmanager
    def client(self, host):
        socket = bytes(self.fabric.socket(host))
        client = c_api.Client(self.library, self.library.make("connect", socket))
        try:
            yield client
        finally:
            client.close()

    def inject(self, kind, target, status=0, **options):
        """Options are those of `weft fault`, with `lasting` for --for."""
        self.record("fault", kind=kind, target=target, **options)
        words = []
        for name, value in options.items():
            words += ["--for" if name == "lasting" else f"--{name.replace('_', '-')}"]
            words += [value] * (value is not True)
        self.fabric.run("fault", kind, target, *words, status=status)

    def heal(self):
        self.fabric.run("fault", "heal")
        # A link that keeps failing may be held out for a minute. The ending waits for those.
        self.expect(lambda: self.is_whole(but_for_relapses=3), "nodes answer and healed links return")
        self.record("healed")

    def ask(self, *arguments):
        return json.loads(self.fabric.run(*arguments, "--json", status=None).stdout)

    def failed_links(self):
        return sorted(each["link"] for each in self.ask("status").get("failed_links", []))

    def is_whole(self, hosts=None, but_for_relapses=math.inf):
        status, hosts = self.ask("status"), hosts or len(self.hosts)
        return ("error" not in status
                and all(each["relapses"] >= but_for_relapses for each in status["failed_links"])
                and status["controller"]["hosts_in_sync"] == hosts
                and status["fabric"]["hosts_answering"] == hosts
                and status["fabric"]["switches_answering"] == self.leaves + self.spines)

    def expect(self, condition, what, patience=PATIENCE):
        began = time.time()
        while not (value := condition()) and time.time() < began + patience:
            time.sleep(0.1)
        self.record("expected", what=what, began=began, happened=bool(value))
        if not value:
            self.record("status", status=self.ask("status"))
            raise Stuck(what)
        return value

    @contextlib.contextmanager
    def capture(self, hosts):
        """Gives a list, which afterwards holds the headers that these hosts sent to their leaves."""
        path, headers = self.history / "capture.pcapng", []
        links = [f"host{host}>{self.leaf_of(host)}" for host in hosts]
        process = self.fabric.start("capture", *links, "--snap", HEADER_BYTES, "--write", path)
        process.stderr.readline()
        yield headers
        process.send_signal(signal.SIGINT)
        process.communicate(timeout=PATIENCE)
        with RawPcapNgReader(str(path)) as reader:
            for frame, about in reader:
                headers.append({"time": (about.tshigh << 32 | about.tslow) / about.tsresol,
                                **read_header(frame)})
        path.unlink()

    def record_logs(self):
        for log in self.fabric.directory.glob("*/log"):
            for fields in log_events(log.read_text(errors="replace")):
                self.record(**fields)
