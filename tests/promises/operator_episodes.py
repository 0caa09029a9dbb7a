"""Controllers, cabling plans, keys, and those who change them."""

import contextlib
import glob
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import time

from api import now
from episode import Sum, episode, needs_root, repeating, summing
from fabric import Fabric, look, until
from hall import Hall


@episode
def controller(checkout, rng, tally):
    """Under steady sums: a drain, a dead spine, and a controller and hosts that come back with old or empty disks."""
    with (
        Fabric(checkout, 3, 4, 2, "40Mbps", rng.choice([1, 3])) as fabric,
        repeating(summing(rng, fabric, tally, [7, 64], "with the controller down", count=1 << 16)),
    ):
        tally.hold(
            71,
            until(lambda: fabric.cli("status").returncode == 0, 3, 0.3)
            and fabric.cli("trace", "host0", "host99").returncode == 2,
            "exit statuses",
        )
        fabric.fault("kill", "controller", "--after", "2s", "--disk", rng.choice(["old", "empty"]))
        killed = now() + 2
        assert fabric.cli("drain", "spine0").returncode == 0
        fabric.fault("kill", "spine1")
        assert until(lambda: {f"leaf{i}>spine1" for i in range(3)} <= fabric.failed(), 30, 0.2)
        time.sleep(max(0.5, killed + 0.2 - now()))
        tally.hold(
            71,
            (status := fabric.cli("status")).returncode == 1 and "spine1" in status.stdout,
            "with no controller: " + status.stdout,
        )
        tally.hold(
            8,
            fabric.client(0).send_file("x", 77, fabric.source("s", 10)[0], "x", 2).wait() in ("REFUSED", "INVALID"),
            "a host that does not exist",
        )
        with fabric.capture(range(6)) as capture:
            for host in rng.sample(range(6), 6):
                fabric.fault("kill", f"host{host}", "--for", "50ms", "--disk", "empty")
                time.sleep(0.7)
            fabric.fault("heal", "controller")
            first = until(lambda: (s := fabric.json("status")).get("controller", {}).get("serving") and s, 30)
            time.sleep(1.5)
        tally.hold(
            [63, 65],
            bool(first) and first["drains"] == ["spine0"] and first["controller"]["members"] == 6,
            str(first and (first["drains"], first["controller"])),
        )
        on = [sum(p.spine == s for p in capture.data) for s in range(4)]
        assert on[2] > 100
        tally.hold(65, on[0] == 0, f"data packets by spine, of which 0 is drained: {on}")
        tally.hold(13, on[1] == 0, f"data packets by spine, of which 1 is dead: {on}")
        assert fabric.cli("drain", "spine2").returncode == 0
        tally.hold(60, fabric.cli("drain", "spine3").returncode == 1, "the last healthy spine was drained")
        assert fabric.cli("drain", "spine3", "--force").returncode == 0
        time.sleep(2)
        fabric.fault("kill", "controller")
        for host in range(6):
            fabric.fault("kill", f"host{host}", "--after", "300ms", "--for", "1s")
        time.sleep(3)


@episode
def move_host(checkout, rng, tally):
    """A host moves to another leaf and a new one takes its number, beside a running job."""

    def plan(path, places):
        with open(path, "w") as file:
            file.write(
                "graph g {\n"
                + "".join(f'"leaf{l}" -- "spine{s}"\n' for l in range(2) for s in range(2))
                + "".join(f'"leaf{l}" -- "{host}"\n' for host, l in places.items())
                + "}\n"
            )

    fabric = Fabric(checkout, 2, 2, 4, "50Mbps")
    path = fabric.root + "/plan.dot"
    plan(path, dict(a=0, b=0, c=1, d=1))
    fabric.arguments += ["--cabling", path]
    fabric.sock = lambda name: f"{fabric.dir}/{name}/socket"
    daemons = []

    def apply(places):
        plan(path, places)
        return fabric.cli("cabling", "update", path).returncode == 0 and fabric.cli(
            "cabling", "apply", "--force", "--timeout", "1s"
        )

    with fabric:
        try:
            a, c = fabric.client("a"), fabric.client("c")
            numbers = [a.find_host("a"), a.find_host("c")]
            gid = os.urandom(16)
            step = Sum(rng, [each.join(gid, i, numbers, 10) for i, each in enumerate((a, c))], 1 << 16)
            source, body = fabric.source("s", 5000)
            target = f"{fabric.dir}/d/state/received/f"
            with repeating(lambda: step.start().finish(tally, 68, "while a host moves")):
                b = fabric.client("b")
                assert b.send_file("f", b.find_host("d"), source, "f", 5).wait() == "OK"
                os.unlink(target)
                old = a.find_host("b")
                b.close()
                fabric.fault("kill", "b")
                apply(dict(a=0, b=1, c=1, d=1))
                apply(dict(a=0, e=0, b=1, c=1, d=1))
                daemons = [
                    subprocess.Popen(
                        [checkout + "/build/weftd", "--fabric", fabric.dir, name], stderr=subprocess.DEVNULL
                    )
                    for name in "be"
                ]
                b, e = fabric.client("b"), fabric.client("e")
                request = b.send_file("f", b.find_host("d"), source, "f", 10)
                tally.hold(69, request.wait() == "OK" and not look(target), f"the moved host's retry: {request}")
                request = a.send_file("g", old, source, "g", 2)
                request.wait()
                tally.hold(
                    69, not look(f"{fabric.dir}/e/state/received/g"), f"the number's new holder got a file: {request}"
                )
                request = e.send_file("f", e.find_host("d"), source, "f", 10)
                tally.hold(
                    [68, 69], request.wait() == "OK" and look(target) == body, f"the new host's own identity: {request}"
                )
        finally:
            for each in daemons:
                each.kill()
                each.wait()


def write_plan(path, hosts, more=""):
    """Of two leaves and the spines `spine01` and `spine02`. `hosts` gives each host's leaf."""
    cables = [(f"leaf0{leaf}", f"spine0{spine}") for leaf in (1, 2) for spine in (1, 2)] + [
        (f"leaf0{leaf}", name) for name, leaf in hosts.items()
    ]
    pathlib.Path(path).write_text(
        "graph hall {\n" + "".join(f'"{one}" -- "{other}"\n' for one, other in cables) + more + "}\n"
    )
    return path


@episode
def stale_names(checkout, rng, tally):
    """Names look like numbers, and one leaves the plan. Then a host is renamed, and its daemon restarts before its folder has been."""
    fabric, places = Fabric(checkout, 2, 2, 2, "100Mbps"), dict(host01=1, host02=1, host03=2, host04=2)
    fabric.arguments += ["--cabling", write_plan(fabric.root + "/plan.dot", places)]

    def apply(more=""):
        fabric.must("cabling", "update", write_plan(fabric.root + "/plan.dot", places, more))
        done = fabric.cli("cabling", "apply", "--force", "--timeout", "1s")
        assert re.search("is in force|is saved", done.stdout), done

    def send(name, to, *what):
        return fabric.cli(
            "send", *(what or (path, "--as", name)), "--id", name, "--from", "host01", "--to", to, "--timeout", "3s"
        ).returncode

    def holders(name):
        return glob.glob(f"{fabric.dir}/*/state/received/{name}")

    with fabric:
        path = fabric.source("s", 5000)[0]
        fabric.fault("kill", "host03")
        del places["host03"]
        apply()
        for name in "host03", "host3", "host1", "3":
            tally.hold(
                [1, 8],
                send("for-" + name, name) != 0 and not holders("for-" + name),
                f"a file for {name}, which the plan lacks, is in {holders('for-' + name)}",
            )
        for name in "spine1", "spine0", "leaf0-spine1":
            tally.hold(
                65,
                fabric.cli("drain", name).returncode != 0,
                f"{name} is not in the plan, and draining it drained {fabric.json('status')['drains']}",
            )
            fabric.cli("undrain", name)
        assert send("taken", "host04") == send("cancelled", "host04", "--cancel") == 0
        os.unlink(holders("taken")[0])
        places["vault"] = places.pop("host04")
        fabric.fault("kill", "host04")
        apply('"vault" [formerly="host04"]\n')
        with subprocess.Popen(
            [checkout + "/build/weftd", "--fabric", fabric.dir, "vault"], stderr=subprocess.DEVNULL
        ) as daemon:
            try:
                time.sleep(2)
                for name, promise in ("taken", 43), ("cancelled", 46):
                    send(name, "vault")
                    tally.hold([promise, 69], not holders(name), f"the {name} file appeared on the renamed host")
            finally:
                daemon.kill()


@episode
def bad_plans(checkout, rng, tally):
    """A running fabric is offered cabling plans with one mistake, and with two."""
    fabric, places = Fabric(checkout, 2, 2, 2, "100Mbps"), dict(a=1, b=1, c=2)
    path = write_plan(fabric.root + "/plan.dot", places)
    fabric.arguments += ["--cabling", path]
    mistakes = [
        '"leaf02" -- "a"\n',
        '"spine01" -- "spine02"\n',
        '"b" -- "c"\n',
        '"leaf01" -- "leaf02"\n',
        '"c" [number=99]\n',
    ]
    with fabric:
        before, line = fabric.must("cabling", "show"), len(pathlib.Path(path).read_text().splitlines())
        for chosen in [[each] for each in mistakes] + [mistakes[1:3]]:
            done = fabric.cli("cabling", "update", write_plan(path, places, "".join(chosen)))
            lines = re.findall(r"(?:plan\.dot:|line )(\d+)", done.stderr)
            tally.hold(
                70,
                done.returncode != 0 and len(set(lines)) >= len(chosen) and fabric.must("cabling", "show") == before,
                f"{chosen} from line {line}: {done.returncode} {done.stderr}",
            )


@needs_root
def miswiring(checkout, rng, tally):
    """`weft check` on a sound network, and with a dead cable, one dead direction and a wrong MTU."""
    with Hall(checkout, 3, 3, 2, "10Gbps") as fabric:

        def findings():
            return json.loads(fabric.cli("check", "--priority", "none", "--json").stdout)["findings"]

        tally.hold(70, not (found := findings()), f"with no mistake: {found}")
        for kind, between, over in ("dead_cable", "-", "0B"), ("one_way", ">", "0B"), ("mtu", "-", "1500B"):
            ends = f"leaf{rng.randrange(3)}", f"spine{rng.randrange(3)}"
            with fabric.suffering("blackhole", between.join(ends), {"--over": over}):
                found = findings()
            tally.hold(
                70,
                [each["kind"] for each in found] == [kind] and all(end in str(found[0]["subjects"]) for end in ends),
                f"{kind} at {ends}: {found}",
            )


@needs_root
def stale_operator(checkout, rng, tally):
    """A second operator's copy of the files is from before a rotation and a recabling, and is used beside a running job."""
    with (
        Hall(checkout, 2, 3, 1, "10Gbps") as fabric,
        repeating(summing(rng, fabric, tally, [67, 68], "beside two operators", count=1 << 12, timeout=30)),
    ):

        def holders():
            return fabric.json("key")["holders"]

        def update(plan, files):
            pathlib.Path(fabric.root, "plan.dot").write_text(plan)
            return fabric.cli("cabling", "update", fabric.root + "/plan.dot", files=files)

        shutil.copytree(fabric.machine("operator"), fabric.machine("second"))
        [retired], whole = holders(), fabric.must("cabling", "show")
        fabric.must("key", "rotate")
        tally.hold(67, retired not in holders(), "a rotation kept the key")
        update(re.sub(r'.*"spine2".*\n', "", whole), "operator")
        fabric.must("cabling", "apply")
        for leaf, spine in ("leaf0", "spine0"), ("leaf1", "spine0"), ("leaf1", "spine1"):
            update(re.sub(rf'.*"{leaf}".* -- "{spine}".*\n', "", whole), "second")
            done = fabric.cli("cabling", "apply", files="second")
            tally.hold(
                68,
                "spine2" not in fabric.cli("trace", "host0", "host1").stdout,
                f"a stale copy brought back a spine that was removed: {done.stdout}",
            )
        fabric.cli("key", "rotate", "--timeout", "2s", files="second")
        time.sleep(1.5)
        tally.hold(67, retired not in holders(), "a stale copy brought back the retired key")


@needs_root
def blank_witness(checkout, rng, tally):
    """The controller and one host lose their disks, while all hosts that remember a drain are frozen."""
    for disk in "old", "empty":
        with Hall(checkout, 3, 3, 1, "10Gbps") as fabric:
            fabric.must("drain", "leaf0>spine0")
            with fabric.paused("host0"), fabric.paused("host1"):
                with fabric.killed("controller", disk), fabric.killed("host2", "empty"):
                    pass
                time.sleep(5)
                tally.hold(
                    65,
                    fabric.cli("drain", "leaf1>spine0", "--timeout", "1s").returncode != 0,
                    "a drain was confirmed while two hosts were frozen",
                )
            status = until(
                lambda: (each := fabric.json("status")).get("controller", {}).get("hosts_in_sync") == 3 and each, 30
            )
            tally.hold(
                [63, 65],
                status and "leaf0>spine0" in status["drains"],
                f"with an {disk} disk: {status and status['drains']}",
            )


@needs_root
def standbys(checkout, rng, tally):
    """Two controllers and three members of etcd. The leader is killed, frozen or cut off from the hosts, or a member is frozen, while an operator drains."""
    with (
        Hall(checkout, 2, 4, 1, "10Gbps", controllers=2, etcd=3) as fabric,
        repeating(summing(rng, fabric, tally, 7, "while leaders change", count=1 << 12)),
    ):

        @contextlib.contextmanager
        def cut_off(node):
            routes = [f"blackhole {fabric.address[each]}" for each in fabric.daemons]
            for route in routes:
                fabric.shell(node, "ip route add " + route)
            yield
            for route in routes:
                fabric.shell(node, "ip route del " + route)

        def leader():
            def is_serving(node):
                changes = re.findall(r"event=changed state=(\w+)", pathlib.Path(fabric.dir, node, "log").read_text())
                return changes[-1:] == ["serving"]

            return until(lambda: [node for node in fabric.controllers if is_serving(node)], 20)[0]

        def insist(*words):
            return until(lambda: fabric.cli(*words, "--timeout", "1s").returncode == 0, 20)

        def drains():
            return until(lambda: (each := fabric.json("status")).get("controller", {}).get("serving") and each, 20)[
                "drains"
            ]

        for suffering, victim in rng.sample(
            [
                (fabric.killed, None),
                (fabric.paused, None),
                (cut_off, None),
                (fabric.paused, "etcd0"),
                (fabric.paused, "etcd1"),
            ],
            5,
        ):
            victim = victim or leader()
            text, spines = f"{victim} {suffering.__name__}", sorted(rng.sample([f"spine{n}" for n in range(4)], 2))
            with suffering(victim):
                began = now()
                is_served = tally.hold(
                    66, all(insist("drain", spine) for spine in spines), f"{text}: no drain was confirmed in 20 s"
                )
                tally.note(f"{text}: two drains took {now() - began:.1f} s")
            time.sleep(2)
            if is_served:
                tally.hold([65, 66], drains() == spines, lambda: f"{text}: {drains()} in place of {spines}")
                with contextlib.ExitStack() as all_down:  # Then only etcd remembers.
                    for node in fabric.daemons + fabric.controllers:
                        all_down.enter_context(fabric.killed(node, "empty"))
                tally.hold(
                    [65, 66],
                    drains() == spines,
                    lambda: f"{text}, and then all restarted: {drains()} in place of {spines}",
                )
            for spine in spines:
                assert insist("undrain", spine)


@needs_root
def rolling_restart(checkout, rng, tally):
    """Every node is stopped and started in turn under a job. Then a host comes back with another key, and with another cluster file."""
    with Hall(checkout) as fabric:
        with repeating(summing(rng, fabric, tally, [24, 72], "a rolling restart")):
            for node in rng.sample(fabric.daemons + fabric.controllers, fabric.hosts + 1):
                pid = fabric.signal(node, signal.SIGTERM)
                tally.hold(72, until(lambda: fabric.pid(node) not in (None, pid), 10), f"{node} did not stop")
                time.sleep(1)
        changes = dict(
            key=lambda text: re.sub("[0-9a-f]{32}", "ab" * 16, text, count=1),
            cluster=lambda text: text.replace('buffer = "1MiB"', 'buffer = "2MiB"'),
        )
        for word, name in ("key", "key"), ("cluster", "cluster.toml"):
            path = pathlib.Path(fabric.machine("host1"), name)
            right = path.read_text()

            def problems():
                return fabric.json("status").get("problems", [])

            with fabric.killed("host1"):
                path.write_text(changes[word](right))
            tally.hold(
                72,
                until(lambda: any("host1" in str(each) and word in str(each) for each in problems()), 15, 0.3),
                lambda: f"host1 has another {name}: {problems()}",
            )
            with fabric.killed("host1"):
                path.write_text(right)
            time.sleep(2)


@needs_root
def first_plan(checkout, rng, tally):
    """A fabric that was made without a cabling plan is given the one that `weft cabling show` prints, beside a running job."""
    with Hall(checkout, has_plan=False) as fabric, repeating(summing(rng, fabric, tally, 68, "beside a first plan")):
        pathlib.Path(fabric.root, "plan.dot").write_text(re.sub(r'.*"spine2".*\n', "", fabric.must("cabling", "show")))
        fabric.must("cabling", "update", fabric.root + "/plan.dot")
        done = fabric.cli("cabling", "apply")
        time.sleep(3)
        status = fabric.cli("status")
        text = f"apply: {done.stdout} status: {status.stdout} {status.stderr}"
        tally.hold(68, done.returncode == 0 and "4 of 4 hosts answer" in status.stdout, text)
        tally.hold(71, status.returncode == 0, text)
