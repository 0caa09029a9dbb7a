"""Random histories of an operator undo nothing that was confirmed, and put no data on what was called drained.

WEFT_HISTORIES=100-199 draws other seeds, and longer histories. With WEFT_UPGRADE_FROM=PATH, the `weft` of an earlier release,
each begins on that release, and is upgraded on its way as docs/operations.md says.
"""
import json
import os
import random
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from fabrics import PATIENCE, place_nodes, wait_for
from halls import Hall, loopback, stop
from operating import request, wait_for_status
from packets import capture, is_data
from test_controller import etcd  # noqa: F401
from test_old_records import hall  # noqa: F401
from test_wrong_files import give_another_salt

RACKS = {"a": ["gpu1", "gpu2"], "b": ["gpu3", "gpu4"]}
HOSTS = RACKS["a"] + RACKS["b"]
FIRST_SEED, LAST_SEED = map(int, os.environ.get("WEFT_HISTORIES", "0-1").split("-"))
ROUNDS = 3 if "WEFT_HISTORIES" in os.environ else 1
EARLIER_RELEASE = os.environ.get("WEFT_UPGRADE_FROM")
ALL_KEYS = {"key": "AA==", "range_end": "AA=="}


def give_another_id(files: Path) -> None:
    for name, key in ("cluster.toml", "id"), ("cabling.toml", "fabric"):
        rest = re.sub(rf'(?m)^{key} = ".*\n', "", (files / name).read_text())
        (files / name).write_text(f'{key} = "0123456789abcdef"\n{rest}')


class Site:
    """Two machines, each with its own copy of the fabric's files, and a third for the switches."""

    def __init__(self, hall: Hall, draw: random.Random, etcd_url: str | None) -> None:
        self.hall, self.etcd_url, self.latest = hall, etcd_url, hall.program
        hall.program = Path(EARLIER_RELEASE or hall.program)
        self.is_rolling = " 0.4." in hall.run("--version").stdout
        self.planes = ["red", "blue"][:draw.choice([1, 2, 2]) if self.is_rolling else 1]
        self.spines = {f"{plane}_spine_{letter}" for plane in self.planes for letter in "xyz"}
        self.controllers = ["controller", "controller1"][:2 if etcd_url else 1]
        cut, hosts = draw.randint(1, 3), draw.sample(HOSTS, 4)
        self.machines = {hall.directory.with_name("first"): self.controllers[:1] + hosts[:cut],
                         hall.directory.with_name("second"): self.controllers[1:] + hosts[cut:]}
        self.programs = dict.fromkeys(HOSTS + self.controllers, hall.program)
        self.processes: dict[str, subprocess.Popen] = {}
        hall.run("init", "--cabling", hall.write_plan(self.cables()), "--leaves", 2, "--spines", 4, "--hosts-per-leaf", 2,
                 "--link-rate", "100Mbps", "--state-root", hall.directory, "--port", 17000,
                 *(["--etcd", etcd_url, "--controllers", 2] if etcd_url else []), loopback())
        switches = f"leaf0-{2 * len(self.planes) - 1} spine0-{4 * len(self.planes) - 1}"
        place_nodes(hall.directory, [(loopback(), switches), (loopback(), " ".join([*self.controllers, "host0-3"]))])
        self.first_mark = (hall.directory / "new-fabric").read_text()
        for files in self.machines:
            shutil.copytree(hall.directory, files)
        self.start_switches()
        self.start(*self.programs)

    def cables(self) -> list[str]:
        return ([f"{plane}_leaf_{rack}:{host} {host}:{plane}" for plane in self.planes for rack in RACKS for host in RACKS[rack]]
                + [f"{spine.split('_')[0]}_leaf_{rack}:{spine} {spine}:{rack}" for spine in sorted(self.spines) for rack in RACKS])

    def copy_files(self) -> None:
        for files in self.machines:
            for name in "cluster.toml", "cabling.toml", "salt":
                shutil.copy2(self.hall.directory / name, files)
            (files / "new-fabric").unlink(missing_ok=True)

    def start_switches(self) -> None:
        self.processes["switches"] = self.hall.start("start", "--machine", 0, stderr=None)

    def log(self, node: str) -> Path:
        return self.hall.directory.with_name(f"{node}.log")

    def stop(self, *nodes: str) -> None:
        for node in set(nodes) & set(self.processes):
            stop(self.processes.pop(node))

    def start(self, *nodes: str) -> None:
        self.stop(*nodes)
        for node in nodes:
            [files] = [files for files, its_nodes in self.machines.items() if node in its_nodes]
            program = self.programs[node].with_name("weftd" if node in HOSTS else "weft-controller")
            with self.log(node).open("w") as log:
                self.processes[node] = self.hall.spawn(program, node, "--fabric", files, stderr=log)

    def ask_etcd(self, method: str, body: dict) -> dict:
        return json.loads(request(f"{self.etcd_url}/v3/kv/{method}", json.dumps(body).encode())[1]) if self.etcd_url else {}

    def records_of(self, node: str) -> list[Path]:
        return list((self.hall.directory / node / "state").glob("path-set*" if node in HOSTS else "controller.*"))


class History:
    """Each public method but check() is a step, and keeps account of what the operator has been told."""

    def __init__(self, site: Site, draw: random.Random) -> None:
        self.site, self.hall, self.draw = site, site.hall, draw
        self.drains: set[str] = set()
        self.saved: dict[str, bytes] = {}
        self.version = 1
        self.backups: list[tuple[dict[str, dict[Path, bytes]], list[dict]]] = [({}, [])]

    def _send(self, sender: str, receiver: str, name: str = "weights", timeout: str = "100s") -> bool:
        source = self.hall.directory.with_name(f"step{self.draw.getrandbits(48)}")
        source.write_bytes(self.draw.randbytes(200_000))
        sending = self.hall.spawn(self.site.programs[sender], "send", source, "--as", name, "--id", source.name,
                                  "--from", sender, "--to", receiver, "--timeout", timeout, stderr=None)
        if sending.wait(PATIENCE) == 0:
            self.saved[receiver] = source.read_bytes()
        return sending.returncode == 0

    def _is_drained(self, link: str) -> bool:
        planes = [f"plane{number}" for number, plane in enumerate(self.site.planes) if plane in link]
        return not self.drains.isdisjoint([link, *link.split(">"), *planes])

    def _check_files(self) -> None:
        for host, content in self.saved.items():
            assert (self.hall.directory / host / "state/received/weights").read_bytes() == content

    def check(self) -> None:
        status = wait_for_status(self.hall, lambda status: status.get("controller", {}).get("hosts_in_sync") == 4
                                 and not status["problems"], "a sound fabric")
        assert (set(status["drains"]), status["fabric"]["cabling_version"]) == (self.drains, self.version)
        self._check_files()

    def send(self) -> None:
        ends = [self.draw.choice(hosts) for hosts in RACKS.values()]
        with capture(self.hall, self.hall.directory.with_name("data.pcapng"), "--snap", 200) as packets:
            assert self._send(*ends) and self._send(*reversed(ends))
        used = {packet.sniffed_on for packet in packets if is_data(packet)}
        assert any(spine in link for link in used for spine in self.site.spines)
        assert not list(filter(self._is_drained, used))

    def drain(self) -> None:
        spine, rack = self.draw.choice(sorted(self.site.spines)), self.draw.choice("ab")
        leaf = f"{spine.split('_')[0]}_leaf_{rack}"
        targets = [spine, f"{leaf}>{spine}", f"{spine}>{leaf}"]
        if len(self.site.planes) > 1:
            targets += [leaf, f"{self.draw.choice(RACKS[rack])}>{leaf}", f"plane{self.draw.randrange(2)}"]
        target = self.draw.choice(targets)
        done = self.hall.run("drain", target, "--timeout", "100s", status=None)
        if done.returncode == 0:
            self.drains.add(target)
        else:
            assert "that would" in done.stderr

    def undrain(self) -> None:
        if len(self.drains) > 1:
            target = self.draw.choice(sorted(self.drains))
            self.hall.run("undrain", target, "--timeout", "100s")
            self.drains.remove(target)

    def recable(self) -> None:
        """Takes a spine out of the plan, or puts it back. Each plane keeps its first."""
        spine = f"{self.draw.choice(self.site.planes)}_spine_{self.draw.choice('yz')}"
        before = (self.hall.directory / "cabling.toml").read_text()
        self.site.spines ^= {spine}
        self.hall.update(self.site.cables())
        self.site.copy_files()
        done = self.hall.apply(status=None)
        if done.returncode == 0:
            self.version += 1
            self.drains = {drain for drain in self.drains if spine not in drain}
            return
        assert "would" in done.stderr
        self.site.spines ^= {spine}
        (self.hall.directory / "cabling.toml").write_text(before)
        self.site.copy_files()

    def back_up(self) -> None:
        self.site.stop(*self.site.programs)
        records = {node: {path: path.read_bytes() for path in self.site.records_of(node)} for node in self.site.programs}
        self.backups.append((records, self.site.ask_etcd("range", ALL_KEYS).get("kvs", [])))
        self.site.start(*self.site.programs)

    def restore(self) -> None:
        """All but one host go back to a backup, or to nothing. That one may return last."""
        records, entries = self.draw.choice(self.backups)
        witness, is_late = self.draw.choice(HOSTS), self.draw.random() < 0.5
        restored = [node for node in self.site.programs if node != witness]
        self.site.stop(*restored, *[witness] * is_late)
        for node in restored:
            for path in self.site.records_of(node):
                path.unlink()
            for path, content in records.get(node, {}).items():
                path.write_bytes(content)
        self.site.ask_etcd("deleterange", ALL_KEYS)
        for entry in entries:
            if "lease" not in entry:
                self.site.ask_etcd("put", {"key": entry["key"], "value": entry["value"]})
        self.site.start(*restored)
        if is_late:
            wait_for_status(self.hall, lambda status: status.get("controller", {}).get("hosts_in_sync") == 3
                            or "knows which cabling" in str(status), "the restored nodes to go as far as they can")
            self.site.start(witness)

    def use_a_wrong_file(self) -> None:
        files, nodes = self.draw.choice(list(self.site.machines.items()))
        stopped = self.draw.choice([nodes, list(self.site.programs)])
        self.site.stop(*stopped)
        self.draw.choice([give_another_salt, give_another_id])(files)
        if self.draw.random() < 0.5:
            (files / "new-fabric").write_text(self.draw.choice(["", self.site.first_mark]))
        self.site.start(*nodes)
        hosts = [node for node in nodes if node in HOSTS]
        wait_for(lambda: all("fabric_in_doubt" in self.site.log(host).read_text() for host in hosts), "the cause to be named")
        assert not self._send(hosts[0], next(host for host in hosts + HOSTS if host != hosts[0]), "other", "1s")
        assert not any("state=serving" in self.site.log(node).read_text() for node in nodes)
        self._check_files()
        self.site.stop(*nodes)
        self.site.copy_files()
        self.site.start(*stopped)

    def upgrade(self) -> None:
        """One node if releases can mix, and otherwise all."""
        site = self.site
        nodes = [node for node, program in site.programs.items() if program != site.latest][:1 if site.is_rolling else None]
        for node in nodes if site.is_rolling or not nodes else [*nodes, "switches"]:
            site.processes[node].terminate()
            site.processes.pop(node).wait(PATIENCE)
        site.programs |= dict.fromkeys(nodes, site.latest)
        self.hall.program = site.latest
        if "switches" not in site.processes:
            site.start_switches()
        site.start(*nodes)


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_nothing_that_was_confirmed_is_undone(hall: Hall, seed: int, request: pytest.FixtureRequest) -> None:
    draw = random.Random(seed)
    site = Site(hall, draw, request.getfixturevalue("etcd").url if seed % 2 else None)
    history = History(site, draw)
    ordinary = [history.drain, history.drain, history.undrain, history.recable, history.back_up, history.restore, history.send]
    steps = [history.drain, history.send]
    for _ in site.programs if EARLIER_RELEASE else []:
        steps += [*draw.sample(ordinary, 2), history.upgrade]
    for _ in range(ROUNDS):
        steps += draw.sample([*ordinary, history.use_a_wrong_file], len(ordinary) + 1)
    history.check()
    for step in [*steps, history.send]:
        print(step.__name__, sorted(history.drains))
        step()
        history.check()
