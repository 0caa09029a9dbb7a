"""The Debian package and its units, under the real systemd."""
import re
from types import SimpleNamespace

import pytest

from fabrics import wait_for

USER = "alice"
PYTHON = "PYTHONPATH=/shared/python /opt/torch/bin/python"

# One rank of two, which sums until the file /shared/stop exists, and checks every sum.
RANK = """
import os, sys, numpy, weft
rank = int(sys.argv[1])
with weft.connect() as client, client.join(bytes(range(16)), rank, [0, 1], timeout=100) as group:
    step, stop = 0, 0
    while not stop:
        tensor = numpy.full(100_000, step + rank, numpy.int32)
        tensor[0] = os.path.exists("/shared/stop")
        total = group.allreduce(tensor).wait()
        assert (total[1:] == 2 * step + 1).all()
        step, stop = step + 1, total[0]
        with open(f"/shared/steps{rank}", "a") as steps:
            steps.write(".")
"""


def main_pid(machine, unit):
    return machine.run(f"systemctl show --value --property MainPID {unit}").strip()


def test_all_of_it_loads_on_a_bare_system(cluster):
    bare = cluster.switches
    assert "not found" not in bare.run(
        "ldd /usr/bin/weft /usr/bin/weftd /usr/bin/weft-controller /usr/lib/libweft.so "
        "/usr/lib/libnccl-net-weft.so")
    assert bare.run("weft --version").split()[1] == bare.run("dpkg-query -Wf '${Version}' weft")
    assert bare.run("systemd-analyze verify /usr/lib/systemd/system/weft*.service") == ""


def test_a_private_file_crosses_and_stays_private(cluster):
    for user, folder in ("alice", "users/2001"), ("root", "received"):
        cluster.node0.run(f"""umask 077; head -c 3000000 /dev/urandom >/shared/{user}
            weft send /shared/{user} --to host1 --as weights""", user)
        cluster.node1.run(f"cmp /shared/{user} /run/weft/{folder}/weights", user)
        assert "denied" in cluster.node1.run(f"cat /run/weft/{folder}/weights", "bob", status=1)
    assert "denied" in cluster.node0.run("cat /etc/weft/key", "alice", status=1)
    assert "denied" in cluster.node0.run("weft send /etc/weft/key --to host1", "alice", status=2)


@pytest.mark.parametrize("mode, stays", [(600, True), (644, False)])
def test_a_tenants_file_outlives_the_sending_daemon(cluster, mode, stays):
    """A daemon that has restarted gets the file from the application, or opens it if it can."""
    name = f"large{mode}"
    cluster.switches.run("tc qdisc add dev eth0 root tbf rate 40mbit burst 1mb latency 100ms")
    cluster.node0.run(f"head -c 50000000 /dev/urandom >/shared/{name}; chmod {mode} /shared/{name}", USER)
    sender = cluster.node0.start(
        f"echo $$; exec weft send /shared/{name} --to host1 --id {name} --timeout 100s", USER)
    process = sender.stdout.readline()

    def state():
        return cluster.node0.run(f"weft send --ask --to host1 --id {name}", USER, status=None)

    wait_for(lambda: re.match("partial: [1-9]", state()), "the first bytes")
    cluster.switches.run("tc qdisc change dev eth0 root tbf rate 1mbit burst 1mb latency 100ms")
    if not stays:
        cluster.node0.run(f"kill {process}", USER)
    cluster.node0.run("systemctl kill --signal KILL weft")
    cluster.node1.run(f"test ! -e /run/weft/users/2001/{name}")
    cluster.switches.run("tc qdisc delete dev eth0 root")
    output = sender.communicate()[0]
    assert sender.returncode == 0 or not stays, output
    wait_for(lambda: state().startswith("saved"), "the file")
    cluster.node1.run(f"cmp /shared/{name} /run/weft/users/2001/{name}", USER)


def test_a_job_outlives_a_crash_and_an_upgrade_of_every_machine(cluster):
    (cluster.shared / "rank.py").write_text(RANK)
    ranks = [machine.start(f"{PYTHON} /shared/rank.py {rank}", USER)
             for rank, machine in enumerate([cluster.node0, cluster.node1])]
    steps = cluster.shared / "steps0"

    def advance():
        def done():
            assert ranks[0].poll() is None, ranks[0].stdout.read()
            return steps.stat().st_size if steps.exists() else 0
        goal = done() + 3
        wait_for(lambda: done() >= goal, "the job's steps")

    advance()
    cluster.node1.run("systemctl kill --signal KILL weft")
    advance()
    for machine, unit in [(cluster.node0, "weft"), (cluster.node1, "weft"),
                          (cluster.head, "weft-controller"), (cluster.switches, "weft-testbed")]:
        before = main_pid(machine, unit)
        machine.run("dpkg --install /shared/weft.deb")
        assert main_pid(machine, unit) not in (before, "0")
        advance()
    (cluster.shared / "stop").touch()
    assert [(rank.communicate()[0], rank.returncode) for rank in ranks] == [("", 0)] * 2


def test_no_tenant_can_take_the_ports_of_a_daemon_that_is_stopped(cluster: SimpleNamespace) -> None:
    node = cluster.node1
    ports = set(re.findall(r':(\d+) .*"weftd"', node.run("ss --udp --listening --numeric --processes")))
    assert ports
    node.run("systemctl stop weft")
    try:
        for port in ports:
            take = f"import socket; socket.socket(type=socket.SOCK_DGRAM).bind(('', {port}))"
            assert "in use" in node.run(f'{PYTHON} -c "{take}"', USER, status=1)
    finally:
        node.run("systemctl start weft")
    cluster.node0.run("weft send /etc/hostname --to host1 --as returned --timeout 100s", USER)


def test_root_rotates_the_key_of_daemons_without_privilege(cluster):
    key = cluster.shared / "fabric/key"
    old = key.read_text()
    # Each run takes one of the three steps, and then asks for the file to be copied.
    for _ in range(3):
        assert "Copy /etc/weft/key" in cluster.head.run(
            "weft key rotate --fabric /etc/weft --timeout 1s", status=1)
        cluster.head.run("cp /etc/weft/key /shared/fabric")
        for machine in cluster.node0, cluster.node1, cluster.switches:
            machine.run("install -o weft -g weft -m 600 /shared/fabric/key /etc/weft")
        wait_for(lambda: "all agree" in cluster.head.run(
            "weft key --fabric /etc/weft && echo all agree", status=None), "every node to read the key")
    assert key.read_text() != old and "+" not in cluster.head.run("weft key --fabric /etc/weft")
    cluster.node1.run("systemctl restart weft")
    cluster.node0.run("weft send /etc/hostname --to host1 --as rotated --timeout 100s", USER)
    assert "denied" in cluster.head.run("cat /etc/weft/key", USER, status=1)


def test_a_purge_keeps_files_that_were_received_in_the_fabrics_own_folder(cluster):
    cluster.node0.run("""unshare --mount sh -ec '
        mount -t tmpfs none /etc/weft
        mkdir -p /etc/weft/host0/state/received
        touch /etc/weft/key /etc/weft/host0/state/received/kept
        /var/lib/dpkg/info/weft.postrm purge
        test ! -e /etc/weft/key -a -e /etc/weft/host0/state/received/kept'""")


def test_a_purge_stops_the_daemon_and_keeps_received_files(cluster):
    cluster.node1.run("weft send /etc/hostname --to host0 --as kept", USER)
    cluster.node0.run("""dpkg --purge weft
        test ! -e /etc/weft -a ! -e /run/weft -a ! -e /usr/bin/weftd
        test -n "$(find /var/lib/weft -name kept)"
        dpkg --install /shared/weft.deb
        install -o weft -g weft -m 600 /shared/fabric/* /etc/weft
        systemctl enable --now weft""")
    cluster.node1.run("weft send /etc/hostname --to host0 --as again --timeout 100s", USER)
