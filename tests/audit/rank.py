"""One rank, as a process. It forms a group for each line that it reads, and records every call."""
import itertools
import json
import random
import sys
import time
from pathlib import Path

import numpy as np

import c_api
from history import Recorder
from workload import digest, steps_of_round

UNTOUCHED = 0x5A


def connect(library, socket):
    while True:
        try:
            return library.connect(socket)
        except c_api.Failure:
            time.sleep(0.05)


def outcome_of(action):
    try:
        action()
    except c_api.Failure as failure:
        return {"status": failure.status, "error": str(failure)}
    return {"status": c_api.OK}


class Call:
    """One request, with its buffers, which are shared with the daemon or not by chance."""

    def __init__(self, group, step, role, label, record):
        self.group, self.step, self.record = group, step, record
        self.label = label | {"role": role}
        self.shared = random.random() < 0.7
        keep = group.client.share if self.shared else np.copy
        self.input = keep(step.input(group.rank, group.size))
        in_place = step.kind == "broadcast" or (step.kind == "allreduce" and random.random() < 0.3)
        blank = np.full(step.output_count(group.size), -1, np.int8).astype(step.type)
        self.output = self.input if in_place else keep(blank)
        self.buffers = [self.input] if in_place else [self.input, self.output]
        self.request = None
        record("call", **self.label)
        self.outcome = outcome_of(self.start)

    def start(self):
        group, step, buffers = self.group, self.step, (self.input, self.output)
        reduce = lambda: group.allreduce(*buffers, step.reduction, step.algorithm)
        self.request = {
            "allreduce": reduce,
            "inexact": reduce,
            "inexact fixed": reduce,
            "reduce_scatter": lambda: group.reduce_scatter(*buffers, step.reduction),
            "allgather": lambda: group.allgather(*buffers),
            "alltoall": lambda: group.alltoall(*buffers),
            "broadcast": lambda: group.broadcast(self.output, step.peer),
            "barrier": group.barrier,
            "send": lambda: group.send(self.input, (group.rank + step.peer) % group.size),
            "receive": lambda: group.receive(self.output, (group.rank - step.peer) % group.size),
        }[self.label["role"]]()

    def finish(self):
        if self.request:
            self.outcome = outcome_of(self.request.wait)
        if self.step.is_wide and self.outcome["status"] == c_api.OK:
            first = self.group.rank * self.step.count * (self.step.kind == "reduce_scatter")
            self.outcome["flaws"] = self.step.wide_data(self.group.size).flaws(self.output, first)
        self.record("return", **self.label, **self.outcome, shared=self.shared,
                    input=digest(self.input), output=digest(self.output),
                    in_place=self.input is self.output, last=float(self.output[-1]))
        for buffer in self.buffers:
            buffer.view(np.uint8)[:] = UNTOUCHED
        return self.outcome["status"]

    def release(self):
        """Called a round later, by when a late packet would have left its mark."""
        if any((buffer.view(np.uint8) != UNTOUCHED).any() for buffer in self.buffers):
            self.record("late write", **self.label)
        for buffer in self.buffers if self.shared else []:
            self.group.client.free(buffer)


def run_rounds(group, seed, label, record, goes_on):
    """Stops when a round fails or goes_on(rounds done) is false. Returns the last round's statuses."""
    earlier = []
    for number in itertools.count():
        steps = steps_of_round(seed, label["job"], group.size, label["generation"], number)
        calls = []
        for index, step in enumerate(steps):
            # A late rank shows whether a barrier or a send ends before it may.
            time.sleep(0.05 * (random.random() < 0.02))
            for role in ("send", "receive") if step.kind == "message" else (step.kind,):
                calls.append(Call(group, step, role, label | {"round": number, "step": index}, record))
        random.shuffle(calls)
        statuses = {call.finish() for call in calls}
        for call in earlier:
            call.release()
        earlier = calls
        if statuses != {c_api.OK} or not goes_on(number + 1):
            break
    for call in earlier:
        call.release()
    return statuses


def main(settings):
    job, rank = settings["job"], settings["rank"]
    record = Recorder(Path(settings["history"]), f"{job}-{rank}")
    library = c_api.Library(settings["library"])
    client = None

    def goes_on(rounds):
        print("round", flush=True)
        return rounds < settings["rounds"]
    for line in sys.stdin:
        generation, group_id = line.split()
        label = {"job": job, "generation": int(generation), "rank": rank}
        client = client or connect(library, settings["socket"])
        try:
            group = client.join(bytes.fromhex(group_id), rank, settings["hosts"], settings["timeout"])
        except c_api.Failure as failure:
            record("join failed", **label, status=failure.status, error=str(failure))
            statuses = {failure.status}
        else:
            statuses = run_rounds(group, settings["seed"], label, record, goes_on)
            group.leave()
        if c_api.UNAVAILABLE in statuses:
            client.close()
            client = None
        print("ended", flush=True)
    library.close()


if __name__ == "__main__":
    main(json.loads(sys.argv[1]))
