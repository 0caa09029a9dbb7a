"""The Debian package and its units, under the real systemd."""
from fabrics import wait_for

USER = "weft"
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


def test_a_file_crosses_from_service_to_service(cluster):
    cluster.node0.run("head -c 3000000 /dev/urandom >/shared/weights\n"
                      "weft send /shared/weights --to host1", USER)
    cluster.node1.run("cmp /shared/weights /run/weft/received/weights", USER)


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


def test_a_purge_stops_the_daemon_and_keeps_received_files(cluster):
    cluster.node1.run("weft send /etc/hostname --to host0 --as kept", USER)
    cluster.node0.run("""dpkg --purge weft
        test ! -e /etc/weft -a ! -e /run/weft -a ! -e /usr/bin/weftd
        test -n "$(find /var/lib/weft -name kept)"
        dpkg --install /shared/weft.deb
        install -o weft -g weft -m 600 /shared/fabric/* /etc/weft
        systemctl enable --now weft""")
    cluster.node1.run("weft send /etc/hostname --to host0 --as again --timeout 100s", USER)
