"""A host's interface that goes away and comes back, as when its driver is reloaded."""
import re
import shutil

from fabrics import wait_for
from namespaces import namespace_of, needs_root, new_namespace
from operating import Job
from test_external_switches import described, machine, set_up, start_daemon  # noqa: F401


def give_another_index(host, interface):
    """An interface keeps its index in another namespace and back, unless that has been taken meanwhile."""
    index = int(host.run(f"ip -o link show {interface}").split(":")[0])
    with new_namespace() as away:
        host.run(f"ip link set {interface} netns {away.path}\n"
                 f"ip link add other index {index} type veth peer name others_peer index 500")
        away.run(f"ip link set {interface} netns {host.path}")


@needs_root
def test_a_job_goes_on_once_the_interface_is_set_up_again(make_fabric, tmp_path):
    fabric = make_fabric("--switches", "kernel")
    host0 = namespace_of(fabric, "host0")
    # `weft setup` is for external switches, so it gets a copy of the fabric that says so.
    copy = tmp_path / "external"
    copy.mkdir()
    for name in "key", "token":
        shutil.copy2(fabric.directory / name, copy)
    (copy / "cluster.toml").write_text((fabric.directory / "cluster.toml").read_text().replace('"kernel"', '"external"'))
    with Job(fabric, [0, 2, 1, 3]) as job:
        give_another_index(host0, "leaf0")
        host0.run(f"{fabric.program} setup host0 --interface leaf0 --fabric {copy}")
        wait_for(lambda: "event=interface_changed" in (fabric.directory / "host0/log").read_text(), "the new index")
        job.advance()


@needs_root
def test_every_lane_of_an_idle_daemon_without_privilege_follows_the_interface(described, machine):
    def bound_to():
        return [line.split()[3].split("%")[1].split(":")[0] for line in machine.run("ss -Huln").splitlines()
                if "fcbb" in line]

    settings = described.directory / "cluster.toml"  # On a small machine `weft init` gives one lane.
    settings.write_text(re.sub(r"(?m)^lanes = \d+", "lanes = 4", settings.read_text()))
    set_up(described, machine)
    daemon = start_daemon(described, machine)
    wait_for(described.socket(2).exists, "the daemon")
    wait_for(lambda: len(bound_to()) > 2, "the sockets of the check and of several lanes")
    give_another_index(machine, "eth1")
    set_up(described, machine)
    wait_for(lambda: bound_to().count("other") == 1, "all but the check's, which waits to be needed")
    assert bound_to().count("eth1") >= 2 and daemon.poll() is None


@needs_root
def test_a_port_that_was_set_up_for_one_plane_serves_once_there_are_two(described, machine):
    set_up(described, machine)
    settings = described.directory / "cluster.toml"
    settings.write_text(settings.read_text().replace("[fabric]\n", "[fabric]\nplanes = 2\n"))
    daemon = start_daemon(described, machine)
    wait_for(lambda: described.socket(2).exists() or daemon.poll() is not None, "the daemon")
    assert daemon.poll() is None and "%eth1" in machine.run("ss -Huln")
