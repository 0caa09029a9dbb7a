"""Fabrics that come from a cabling plan, whose hosts have real names."""
import re
import shutil

from fabrics import Fabric, place_nodes
from operating import free_address, wait_for_status

SMALL_ROOM = ["--leaves", 4, "--spines", 3, "--hosts-per-leaf", 3]


def drawing(cables, attributes=None):
    """DOT, from cables written as "leaf-a:swp1 gpu-1:eth1", and each node's attributes."""
    lines = [f'  "{node}" [{text}]' for node, text in (attributes or {}).items()]
    lines += ["  " + " -- ".join('"' + end.replace(":", '":"') + '"' for end in cable.split()) for cable in cables]
    return "\n".join(["graph hall {", *lines, "}", ""])


def without(cables, *nodes):
    return [cable for cable in cables if not any(f"{node}:" in cable for node in nodes)]


class Hall(Fabric):
    def numbers(self, *names):
        """What weft_host() gives on each of these hosts, or on all, by name."""
        text = (self.directory / "cabling.toml").read_text()
        known = {name: int(number) for number, name in re.findall(r'number = "host(\d+)", name = "(.*?)"', text)}
        return [known[name] for name in names] if names else known

    def socket(self, host):
        name = host if isinstance(host, str) else {number: name for name, number in self.numbers().items()}[host]
        return self.directory / name / "socket"

    def write_plan(self, cables, attributes=None):
        path = self.directory.with_name(self.directory.name + ".dot")
        path.write_text(drawing(cables, attributes))
        return path

    def update(self, cables, attributes=None):
        return self.run("cabling", "update", self.write_plan(cables, attributes)).stdout

    def apply(self, *options, status=0):
        return self.run("cabling", "apply", "--timeout", "100s", *options, status=status)


def loopback():
    return free_address().split(":")[0]


def split_off_switches(hall):
    """Puts them on a machine of their own, and keeps a copy of the directory as it then is."""
    place_nodes(hall.directory, [(loopback(), nodes) for nodes in ["leaf0-3 spine0-2", "controller host0-11"]])
    shutil.copytree(hall.directory, hall.directory.with_name("old"), ignore=shutil.ignore_patterns("new-fabric"))


def start(hall, program, *arguments):
    return hall.spawn(hall.program.with_name(program), *arguments, stderr=None)


def stop(process):
    process.kill()
    process.wait()


def wait_for_hosts(hall, count):
    wait_for_status(hall, lambda status: status.get("controller", {}).get("hosts_in_sync") == count
                    == status["fabric"]["hosts"], f"{count} hosts")
