"""One process of a job that goes on without lost hosts. It prints every call with its answer, and rejoins when it is left out.

A *member* is one stay of a process in the group, and its number is never used again. An *admission* is a file that names
newcomers. Each step carries the number of admissions that any rank has seen, so that all admit between the same steps.
"""

import ctypes
import functools
import itertools
import json
import os
import random
import signal
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

import api
from api import AUTO, AVERAGE, FIXED, MAX, RING, SUM, Int, digest, now
from inexact import TYPES, Inexact

Record = dict[str, Any]
STAYED, LOST_BUT_COUNTED, LOST = range(3)
# Inputs repeat after so many steps, since a rank that is drawing them is in no step for a fault to interrupt.
PERIOD = 2 * len(TYPES)
MEMBERS_PER_PROCESS = 1000


@dataclass(frozen=True)
class Gradients(Inexact):
    algorithm: int = AUTO
    members: tuple[int, ...] = ()

    def input(self, rank: int) -> np.ndarray:
        return super().input(self.members[rank])


def gradients_of(seed: int, phase: int, members: tuple[int, ...]) -> Gradients:
    rng, name = random.Random(f"{seed} {phase}"), TYPES[phase % len(TYPES)]
    size = rng.randint(1 << 19, 1 << 20) if phase % 6 == 0 else rng.choice([8, 400, 5000, 60_000])
    algorithm = rng.choice([AUTO, AUTO, AUTO, FIXED, RING])
    count, is_auto = size // np.dtype(name).itemsize, algorithm in (AUTO, FIXED)
    return Gradients(seed + phase, name, len(members), count, phase % 2 == 1, is_auto, algorithm, members)


@functools.cache
def input_of(seed: int, phase: int, member: int) -> np.ndarray:
    return gradients_of(seed, phase, (member,)).input(0)


def token_of(step: int, member: int) -> int:
    """The sum of these tells whose inputs are in a result, and of which step."""
    return int(digest(f"{step} {member}".encode())[:12], 16)


def root_of(step: int, members: list[int]) -> int:
    """Ranks that begin a step before and after a loss still choose the same root, if it lives."""
    return min(members, key=lambda member: token_of(step, member))


def call_of(kind: str, source: np.ndarray, target: np.ndarray, **fields: int) -> api.Call:
    call = api.Call(api.KINDS.index(kind), api.TYPES[source.dtype.name], num_inputs=1, num_outputs=1, **fields)
    call.inputs, call.outputs = (api.array_of(api.Buffer, [api.buffer_of(each[None])]) for each in (source, target))
    return call


def publish(path: Path, content: object) -> None:
    draft = path.with_suffix(f".{os.getpid()}")
    draft.write_text(json.dumps(content))
    draft.rename(path)


class Member:
    def __init__(self, client: api.Client, settings: Record, number: int) -> None:
        self.client, self.library, self.settings, self.number = client, client.library, settings, number
        self.folder, self.rng = Path(settings["folder"]), random.Random(number)
        self.group = api.Pointer()
        self.members: list[int] = []
        self.step = self.admissions = 0
        self.seconds = [0.01] * PERIOD  # Of the last step in each phase.
        self.flaws: dict[tuple[Gradients, str], dict[str, str]] = {}

    def must(self, code: int) -> None:
        api.raise_unless_ok(self.library, code)

    def record(self, kind: str, **more: object) -> None:
        event = dict(more, e=kind, member=self.number, host=self.settings["host"], t=now())
        os.write(1, json.dumps(event).encode() + b"\n")

    def answer(self, code: int, began: float) -> Record:
        """What a call returned, and the group that it left."""
        return dict(
            status=api.NAMES[code],
            text=self.library.weft_last_error().decode() if code else "",
            began=began,
            ended=now(),
            step=self.step,
            admissions=self.admissions,
            members=self.members,
            rank=self.library.weft_group_rank(self.group),
            hosts=[self.library.weft_group_host(self.group, rank) for rank in range(len(self.members))],
        )

    def die_within(self, seconds: float, call: str) -> None:
        """If the test has asked for that. A signal from outside would seldom strike at the end of a call."""
        if (self.folder / f"die-in-{call}{self.settings['process']}").exists():
            signal.setitimer(signal.ITIMER_REAL, self.rng.uniform(0.3, 1) * seconds)

    def renumber(self, newcomers: list[int]) -> None:
        size, new = self.library.weft_group_size(self.group), iter(newcomers)
        former = [self.library.weft_group_former_rank(self.group, rank) for rank in range(size)]
        self.members = [self.members[rank] if rank >= 0 else next(new) for rank in former]

    def found(self, group_id: str, members: list[int], hosts: list[int]) -> None:
        self.members, rank = members, members.index(self.number)
        self.group = self.client.join(bytes.fromhex(group_id), rank, hosts, 120).handle
        self.must(self.library.weft_barrier(self.group, None))  # Processes may be slow to start.
        self.must(self.library.weft_group_set_timeout(self.group, self.settings["timeout"]))
        self.record("founder")

    def rejoin(self) -> None:
        ticket, path = ctypes.create_string_buffer(16), self.folder / f"invitation{self.number}"
        self.must(self.library.weft_draw_ticket(self.client.handle, ticket))
        self.record("ticket", ticket=ticket.raw.hex())
        while not path.exists():
            time.sleep(0.01)
        text, self.members, self.step, self.admissions = json.loads(path.read_text())
        invitation = bytes.fromhex(text)
        self.must(
            self.library.weft_group_accept(self.client.handle, invitation, len(invitation), ctypes.byref(self.group))
        )

    def admit(self) -> str:
        newcomers, tickets = json.loads((self.folder / f"admission{self.admissions}").read_text())
        began = now()
        self.die_within(self.rng.choice([0.001, 0.01, 0.1]), "admit")
        code = self.library.weft_group_admit(self.group, bytes.fromhex(tickets), len(newcomers))
        self.renumber(newcomers)
        self.admissions += code == 0
        self.record("admit", newcomers=newcomers, **self.answer(code, began))
        if code == 0:
            invitation = ctypes.create_string_buffer(self.library.weft_group_invitation_bytes(self.group))
            self.must(self.library.weft_group_invitation(self.group, invitation, len(invitation)))
            for each in newcomers:
                content = [invitation.raw.hex(), self.members, self.step, self.admissions]
                publish(self.folder / f"invitation{each}", content)
        return api.NAMES[code]

    def flaws_of(self, output: np.ndarray, contributors: list[int]) -> dict[str, str]:
        data = gradients_of(self.settings["seed"], self.step % PERIOD, tuple(contributors))
        if (key := (data, digest(output))) not in self.flaws:
            self.flaws[key] = data.flaws(output)
        return self.flaws[key]

    def make_step(self) -> tuple[str, bool]:
        """Gives the status, and whether there are newcomers to admit."""
        seed, phase, before = self.settings["seed"], self.step % PERIOD, self.members
        data, original = gradients_of(seed, phase, ()), input_of(seed, phase, self.number)
        is_shared = self.rng.random() < 0.5
        source = self.client.share(original) if is_shared else original.copy()
        output = source if self.rng.random() < 0.5 else np.zeros_like(source)
        tokens, weights = (np.array([token_of(self.step, self.number)]) for _ in range(2))
        seen = np.array([self.admissions + (self.folder / f"admission{self.admissions}").exists()])
        reduction = AVERAGE if data.is_average else SUM
        calls = [
            call_of("allreduce", tokens, tokens),
            call_of("allreduce", source, output, reduction=reduction, algorithm=data.algorithm),
            call_of("allreduce", seen, seen, reduction=MAX),
        ]
        root = root_of(self.step, before) if self.step % 3 == 0 else None
        if root is not None:
            # First, so that it has often ended by the time that a fault fails the step.
            calls.insert(0, call_of("broadcast", weights, weights, rank=before.index(root)))

        count, fates, began = Int(), (Int * len(before))(), now()
        self.die_within(self.seconds[phase], "step")
        code = self.library.weft_step(self.group, api.array_of(api.Call, calls), len(calls), ctypes.byref(count), fates)
        if signal.getitimer(signal.ITIMER_REAL)[0]:
            signal.raise_signal(signal.SIGALRM)
        self.seconds[phase] = now() - began
        self.renumber([])
        event = dict(self.answer(code, began), root=root)
        event["is_intact"] = (code == 0 and output is source) or source.tobytes() == original.tobytes()
        event["is_intact"] &= code == 0 or int(tokens[0]) == int(weights[0]) == token_of(self.step, self.number)
        if code == 0:
            counted = [member for member, fate in zip(before, fates) if fate != LOST]
            stayed = [member for member, fate in zip(before, fates) if fate == STAYED]
            event |= dict(count=count.value, counted=counted, stayed=stayed, bits=digest(output), tokens=int(tokens[0]))
            event["broadcast"] = int(weights[0]) if root is not None else None
            if stayed != before or event["rank"] == phase % len(before):  # The others must have the same bits.
                event["flaws"] = self.flaws_of(output, counted)
        self.record("step", **event)
        if is_shared:
            self.client.free(source)
        return event["status"], seen[0] > self.admissions

    def work(self) -> str:
        """Until it is left out, or has given up on its daemon. After any other error it makes the same call again."""
        self.must(self.library.weft_group_set_unreachable_timeout(self.group, self.settings["unreachable"]))
        status, must_admit = "OK", False
        while status not in ("EXCLUDED", "UNAVAILABLE"):
            if status != "OK":
                time.sleep(0.05)
            if must_admit:
                status = self.admit()
                must_admit = status != "OK"
            else:
                status, has_newcomers = self.make_step()
                self.step += status == "OK"
                must_admit = status == "OK" and has_newcomers
        self.library.weft_group_destroy(self.group)
        return status


def main() -> None:
    settings = json.loads(sys.argv[1])
    api.load(settings["checkout"])
    client = api.Client(settings["socket"], patience=120)
    for number in itertools.count(settings["process"] * MEMBERS_PER_PROCESS):
        member = Member(client, settings, number)
        if founding := settings.pop("founding", None):
            member.found(*founding)
        else:
            member.rejoin()
        if member.work() == "UNAVAILABLE":
            client.close()
            client = api.Client(settings["socket"], patience=120)


if __name__ == "__main__":
    main()
