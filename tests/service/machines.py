"""Fresh Debian systems that run systemd, each in namespaces of its own, on one private network."""
import os
import signal
import subprocess
from pathlib import Path

from fabrics import PATIENCE, wait_for

HERE = Path(__file__).parent
ENVIRONMENT = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "LANG": "C.UTF-8"}


def own_control_group():
    """The folder of this process's cgroup, in the second version of that hierarchy."""
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    top = next(mount[1] for mount in mounts if mount[2] == "cgroup2")
    return Path(top + Path("/proc/self/cgroup").read_text().split("0::")[1].strip())


class Machine:
    def __init__(self, name, system, folder, shares):
        self.name = name
        (folder / name).mkdir()
        # systemd takes over the cgroup that it starts in, so it gets a new one inside ours.
        self._group = own_control_group() / f"weft-test-{os.getpid()}-{name}"
        self._group.mkdir()
        self._holder = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", "unshare", "--kill-child", "--mount", "--pid", "--net",
             "--uts", "--ipc", "--cgroup", HERE / "boot.sh", system, folder / name, name, *shares],
            env=ENVIRONMENT, stdin=subprocess.DEVNULL, preexec_fn=lambda: self._join(self._group))  # noqa: PLW1509
        self.pid = wait_for(self._systemd, f"systemd on {name}")
        wait_for(lambda: self.run("systemctl is-system-running", status=None).strip()
                 in ("running", "degraded"), f"{name} to boot")

    @staticmethod
    def _join(group):
        (group / "cgroup.procs").write_text("0")

    def _systemd(self):
        holder = self._holder.pid
        assert self._holder.poll() is None, f"{self.name} did not boot"
        for child in Path(f"/proc/{holder}/task/{holder}/children").read_text().split():
            if Path(f"/proc/{child}/comm").read_text() == "systemd\n":
                return int(child)
        return None

    def start(self, script, user="root"):
        """Starts a shell script there. Its errors go to its output."""
        return subprocess.Popen(
            ["nsenter", "--target", str(self.pid), "--all", "setpriv", "--reuid", user, "--regid", user,
             "--init-groups", "--reset-env", "bash", "-ec", script],
            env=ENVIRONMENT, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT)

    def run(self, script, user="root", status=0):
        """Returns the output of a script, which must exit with `status` unless that is None."""
        process = self.start(script, user)
        output = process.communicate(timeout=3 * PATIENCE)[0]
        assert status in (None, process.returncode), f"{user}@{self.name}: {script}\n{output}"
        return output

    def plug_into(self, network, address):
        network.run(f"ip link add {self.name} type veth peer eth0 netns {self.pid}\n"
                    f"ip link set {self.name} master bridge0 up")
        self.run(f"ip address add {address}/24 dev eth0; ip link set eth0 up")

    def close(self):
        os.kill(self.pid, signal.SIGKILL)  # The kernel then ends all that is in its namespace.
        self._holder.wait()
        for folder, _, _ in os.walk(self._group, topdown=False):
            os.rmdir(folder)
