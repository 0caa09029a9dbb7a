"""A fabric as it ships, for root.

`weft init --switches external` writes the settings. Every machine has a network namespace and its own copy of the fabric's
directory, and runs weftd or weft-controller, which is started again when it dies, as the units of systemd do. So the NIC is the
native one, and each lane has a thread. The switches are Linux, configured by `weft export linux`.
"""

import collections
import contextlib
import ctypes
import itertools
import os
import pathlib
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import traceback
from collections.abc import Callable, Iterator

from fabric import CRASHES, Fabric, until


def run_command(*command, stdin=None, check=True):
    done = subprocess.run(list(map(str, command)), input=stdin, text=True, capture_output=True, timeout=100)
    assert not check or done.returncode == 0, (command, done.stdout, done.stderr)
    return done


def seconds_of(text):
    return float(text[:-2]) / 1000 if text.endswith("ms") else float(text[:-1])


def dropping(share=1.0, over=0):
    """A classic BPF program for tc, which drops that share of the packets that are larger than `over`."""
    load_length, load_random, jump_if_greater, give = "128 0 0 0", "32 0 0 4294963256", 37, "6 0 0"
    program = [
        load_length,
        f"{jump_if_greater} 0 3 {over}",
        load_random,
        f"{jump_if_greater} 1 0 {int(share * 0xffffffff)}",
        f"{give} 2",
        f"{give} 4294967295",
    ]
    return f"{len(program)},{','.join(program)}"


class Hall(Fabric):
    """Takes the commands of a Fabric. It carries out `fault` itself, since no launcher is there to do so."""

    is_kernel = True

    def __init__(
        self,
        checkout,
        leaves=2,
        spines=3,
        per_leaf=2,
        rate="25Gbps",
        controllers=1,
        etcd=0,
        has_plan=True,
        planes: int = 1,
        is_jumbo: bool = False,
    ):
        self.has_plan, self.planes = has_plan, planes
        self.build, self.weft, self.rate = checkout + "/build", checkout + "/build/weft", rate
        self.leaves, self.spines, self.per_leaf, self.hosts, self.clients = (
            leaves,
            spines,
            per_leaf,
            leaves * per_leaf,
            [],
        )
        self.root = tempfile.mkdtemp(prefix="weftp")
        self.dir = self.root + "/f"
        self.daemons = [f"host{n}" for n in range(self.hosts)]
        self.controllers = ["controller"] + [f"controller{n}" for n in range(1, controllers)]
        self.members = [f"etcd{n}" for n in range(etcd)]
        self.switches = [node for plane in range(planes) for node in self.nodes_of(f"plane{plane}")]
        self.address = {
            node: f"10.0.0.{n}"
            for n, node in enumerate(self.daemons + self.controllers + self.members + ["operator"], 1)
        }
        self.shape = ["--leaves", leaves, "--spines", spines, "--hosts-per-leaf", per_leaf, "--planes", planes]
        self.arguments = [
            "--switches",
            "external",
            *self.shape,
            "--link-rate",
            rate,
            "--cores",
            8,
            "--controllers",
            controllers,
            *["--mtu", 9000] * is_jumbo,
        ]
        if etcd:
            self.arguments[:0] = ["--etcd", ",".join(self.url(each) for each in self.members)]
        self.namespaces, self.running, self.crashed, self.failures = {}, {}, [], []
        self.lasting = contextlib.ExitStack()
        self.held_down, self.priorities = collections.Counter(), itertools.count(1)
        self.lock, self.ending, self.threads = threading.RLock(), threading.Event(), []

    def __enter__(self):
        try:
            self.lay_cables()
            self.install()
            for node in self.members + self.controllers + self.daemons:
                self.start(node)
            self.beside(self.restart_the_dead)
            assert until(
                lambda: self.json("status").get("controller", {}).get("hosts_in_sync") == self.hosts, 60
            ), "the hosts did not come up"
            for node in self.daemons + self.controllers:
                self.back_up(node)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.ending.set()
        for thread in self.threads:
            thread.join()
        for process in self.running.values():
            process.kill()
            process.wait()
        for client in self.clients:
            client.close()
        for descriptor in self.namespaces.values():
            os.close(descriptor)
        CRASHES.extend(self.crashed)
        if os.environ.get("KEEP"):
            print("kept", self.root, flush=True)
        else:
            shutil.rmtree(self.root, ignore_errors=True)
        assert not self.failures, self.failures[0]

    def url(self, member, port=2379):
        return f"http://{self.address[member]}:{port}"

    def machine(self, node):
        return f"{self.root}/{node}"

    def namespace(self, node):
        return f"/proc/{os.getpid()}/fd/{self.namespaces[node]}"

    def inside(self, node):
        return ["nsenter", "--net=" + self.namespace(node)]

    def shell(self, node, script, check=True):
        return run_command(*self.inside(node), "sh", "-e", stdin=script, check=check).stdout

    def crashes(self):
        return self.crashed

    def lay_cables(self):
        """The data network is that of a fabric of kernel switches, whose namespaces are kept after its processes have gone."""
        kernel = self.root + "/kernel"
        try:
            run_command(
                self.weft,
                "up",
                "--switches",
                "kernel",
                "--unshaped",
                "--link-rate",
                "100Mbps",
                *self.shape,
                "--fabric",
                kernel,
            )
            for node in self.daemons + self.switches:
                self.namespaces[node] = os.open(f"{kernel}/{node}/netns", os.O_RDONLY)
        finally:
            run_command(self.weft, "down", "--fabric", kernel, check=False)
        for node in self.controllers + self.members + ["operator", "management"]:
            maker = subprocess.Popen(
                ["unshare", "--net", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            maker.stdout.readline()
            self.namespaces[node] = os.open(f"/proc/{maker.pid}/ns/net", os.O_RDONLY)
            maker.communicate()
        self.shell("management", "ip link add hub type bridge; ip link set hub up")
        for node, address in self.address.items():
            self.shell(
                "management",
                f"ip link add {node} master hub up type veth peer name management netns {self.namespace(node)}",
            )
            self.shell(
                node, f"ip link set lo up; ip address add {address}/24 dev management; ip link set management up"
            )

    def write_plan(self):
        lines = [f'"{node}" [mgmt_ip="{self.address[node]}"]' for node in self.daemons]
        lines += [f'"{a}" -- "{b}"' for a, b in self.cables()]
        pathlib.Path(self.root, "hall.dot").write_text("graph hall {\n" + "\n".join(lines) + "\n}\n")
        return self.root + "/hall.dot"

    def install(self):
        nodes = self.daemons + self.controllers
        plan = ["--cabling", self.write_plan()] if self.has_plan else []
        self.must(
            "init", *plan, *self.arguments, *(self.address[node] for node in (self.controllers if plan else nodes))
        )
        settings = pathlib.Path(self.machine("operator"), "cluster.toml").read_text()
        self.lanes = int(re.search(r"lanes = (\d)", settings)[1])
        for switch in self.switches:
            self.shell(switch, self.must("export", "linux", switch).split("# The SID")[0])
        os.mkdir(self.dir)
        for node in nodes:
            shutil.copytree(self.machine("operator"), self.machine(node))
            os.mkdir(f"{self.machine(node)}/{node}", 0o700)
            os.symlink(f"{self.machine(node)}/{node}", f"{self.dir}/{node}")
        for n, node in enumerate(self.daemons):
            ports = ",".join(self.leaf(n, plane) for plane in range(self.planes))
            run_command(*self.inside(node), self.weft, "setup", "--fabric", self.machine(node), "--interface", ports)

    def start(self, node):
        if node in self.members:
            client, peer, log = self.url(node), self.url(node, 2380), f"{self.root}/{node}.log"
            command = [
                "etcd",
                "--name",
                node,
                "--data-dir",
                self.machine(node),
                "--listen-client-urls",
                client,
                "--advertise-client-urls",
                client,
                "--listen-peer-urls",
                peer,
                "--initial-advertise-peer-urls",
                peer,
                "--initial-cluster",
                ",".join(f"{each}={self.url(each, 2380)}" for each in self.members),
            ]
        else:
            command, log = [
                f"{self.build}/{'weftd' if node in self.daemons else 'weft-controller'}",
                "--fabric",
                self.machine(node),
            ], f"{self.dir}/{node}/log"
        with open(log, "a") as file:
            self.running[node] = subprocess.Popen(self.inside(node) + command, stdout=file, stderr=file)

    def back_up(self, node):
        """Keeps the disk that `--disk old` brings back. With etcd a controller has none."""
        state = f"{self.dir}/{node}/state"
        with self.paused(node):
            until(
                lambda: pathlib.Path(f"/proc/{self.pid(node)}/stat").read_text().rpartition(") ")[2][0] == "T",
                10,
                0.001,
            )
            if os.path.exists(state):
                run_command("cp", "-a", state, f"{self.root}/{node}.old")

    def restart_the_dead(self):
        while not self.ending.wait(0.2):
            with self.lock:
                for node, process in self.running.items():
                    if process.poll() is not None and not self.held_down[node]:
                        self.restart(node)

    def restart(self, node):
        if (status := self.running[node].returncode) not in (0, -signal.SIGKILL, -signal.SIGTERM):
            self.crashed.append(f"{node} ended with status {status}")
        self.start(node)

    def pid(self, node):
        process = self.running.get(node)
        return process.pid if process and process.poll() is None else None

    def copy_command(self, name, source="operator"):
        """Gives each machine the file, in one step."""
        return "; ".join(
            f"cp -p {self.machine(source)}/{name} {self.machine(node)}/copy && mv {self.machine(node)}/copy {self.machine(node)}/{name}"
            for node in self.daemons + self.controllers
        )

    def cli(self, *words, files="operator"):
        if words[0] == "fault":
            self.fault(*words[1:])
            return subprocess.CompletedProcess(words, 0, "", "")
        if words[:2] == ("key", "rotate"):
            words += ("--copy-with", self.copy_command("key", files))
        if words[:2] == ("cabling", "apply"):
            run_command("sh", "-c", self.copy_command("cabling.toml", files))
        return run_command(*self.inside("operator"), self.weft, *words, "--fabric", self.machine(files), check=False)

    def beside(self, function):
        def guarded():
            try:
                function()
            except Exception:
                self.failures.append(traceback.format_exc())

        self.threads.append(threading.Thread(target=guarded))
        self.threads[-1].start()

    def fault(self, kind, target=None, *words):
        """As `weft fault`, but `heal` ends just the faults with no options. A power cut is a kill, since nothing here can undo unsynced writes."""
        if kind == "heal":
            return self.lasting.close()
        if not words:
            return self.lasting.enter_context(self.suffering(kind, target, {}))
        words = [str(word) for word in words if word != "--application"]
        options = dict(zip(words[::2], words[1::2]))
        after, begun = seconds_of(options.get("--after", "0s")), threading.Event()

        def play():
            if self.ending.wait(after):
                return
            try:
                with self.suffering(kind, target, options):
                    begun.set()
                    self.ending.wait(seconds_of(options["--for"]))
            finally:
                begun.set()

        self.beside(play)
        if not after:
            begun.wait()

    def suffering(self, kind, target, options):
        if kind == "starve":
            return self.starved(target.split(","), float(options["--share"]), seconds_of(options["--freeze"]))
        if target in self.running:
            return self.paused(target) if kind == "pause" else self.killed(target, options.get("--disk"))
        if dead := set(self.nodes_of(target)) & set(self.switches):
            links = [link for cable in self.cables() for link in (cable, cable[::-1])]
            return self.filtered([link for link in links if link[1] in dead], dropping())
        ends = tuple(re.split("[>-]", target))
        links = [ends] if ">" in target else [ends, ends[::-1]]
        if kind == "degrade":
            return self.slowed([link for link in links if link[0] in self.switches], float(options["--share"]))
        if kind == "flap":
            return self.flapping(links, seconds_of(options["--period"]))
        return self.filtered(links, dropping(float(options.get("--share", 1)), int(options.get("--over", "0B")[:-1])))

    @contextlib.contextmanager
    def killed(self, node, disk=None):
        with self.lock:
            self.held_down[node] += 1
            self.running[node].kill()
            self.running[node].wait()
            if disk:
                shutil.rmtree(f"{self.dir}/{node}/state", ignore_errors=True)
            if disk == "old":
                run_command("cp", "-a", f"{self.root}/{node}.old", f"{self.dir}/{node}/state")
        try:
            yield
        finally:
            with self.lock:
                self.held_down[node] -= 1
                if not self.held_down[node]:
                    self.restart(node)

    @contextlib.contextmanager
    def paused(self, node):
        process = self.running[node]
        process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def filtered(self, links, program):
        """Packets are dropped as they arrive, so that their sender is told nothing."""
        priority = next(self.priorities) % 9000 + 1  # Before the filter that shifts segments.
        for source, to in links:
            self.shell(to, f"tc filter add dev {source} ingress pref {priority} bpf da bytecode '{program}'")
        try:
            yield
        finally:
            for source, to in links:
                self.shell(to, f"tc filter del dev {source} ingress pref {priority}")

    @contextlib.contextmanager
    def slowed(self, links, share):
        def set_rate(bits):
            for source, to in links:
                self.shell(
                    source,
                    f"tc class change dev {to} parent 1: classid 1:1 htb rate {bits:.0f}bit ceil {bits:.0f}bit burst 781250 cburst 781250 quantum 4230",
                )

        full = float(self.rate.removesuffix("Gbps")) * 1e9
        set_rate(full * share)
        try:
            yield
        finally:
            set_rate(full)

    def flapping(self, links, period):
        return self.recurring(lambda: [self.filtered(links, dropping())], period, period)

    def starved(self, nodes: list[str], share: float, freeze: float) -> contextlib.AbstractContextManager[None]:
        return self.recurring(lambda: [*map(self.paused, nodes)], freeze, freeze * share / (1 - share))

    @contextlib.contextmanager
    def recurring(self, faults: Callable[[], list], length: float, gap: float) -> Iterator[None]:
        is_over = threading.Event()

        def recur() -> None:
            while not is_over.wait(gap):
                with contextlib.ExitStack() as stack:
                    for fault in faults():
                        stack.enter_context(fault)
                    is_over.wait(length)

        thread = threading.Thread(target=recur)
        thread.start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()

    @contextlib.contextmanager
    def entered(self, node):
        """Sockets that this thread makes meanwhile are that machine's."""
        own, setns = os.open("/proc/thread-self/ns/net", os.O_RDONLY), ctypes.CDLL(None).setns
        assert setns(self.namespaces[node], 0) == 0
        try:
            yield
        finally:
            setns(own, 0)
            os.close(own)
