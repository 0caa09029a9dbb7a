"""Network namespaces for tests, which need root."""
import contextlib
import os
import subprocess

import pytest

from fabrics import PATIENCE

TOOLS = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
CAN_MAKE_NAMESPACES = subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0
needs_root = pytest.mark.skipif(not CAN_MAKE_NAMESPACES, reason="network namespaces need root")

# The user stays the same, so that the build can still be read.
WITHOUT_PRIVILEGE = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []


class Namespace:
    def __init__(self, path):
        self.path = path
        self.enter = ["nsenter", f"--net={path}"]

    def run(self, script):
        done = subprocess.run([*self.enter, "sh", "-ec", script], env=TOOLS, capture_output=True,
                              text=True, timeout=PATIENCE)
        assert done.returncode == 0, f"{script}: {done.stderr}"
        return done.stdout

    def counter(self, name):
        return int(dict(line.split() for line in self.run("cat /proc/net/snmp6").splitlines())[name])


@contextlib.contextmanager
def new_namespace():
    with subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; read nothing"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        yield Namespace(f"/proc/{holder.pid}/ns/net")


def namespace_of(fabric, node):
    """On kernel switches."""
    return Namespace(fabric.directory / node / "netns")
