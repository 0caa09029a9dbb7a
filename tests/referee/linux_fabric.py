"""A leaf-spine of network namespaces, put together as its owner would put a real one together:
cables, `weft export linux` on each switch, `weft setup` on each host, and then the programs."""
import json
import shutil
import subprocess

from fabrics import Fabric, wait_for

LEAVES, SPINES, HOSTS_PER_LEAF = 2, 4, 2
HOSTS = [f"host{host}" for host in range(LEAVES * HOSTS_PER_LEAF)]
PLANES = 2  # All are cabled, but a fabric uses only the first unless it asks for more.


def switches_of(planes: int) -> list[str]:
    return [f"leaf{leaf}" for leaf in range(planes * LEAVES)] + [f"spine{spine}" for spine in range(planes * SPINES)]


def cables_of(plane: int) -> list[tuple[str, str]]:
    leaves = [f"leaf{plane * LEAVES + rack}" for rack in range(LEAVES)]
    return [(leaves[host // HOSTS_PER_LEAF], name) for host, name in enumerate(HOSTS)] + [
        (leaf, f"spine{plane * SPINES + spine}") for leaf in leaves for spine in range(SPINES)]


SWITCHES = switches_of(PLANES)
CABLES = [cable for plane in range(PLANES) for cable in cables_of(plane)]

NOBODY = 65534
WITHOUT_PRIVILEGE = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups",
                     "--bounding-set=-all", "--no-new-privs"]


def run(*command, stdin=None):
    done = subprocess.run(list(map(str, command)), input=stdin, text=True, capture_output=True)
    assert done.returncode == 0, f"{command}: {done.stderr}"
    return done.stdout


def inside(node):
    return ["nsenter", f"--net=/run/netns/{node}"]


def set_checksum_offload(node, ports, state):
    """Left to itself, a veth neither computes nor checks a checksum."""
    run(*inside(node), "sh", "-e", stdin="".join(f"ethtool -K {port} tx {state} rx off\n" for port in ports))


def lay_cables():
    """Bare links, each end named after the node at the other, and a management network."""
    run("ip", "-batch", "-", stdin="\n".join([
        "link set lo up", "link add management type bridge", "link set management up",
        "address add 10.0.0.254/24 dev management",
        *(f"netns add {node}" for node in HOSTS + SWITCHES),
        *(f"link add {far} netns {near} type veth peer name {near} netns {far}" for near, far in CABLES),
        *(f"link add {host} master management up type veth peer name management netns {host}"
          for host in HOSTS)]))
    for number, host in enumerate(HOSTS, start=1):
        run("ip", "-netns", host, "-batch", "-",
            stdin=f"address add 10.0.0.{number}/24 dev management\nlink set management up")
    for node in HOSTS + SWITCHES:
        set_checksum_offload(node, [far for cable in CABLES if node in cable for far in cable if far != node], "off")


class LinuxFabric(Fabric):
    """`program` must lie where anybody can run it."""

    def __init__(self, program, directory, *options, planes: int = 1):
        super().__init__(program, directory)
        self.planes = planes
        machines = [f"10.0.0.{number}" for number in [*range(1, len(HOSTS) + 1), 254]]
        # An emulated processor, on a machine that has other work, stops for longer than a real one.
        self.run("init", "--switches", "external", "--leaves", LEAVES, "--spines", SPINES,
                 "--hosts-per-leaf", HOSTS_PER_LEAF, "--hop-delay", "2ms", "--stall-allowance", "1s",
                 "--planes", planes, *options, *machines)
        for path in [directory, *directory.iterdir()]:
            shutil.chown(path, NOBODY, NOBODY)

    def configure(self, switch):
        run(*inside(switch), "sh", stdin=self.run("export", "linux", switch).stdout)

    def set_up(self):
        for switch in switches_of(self.planes):
            self.configure(switch)
        for host in HOSTS:
            leaves = [leaf for leaf, far in CABLES if far == host][:self.planes]
            run(*inside(host), self.program, "setup", "--fabric", self.directory, "--interface", ",".join(leaves))

    def start_programs(self):
        for node in ["controller", *HOSTS]:
            (self.directory / node).mkdir()
            shutil.chown(self.directory / node, NOBODY, NOBODY)
            place, name = ([], "weft-controller") if node == "controller" else (inside(node), "weftd")
            with open(self.directory / node / "log", "w") as log:
                self.spawn(*place, *WITHOUT_PRIVILEGE, self.program.with_name(name), stdout=log, stderr=log)
        wait_for(lambda: all(self.socket(host).exists() for host in range(len(HOSTS))), "the daemons")
        wait_for(lambda: all(self.run("trace", host, far, status=None).returncode == 0
                             for host, far in zip(HOSTS, reversed(HOSTS))), "the hosts to join")


def bytes_sent(switch, port, traffic_class="data"):
    """By the switch's own count, in the queue that the exported configuration made for that class."""
    queues = json.loads(run("tc", "-netns", switch, "-stats", "-json", "qdisc", "show", "dev", port))
    parent = {"priority": "1:2", "data": "1:3"}[traffic_class]
    return next(queue["bytes"] for queue in queues if queue.get("parent") == parent)


def checksum_errors(host):
    counters = dict(line.split() for line in run(*inside(host), "cat", "/proc/net/snmp6").splitlines())
    return int(counters["Udp6InCsumErrors"])
