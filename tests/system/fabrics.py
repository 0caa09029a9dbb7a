"""Drives a fabric of real processes as a user would: through the weft program."""
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path
from unittest import SkipTest

# Only a hang takes this long, even on two busy cores. Tests assert outcomes, never times.
PATIENCE = 120


def wait_for(condition, what="the condition"):
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + PATIENCE
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
    return value


def place_nodes(directory, machines):
    """Replaces the machines in a fabric's cluster file. Each is an address and the nodes that run there."""
    path = directory / "cluster.toml"
    path.write_text(path.read_text().split("[[machine]]")[0] + "".join(
        f'[[machine]]\naddress = "{address}"\nnodes = "{nodes}"\n' for address, nodes in machines))


def make_like_an_old_release(directory: Path) -> None:
    """Takes out of a stopped fabric what releases up to 0.3 did not write: its id, and its marks on the disks."""
    for path in directory.glob("*.toml"):
        path.write_text(re.sub(r'(?m)^(id|fabric) = ".*\n', "", path.read_text()))
    for mark in [path for kind in ("fabric", "adopted", "state-of", "state-under", "state-with", "host-of") for path in directory.rglob(f"{kind}-*")]:
        mark.unlink()


class Fabric:
    def __init__(self, program, directory):
        self.program = program
        self.directory = directory
        self.launcher = None
        self.lacks_its_switches = False  # The test asked for some, and `pytest --ip` left them out.
        self._children = []

    def need_switches(self, why: str) -> None:
        if self.lacks_its_switches:
            raise SkipTest(f"needs switches: {why}")

    def socket(self, host):
        """Where applications reach the daemon of a host, given by number."""
        return self.directory / f"host{host}" / "socket"

    def environment(self, host=None):
        """What makes a command use this fabric, and an application that host."""
        environment = os.environ | {"WEFT_FABRIC": str(self.directory)}
        return environment if host is None else environment | {"WEFT_SOCKET": str(self.socket(host))}

    def spawn(self, *command, host=None, **options):
        """Starts any program, with its output piped. It outlives neither the test nor pytest."""
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True,
                   "env": self.environment(host), **options}
        self._children.append(
            subprocess.Popen(["setpriv", "--pdeathsig", "TERM", *map(str, command)], **options))
        return self._children[-1]

    def start(self, *arguments, **options):
        """Starts a command of weft."""
        if re.match(r"drain|undrain|trace|capture|cabling|fault .*\b(leaf|spine)\d", " ".join(map(str, arguments))):
            self.need_switches(f"`weft {arguments[0]}` acts on them or their links")
        return self.spawn(self.program, *arguments, **options)

    def run(self, *arguments, status=0, **options):
        """Runs a command of weft, which must exit with `status` unless that is None."""
        process = self.start(*arguments, **options)
        output, errors = process.communicate(timeout=PATIENCE)
        assert status in (None, process.returncode), (
            f"{process.args[3:]} exited with {process.returncode}:\n{output}\n{errors}")
        return subprocess.CompletedProcess(arguments, process.returncode, output, errors)

    def json(self, *arguments):
        return json.loads(self.run(*arguments, "--json").stdout)

    def up(self, *options, under=()):
        words = "up", "--foreground", *options
        self.launcher = self.spawn(*under, self.program, *words, stderr=None) if under else self.start(*words, stderr=None)
        assert " is up" in self.launcher.stdout.readline(), "the fabric did not come up"

    def send_file(self, path, sender, receiver):
        self.run("send", path, "--from", f"host{sender}", "--to", f"host{receiver}")

    def received(self, host, name):
        return self.directory / f"host{host}" / "state/received" / name

    def pid(self, node, launcher=None):
        """The process of a node such as "host1", or None while it has none."""
        if node.startswith(("leaf", "spine")):
            self.need_switches("it acts on their processes")
        for children in Path(f"/proc/{(launcher or self.launcher).pid}/task").glob("*/children"):
            for child in children.read_text().split():
                try:
                    if node in Path(f"/proc/{child}/cmdline").read_text().split("\0"):
                        return int(child)
                except OSError:
                    continue
        return None

    def close(self):
        for process in reversed(self._children):
            process.terminate()
            process.send_signal(signal.SIGCONT)
            try:
                process.wait(timeout=20)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
        # pytest shows this only if the test has failed.
        for log in sorted(self.directory.glob("*/log")):
            print(f"--- {log.parent.name}", *log.read_text(errors="replace").splitlines()[-10:],
                  sep="\n")
