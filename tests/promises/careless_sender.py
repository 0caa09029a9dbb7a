"""A storm's client that does not wait for a send before it goes on, and the rules for what it records.

It sends several files to one name, or changes a source as soon as the call has returned, or flushes a send that has failed.
"""

import ctypes
import json
import mmap
import os
import random
import time
from pathlib import Path
from typing import Any

from api import Client, Request, digest, now, wait_all
from fabric import look, until
from tally import Tally

Record = dict[str, Any]


class Sender:
    """What happens to one name."""

    def __init__(self, job: Record, rng: random.Random, name: str, timeout: float) -> None:
        self.rng, self.name, self.timeout = rng, name, timeout
        self.host, self.to = rng.sample(range(job["hosts"]), 2)
        self.folder, self.target = Path(job["sources"]), f"{job['dir']}/host{self.to}/state/received/{name}"
        self.client = Client(f"{job['dir']}/host{self.host}/socket", timeout)
        self.sources: list[Path] = []
        self.bodies: list[str] = []
        self.seen: list[tuple[str, int]] = []  # What the name held, and the last send that was confirmed by then.

    def make(self) -> Path:
        body = os.urandom(int(2 ** self.rng.uniform(4, 19.5)))
        self.sources.append(self.folder / f"{self.name}.{len(self.sources)}")
        self.sources[-1].write_bytes(body)
        self.bodies.append(digest(body))
        return self.sources[-1]

    def send(self, source: Path) -> Request:
        return self.client.send_file(source.name, self.to, str(source), self.name, self.timeout)

    def watch(self, requests: list[Request]) -> Record:
        end, statuses = now() + 150, ["PENDING"]
        while "PENDING" in statuses and now() < end:
            statuses = wait_all(requests, 0.01)
            confirmed = max((i for i, status in enumerate(statuses) if status == "OK"), default=-1)
            if (body := look(self.target)) and [(body, confirmed)] != self.seen[-1:]:
                self.seen.append((body, confirmed))
        return dict(st=statuses, msg=[each.msg for each in requests], seen=self.seen)

    def overlap(self) -> Record:
        requests = []
        for source in [self.make() for _ in range(self.rng.randint(2, 4))]:
            requests.append(self.send(source))
            time.sleep(self.rng.choice([0, 0, self.rng.uniform(0, 0.3)]))
        return self.watch(requests)

    def change(self) -> Record:
        with open(source := self.make(), "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapped:
            mapped[-1] = mapped[-1]  # Further writes to a dirty page leave the time stamps alone.
            request = self.send(source)
            if self.rng.random() < 0.5:
                mapped[-1] ^= 1
            else:
                file.write(os.urandom(len(mapped)))
        return self.watch([request])

    def flush(self) -> Record:
        """Other bytes under an identity are refused."""
        (source := self.make()).write_bytes(b"first")
        self.send(source).wait()
        source.write_bytes(b"second")
        request = self.send(source)
        was_accepted = request.status == "PENDING"
        until(lambda: not was_accepted or self.client.library.weft_peek(request.handle) == 0, 150)
        is_told = self.client.library.weft_flush_files(self.client.handle, ctypes.c_double(60)) > 1 or not was_accepted
        return self.watch([request]) | dict(is_told=is_told)


def careless_main(job: Record, timeout: float) -> None:
    rng = random.Random(job["seed"])
    with open(f"{job['records']}/careless", "a", buffering=1) as log:
        while (began := now()) < job["until"]:
            sender = Sender(job, rng, f"careless-{rng.getrandbits(48):x}", timeout)
            style = rng.choice([Sender.overlap, Sender.overlap, Sender.change, Sender.flush])
            record = style(sender) | dict(e="careless", style=style.__name__, began=began, t=now())
            sender.client.close()
            print(
                json.dumps(record | dict(source=sender.host, to=sender.to, name=sender.name, bodies=sender.bodies)),
                file=log,
            )
            for source in sender.sources:
                source.unlink()


def judge_careless(event: Record, tally: Tally, lost_disk: bool, lost_power: bool) -> None:
    """These are what the receiver has lost since the first call. A power cut may undo a rename that is not confirmed."""
    text, bodies = str(event), event["bodies"]
    tally.hold(91, "PENDING" not in event["st"], text)
    if event["style"] == "flush":
        tally.hold(90, event["is_told"] == (event["st"] != ["OK"]), text)
        return
    seen = [body for body, _ in event["seen"]]
    if not tally.hold(89, {*seen, event["at_end"]} <= {*bodies, None}, text) or lost_disk:
        return
    if event["style"] == "change":
        tally.hold(41, event["st"] != ["OK"] or event["at_end"] == bodies[0], text)
        return
    tally.hold(88, event["st"][-1] == "OK" and event["at_end"] == bodies[-1], text)
    tally.hold(88, all(bodies.index(body) >= confirmed for body, confirmed in event["seen"]), text)
    tally.hold(88, lost_power or seen == sorted(seen, key=bodies.index), text)
