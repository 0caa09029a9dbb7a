"""The record of a run: a file of JSON lines for each writer, and the questions checkers ask of it."""
import json
import math
import os
import re
import threading
import time
import traceback
from collections import defaultdict
from datetime import datetime

# The modes of a run: on one machine, where the audit injects the faults with `weft fault`, or on
# several, which somebody else breaks.
INJECTED, EXTERNAL = "injected", "external"


class Recorder:
    """Writes each event at once, so that a process which is killed loses nothing it has said."""

    def __init__(self, directory, name, **in_every_event):
        self._common = in_every_event
        self._file = os.open(directory / f"{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def __call__(self, event, **fields):
        # The time of day, because logs and captures use it too.
        fields = {"event": event, "time": time.time(), **self._common, **fields}
        os.write(self._file, (json.dumps(fields) + "\n").encode())
        return fields

    def crashes_of_threads(self):
        threading.excepthook = lambda failure: self(
            "crash", text="".join(traceback.format_exception(failure.exc_value)))


def log_events(text):
    """The verdicts on links and the starts that a node has logged, as events."""
    for line in text.splitlines():
        fields = dict(re.findall(r"(\w+)=(too slow|\S+)", line))
        if fields.get("event") in ("verdict", "started"):
            yield fields | {"time": datetime.fromisoformat(fields["time"]).timestamp()}


class History:
    def __init__(self, events):
        self.events = sorted(events, key=lambda event: event["time"])
        self._by_kind = defaultdict(list)
        for event in self.events:
            self._by_kind[event["event"]].append(event)
        self.setup = self.all("setup")[0]
        self.mode = self.setup["mode"]
        self.clock_error = 0 if self.mode == INJECTED else 1  # In seconds.
        self._disk_losses = list(self._find_disk_losses())

    @classmethod
    def read(cls, directory):
        events = [json.loads(line) for path in directory.glob("*.jsonl")
                  for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")]
        if (faults := directory / "faults.json").exists():
            events += [{"event": "machine fault", "time": fault["start"], **fault}
                       for fault in json.loads(faults.read_text())]
        # Taking the fabric down makes errors that are nobody's fault.
        end = min((each["time"] for each in events if each["event"] == "closing"), default=math.inf)
        return cls(each for each in events if each["time"] < end)

    def all(self, event, /, **fields):
        return [each for each in self._by_kind[event]
                if all(each.get(name) == value for name, value in fields.items())]

    def by(self, event, *names):
        groups = defaultdict(list)
        for each in self._by_kind[event]:
            groups[tuple(each[name] for name in names)].append(each)
        return groups

    def faults(self, since, until):
        """The faults that may have been in force at some moment of this interval."""
        return [fault for fault in self.all("fault")
                if fault["time"] <= until and since <= self.healed(fault)]

    def healed(self, fault):
        return next((heal["time"] for heal in self._by_kind["healed"]
                     if heal["time"] > fault["time"]), math.inf)

    def disk_lost(self, host, since, until):
        """Whether the host may have lost, by `until`, something that it wrote at `since`."""
        return any(node == f"host{host}" and start <= until and since <= end
                   for node, start, end in self._disk_losses)

    def machine_of(self, node):
        return next(number for number, nodes in enumerate(self.setup["machines"]) if node in nodes)

    def _find_disk_losses(self):
        """Each node that came back with an old or empty disk, and between which times."""
        for fault in self.all("fault"):
            if "disk" in fault:
                yield fault["target"], fault["time"], self.healed(fault)
        for (machine,), starts in self.by("machine started", "machine").items():
            for old, new in zip(starts, starts[1:]):
                if old["disk"] != new["disk"]:
                    yield from ((node, old["time"], new["time"]) for node in self.setup["machines"][machine])
