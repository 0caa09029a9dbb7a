"""Fabrics that come from a cabling plan, whose hosts have real names."""
import re

from fabrics import Fabric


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
