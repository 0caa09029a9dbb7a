"""A soak of the real library and daemons. Each seed draws a script of sends, waits, flushes and cancellations, and a fault strikes
at each of its points in turn. No name goes back to an older send, and each send ends saved, cancelled, raised or listed.

By default it tries a few points of one seed. WEFT_SEND_SEEDS="1 2 3" tries every point of those seeds, which takes minutes for each.
"""
import contextlib
import itertools
import json
import mmap
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import pytest

from c_api import FILE_CANCELLED, FILE_SAVED, OK, Client, Failure, Library
from fabrics import PATIENCE, Fabric, wait_for

SEEDS = [int(seed) for seed in os.environ.get("WEFT_SEND_SEEDS", "").split()]
SHORT_TIMEOUT = 1.0

# The daemon that each fault stops, and whether it stops the application.
FAULTS = {
    "application killed": (None, True),
    "sender killed": ("host0", False),
    "receiver killed": ("host3", False),
    "both killed": ("host0", True),
    "power cut": ("host0", True),
    "sender paused": ("host0", False),
    "both paused": ("host0", True),
}
Script = list[tuple[str, str, str]]  # Steps, each with an identity and a name.
Events = dict[str, dict[str, float]]  # By identity, with their times: see scripted_sender.py.


def draw_script(seed: int, trial: str) -> Script:
    draw = random.Random(seed)
    script = []
    for number in range(draw.randint(3, 4)):
        send = f"{trial}-{number}", f"name-{trial}-{draw.choice('aaab')}"
        script += [("send", *send), (draw.choice(["go on", "go on", "flush", "wait", "cancel"]), *send)]
    return [*script, (draw.choice(["go on", "close"]), "", "")]


class Soak:
    def __init__(self, fabric: Fabric, library: Library, folder: Path, preload: dict[str, str]) -> None:
        self.fabric, self.library, self.folder, self.preload = fabric, library, folder, preload
        with (folder / "plan").open("r+b") as plan:
            self.plan = mmap.mmap(plan.fileno(), 0)
        fabric.run("fault", "kill", "host0", "--application", "--after", "100000s")  # From now on it notes what a power cut undoes.
        self.rival = library.connect(fabric.socket(2))
        wait_for(lambda: fabric.run("send", __file__, "--from", "host0", "--to", "host3", status=None).returncode == 0, "host0")
        self.asker = library.connect(fabric.socket(0))

    def source(self, identity: str) -> Path:
        (self.folder / identity).write_text(f"{identity}\n" * 100)
        return self.folder / identity

    def has_struck(self) -> bool:
        return struct.unpack_from("i", self.plan)[0] <= 0

    def run(self, script: Script, fault: str, point: int) -> bool:
        """Returns whether the script has that many points."""
        names = {identity: name for step, identity, name in script if step == "send"}
        for identity in names:
            self.source(identity)
        application = self.fabric.spawn(
            sys.executable, Path(__file__).with_name("scripted_sender.py"), self.fabric.program.with_name("libweft.so"), self.folder,
            SHORT_TIMEOUT if "paused" in fault else PATIENCE, json.dumps(script), stdin=subprocess.PIPE, start_new_session=True,
            env={**self.fabric.environment(0), **self.preload, "IS_APPLICATION": "1"})
        assert application.stdout.readline() == "\n"
        node, stops_application = FAULTS[fault]
        victims = [self.fabric.pid(node) if node else 0, -application.pid * stops_application]
        struct.pack_into("4i", self.plan, 4, self.fabric.pid("host0"), self.fabric.pid("host3"), *victims)
        self.plan[:4] = struct.pack("i", point)
        print(file=application.stdin, flush=True)
        wait_for(lambda: self.has_struck() or application.poll() is not None, "the point")
        has_point = self.has_struck() or any(self.fabric.directory.glob("host0/state/transfers/sending/*"))
        while not self.has_struck():  # Each question is a point.
            with contextlib.suppress(Failure):
                self.asker.find_host("host3", 0.1)
        replaced_at = self.strike(fault, application, set(names.values()))
        for victim in filter(None, victims if "paused" in fault else []):
            with contextlib.suppress(ProcessLookupError):
                os.kill(victim, signal.SIGCONT)
        output, errors = application.communicate(timeout=2 * PATIENCE)
        assert application.returncode in (int("has failed" in errors), -signal.SIGKILL) and "Traceback" not in errors, errors
        events: Events = defaultdict(dict)
        for identity, event, at in map(str.split, output.splitlines()):
            events[identity][event] = float(at)
        print(f"{fault} at point {point} of {script}: {dict(events)}")
        self.check_ends(names, events)
        self.check_names(names, events, replaced_at)
        return has_point

    def strike(self, fault: str, application: subprocess.Popen, names: set[str]) -> float:
        """A pause outlasts the sends' timeout, and another host then takes their names. Returns when it began to, or 0."""
        node, stops_application = FAULTS[fault]
        if "paused" in fault:
            wait_for(lambda: "State:\tT" in Path(f"/proc/{self.fabric.pid(node)}/status").read_text(), "the pause")
            time.sleep(1.2 * SHORT_TIMEOUT)
            began = time.monotonic()
            for name in names:
                self.rival.send_file(f"rival-{name}", 3, self.source(f"rival-{name}"), name).wait()
            return began
        if stops_application and application.poll() is None:
            os.killpg(application.pid, signal.SIGKILL)
        if node:
            self.fabric.run("fault", "kill", node, *["--application"] * (fault == "power cut"))
            if fault == "power cut":
                shutil.rmtree(self.fabric.directory / "host0/aborts")  # It is never synced.
            self.fabric.run("fault", "heal")
        return 0.0

    def placed(self) -> list[str]:
        return (self.folder / "placed").read_text().split()

    def check_ends(self, names: dict[str, str], events: Events) -> None:
        def has_ended(identity: str) -> bool:
            # An application is not told that its send was overtaken if it has sent a later one itself.
            is_replaced = any(other > identity and name == names[identity] and events[other] for other, name in names.items())
            ends = (FILE_SAVED, FILE_CANCELLED) if is_replaced else (FILE_SAVED,)
            return self.asker.ask_file(identity, 3).state in ends or is_listed(self.asker, identity)

        self.asker.ask_file("any", 3)
        for identity, name in names.items():
            if events[identity].keys() == {"called"}:  # The job's next run makes the call again.
                self.asker.send_file(identity, 3, self.folder / identity, name).wait()
            elif "sent" in events[identity] and not events[identity].keys() & {"raised", "unwanted"}:
                wait_for(lambda identity=identity: has_ended(identity), f"{identity} to be saved or listed")
        for records in "intents/*/*", "transfers/sending/*":
            wait_for(lambda records=records: not any(self.fabric.directory.glob(f"host0/state/{records}")), f"{records} to go")

    def check_names(self, names: dict[str, str], events: Events, replaced_at: float) -> None:
        for identity in names:
            assert "cancelled" not in events[identity] if identity in self.placed() else "saved" not in events[identity], identity
        for name in set(names.values()):
            rival = f"rival-{name}"
            history = [identity for identity in self.placed() if identity == rival or names.get(identity) == name]
            own = [identity for identity in history if identity != rival]
            assert own == sorted(own), "a name went back to an older send"
            for identity in history[history.index(rival) + 1:] if rival in history else []:
                assert events[identity]["sent"] > replaced_at - SHORT_TIMEOUT, "a late send replaced a newer file"


def is_listed(client: Client, identity: str) -> bool:
    with contextlib.suppress(Failure):  # The daemon has yet to read its disk.
        return client.find_file_failure(identity) != OK
    return False


@pytest.fixture
def soak(make_fabric: Callable[..., Fabric], library: Library, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Soak:
    preload = {"LD_PRELOAD": str(tmp_path / "crash_points.so"), "CRASH_POINTS": str(tmp_path)}
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("crash_points.c"), "-o", preload["LD_PRELOAD"]], check=True)
    (tmp_path / "plan").write_bytes(bytes(20))
    (tmp_path / "placed").touch()
    with monkeypatch.context() as environment:
        for variable, value in preload.items():
            environment.setenv(variable, value)
        fabric = make_fabric()
    return Soak(fabric, library, tmp_path, preload)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("seed", SEEDS or [1])
def test_sends_keep_their_order_and_none_vanishes(soak: Soak, seed: int, fault: str) -> None:
    for point in itertools.count(1) if SEEDS else [2, 6]:
        if not soak.run(draw_script(seed, f"at{point}"), fault, point):
            break
