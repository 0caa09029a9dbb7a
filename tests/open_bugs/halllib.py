"""A fabric on "external" switches, in private network namespaces. Each host has a namespace of its own, and runs the shipped
`weft setup` and `weftd`. One small process stands in for all the switches: it follows each packet's segments over the cables and
routes that it is given, as uN does. It needs root."""
import json, os, re, select, socket, struct, subprocess, sys
from operatorlib import Site

HOST_MAC = "02:00:00:00:00:01"


def sh(script, *prefix):
    subprocess.run([*prefix, "sh", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def enter_private_network():
    if "WEFT_IN_NAMESPACE" not in os.environ:
        if subprocess.run("unshare --net --mount true", shell=True).returncode != 0:
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, "-u", *sys.argv], os.environ | {"WEFT_IN_NAMESPACE": "1"})
    # /proc/sys is made read-only here, so that `weft setup` leaves the machine's limits on socket buffers alone.
    sh("mount --bind -o ro /proc/sys /proc/sys; ip link set lo up; ip link add mgmt address 02:00:00:00:00:fe up type bridge; ip address add 10.9.0.254/24 dev mgmt")


class Hall(Site):
    count = 0

    def __init__(s, checkout, plan, *options):
        super().__init__(checkout)
        s.machines, s.controllers = {}, ["controller"]
        s.must("init", "--switches", "external", "--cabling", s.write("plan.dot", plan), "--link-rate", "50Mbps", "--no-offload",
               "--stall-allowance", "100ms", "--hop-delay", "1ms", *options, "10.9.0.254")
        s.install("controller")
        s.start("controller")

    def build_machine(s, name, address, leaves):
        """Plugs a machine into those leaves, and installs the operator's present files on it."""
        holder = s.running["machine " + name] = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; read nothing"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        Hall.count += 1
        sh(f"ip link add m{Hall.count} master mgmt up type veth peer eth0 netns {holder.pid}")
        sh(f"ip link set lo up; ip link set eth0 up; ip address add {address}/24 dev eth0", *enter)
        ports = {f"p{Hall.count}x{n}": leaf for n, leaf in enumerate(leaves)}
        for n, (port, _leaf) in enumerate(ports.items(), 1):
            sh(f"ip link add {port} mtu 9000 up type veth peer eth{n} address {HOST_MAC} netns {holder.pid}\n"
               f"ip address add fe80::{s.segments()[name]:x}:1/64 dev {port} nodad")
        s.machines[name] = enter, ports
        s.install(name)

    def boot(s, name):
        """As the unit does."""
        enter, ports = s.machines[name]
        sh(f"{s.build}/weft setup --fabric {s.dir(name)} --interface " + ",".join(f"eth{n + 1}" for n in range(len(ports))), *enter)
        s.spawn(name, [*enter, s.build + "/weftd", "--fabric", s.dir(name)])

    def segments(s):
        first = {"leaf": 0x1000, "spine": 0x2000, "host": 0x8000}
        return {name: first[role] + int(n) for name, role, n in re.findall(r'"(.*)" \[function="(\w+)" number=(\d+)', s.must("cabling", "show"))}

    def number(s, host):
        return s.segments()[host] - 0x8000

    def configure_switches(s):
        """Gives them the routes of the operator's cabling."""
        known = s.segments()
        ports = [[port, known[leaf], known.get(name)] for name, (_, each) in s.machines.items() for port, leaf in each.items()]
        cables = [[known[a], known[b]] for a, b in re.findall(r'"([^"]*)" -- "([^"]*)"', s.must("cabling", "show"))]
        if "forwarder" in s.running:
            s.running["forwarder"].stdin.write(json.dumps([ports, cables]).encode() + b"\n")
        else:
            s.running["forwarder"] = subprocess.Popen([sys.executable, __file__], stdin=subprocess.PIPE, bufsize=0)
            s.configure_switches()


def forward():
    header = 10  # PACKET_VNET_HDR, which carries the state of the checksum.
    sockets, leaf_of, routes, cables = {}, {}, {}, set()
    while True:
        for ready in select.select([sys.stdin, *leaf_of], [], [])[0]:
            if ready is sys.stdin:
                if not (line := sys.stdin.readline()):
                    return
                ports, pairs = json.loads(line)
                for port in {port for port, _, _ in ports} - set(sockets):
                    sockets[port] = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
                    sockets[port].setsockopt(263, 15, 1)
                    sockets[port].setsockopt(socket.SOL_SOCKET, 33, 4 << 20)
                    sockets[port].bind((port, 0x86DD))
                leaf_of = {sockets[port]: leaf for port, leaf, _ in ports}
                routes = {(leaf, host): sockets[port] for port, leaf, host in ports}
                cables = {frozenset(pair) for pair in pairs}
                continue
            try:
                frame = bytearray(ready.recv(65536))
                at = header + 14 + 24
                path = [each for each in struct.unpack_from(">6H", frame, at + 4) if each]
                if frame[at:at + 4] != b"\xfc\xbb\xbb\0" or len(path) < 2 or path[0] != leaf_of.get(ready):
                    continue
                if all(frozenset(hop) in cables for hop in zip(path, path[1:])) and (out := routes.get((path[-2], path[-1]))):
                    frame[at + 4:at + 16] = struct.pack(">H10x", path[-1])
                    frame[header:header + 12] = bytes.fromhex(HOST_MAC.replace(":", "") + "020000000002")
                    out.send(frame)
            except OSError:
                pass


if __name__ == "__main__":
    forward()
