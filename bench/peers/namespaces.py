"""The kernel switches of `weft up`, with what TCP needs on top: IPv4 addresses and ECMP routes."""
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path


def run(*command, stdin=None):
    return subprocess.run([str(word) for word in command], input=stdin, text=True, check=True,
                          stdout=subprocess.PIPE).stdout


def towards(node):
    """The next hop that Weft's own routes use."""
    tier = node.rstrip("0123456789")
    segment = {"leaf": 0x1000, "spine": 0x2000, "host": 0x8000}[tier] + int(node[len(tier):])
    return f"via inet6 fe80::{segment:x} dev {node}"


class Fabric:
    """Host h of leaf l has the address 10.<l>.<h within the leaf>.2."""

    def __init__(self, options, policy="weft", lanes=None, arguments=(), switches: str = "kernel"):
        self.options = options
        self.policy = policy
        self.switches = switches
        self.lanes = lanes
        self.arguments = arguments  # More for `weft up`.
        self.addresses = [f"10.{leaf}.{index}.2" for leaf in range(options.leaves)
                          for index in range(options.hosts_per_leaf)]

    def __enter__(self):
        options = self.options
        with contextlib.ExitStack() as stack:
            self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            launcher = stack.enter_context(subprocess.Popen(map(str, [
                "setpriv", "--pdeathsig", "TERM", options.weft, "up", "--foreground", "--switches", self.switches,
                "--fabric", self.directory, "--leaves", options.leaves, "--spines", options.spines,
                "--hosts-per-leaf", options.hosts_per_leaf, "--link-rate", f"{options.mbps}Mbps",
                "--policy", self.policy, *["--unshaped"] * options.unshaped,
                *["--lanes", self.lanes] * bool(self.lanes), *self.arguments]), stdout=subprocess.PIPE))
            stack.callback(launcher.terminate)
            self.launcher = launcher
            if not launcher.stdout.readline():
                sys.exit("the fabric did not come up")
            stack.callback(self.stop_processes)
            self.cleanup = stack.pop_all()
        return self

    def __exit__(self, *_):
        self.cleanup.close()

    def inside(self, node, *command):
        enter = ["nsenter", f"--net={self.directory / node / 'netns'}"] if self.switches == "kernel" else []
        return [*enter, *map(str, command)]

    def configure(self, node, *commands):
        run(*self.inside(node, "sh", "-e"), stdin="\n".join([
            "ip link set lo up",
            "sysctl -q net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=1"
            f" net.core.txrehash={int(self.options.rehash)}",
            "for filter in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$filter; done", *commands]))

    def add_ecmp(self):
        leaves = range(self.options.leaves)
        for spine in range(self.options.spines):
            self.configure(f"spine{spine}", *(f"ip -4 route add 10.{leaf}.0.0/16 {towards(f'leaf{leaf}')}"
                                              for leaf in leaves))
        for leaf in leaves:
            commands = [f"ip address add 10.{leaf}.255.1/32 dev spine0"]  # mpirun runs on a leaf.
            for other in set(leaves) - {leaf}:
                hops = (f"nexthop {towards(f'spine{spine}')}" for spine in self.spines_between(leaf, other))
                commands.append(f"ip -4 route add 10.{other}.0.0/16 {' '.join(hops)}")
            for index in range(self.options.hosts_per_leaf):
                host = leaf * self.options.hosts_per_leaf + index
                commands.append(f"ip -4 route add {self.addresses[host]} {towards(f'host{host}')}")
                self.add_host(host, f"leaf{leaf}")
            self.configure(f"leaf{leaf}", *commands)

    def add_host(self, host, leaf):
        # On a slow link, 64 KiB that cross as one packet would be nothing like a real wire.
        limit = [] if self.options.unshaped else [f"ip link set {leaf} gso_max_segs 4"]
        self.configure(f"host{host}", f"ip address add {self.addresses[host]}/24 dev {leaf}", *limit,
                       f"ip -4 route add default {towards(leaf)} congctl {self.options.congestion_control}")

    def spines_between(self, *leaves):
        return range(self.options.down if 0 in leaves else 0, self.options.spines)

    def stop_processes(self):
        """Those that were started inside this fabric's namespaces, where mpirun leaves daemons."""
        ours = {link.stat().st_ino for link in self.directory.glob("*/netns") if link.exists()}
        for namespace in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (namespace / "ns/net").stat().st_ino in ours:
                    os.kill(int(namespace.name), signal.SIGKILL)

    def spine_in_use(self):
        """The first spine that leaf0 sends data through: a fault elsewhere might hit nothing."""
        links = json.loads(run(*self.inside("leaf0", "ip", "-stats", "-json", "link")))
        sent = {link["ifname"]: link["stats64"]["tx"]["bytes"] for link in links if "spine" in link["ifname"]}
        return next(spine for spine, size in sent.items() if size >= max(sent.values()) / 10)

    def inject(self, fault):
        spine = self.spine_in_use()
        # Segment on this link, so that the fault meets single packets and not GSO bundles.
        run(*self.inside("leaf0", "ip", "link", "set", "dev", spine, "gso_max_segs", 1))
        run(self.options.weft, "fault", "--fabric", self.directory,
            *{"loss": ["loss", f"leaf0>{spine}", "--share", 0.02],
              "blackhole": ["blackhole", f"leaf0>{spine}"], "spine": ["kill", spine]}[fault])
