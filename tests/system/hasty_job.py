"""An application that reuses each buffer the moment it has it back, and checks every outcome.

    hasty_job.py LIBRARY SEED SOCKET...

It plays round after round until its input closes, and prints what it saw in each as a line of JSON.
"""
import collections
import json
import random
import select
import sys

import numpy as np

from c_api import OK, PENDING, UNAVAILABLE, Failure, Library

PLACEMENTS = [[0, 1], [1, 0], [0, 0], [1, 1], [0, 0, 1], [0, 1, 1, 0]]
HASTY, PATIENT = 1.0, 20.0
SCRIBBLE = -1  # No input, and no sum of inputs, is negative.
MARGIN = 16    # Words beside each output that the application goes on writing.


class Part:
    """One rank's request, and what it must find in its output."""

    def __init__(self, chance, client, values, expected):
        def place(array):
            return client.share(array) if chance.random() < 0.8 else array.copy()

        self.source = place(values)
        self.padded = place(np.zeros(values.size + MARGIN, values.dtype))
        self.target = self.padded[:values.size]
        self.expected = expected
        self.scribbles_on_output = chance.random() < 0.5
        self.request = self.status = self.left_behind = None

    def start(self, action, *arguments):
        try:
            self.request = action(*arguments)
        except Failure as failure:
            self.status = failure.status
        return self

    def has_ended(self):
        if self.status is not None:
            return True
        self.padded[-MARGIN:] += 1
        try:
            if self.request.wait(0) == PENDING:
                return False
            self.status = OK
            assert self.expected is None or np.array_equal(self.target, self.expected), (
                "OK with wrong bytes")
        except Failure as failure:
            self.status = failure.status
        self.source[:] = SCRIBBLE
        if self.scribbles_on_output:
            self.target[:] = SCRIBBLE
        self.left_behind = self.target.copy()
        return True


def start_message(chance, ranks, values):
    sender, receiver = chance.sample(ranks, 2)
    send = Part(chance, sender.client, values[0], None)
    receive = Part(chance, receiver.client, values[1], values[0])
    return [send.start(sender.send, send.source, receiver.rank),
            receive.start(receiver.receive, receive.target, sender.rank)]


def start_sum(chance, ranks, values):
    parts = [Part(chance, each.client, values[each.rank], values.sum(axis=0)) for each in ranks]
    return [part.start(each.allreduce, part.source, part.target) for each, part in zip(ranks, parts)]


def form(library, sockets, chance):
    """A group in which some ranks give up on a frozen daemon, and others wait for it."""
    hosts = chance.choice(PLACEMENTS)
    clients = [library.connect(sockets[host]) for host in hosts]
    numbers = [library.raw.weft_host(client.handle) for client in clients]
    group_id = clients[0].draw_id()
    return [client.join(group_id, rank, numbers, chance.choice([HASTY, HASTY, PATIENT]))
            for rank, client in enumerate(clients)]


def play_round(ranks, chance):
    numbers = np.random.default_rng(chance.getrandbits(32))
    parts, messages = [], []
    for _ in range(chance.randint(1, 40)):
        values = numbers.integers(1, 2**40, (len(ranks), int(10 ** chance.uniform(0, 4))))
        if chance.random() < 0.7:
            messages.append(start_message(chance, ranks, values))
            parts += messages[-1]
        else:
            parts += start_sum(chance, ranks, values)
    # The outcomes are sometimes read only long after they were decided.
    pause = chance.choice([0.0002, 0.0002, 0.03])
    waiting = parts
    while waiting := [part for part in waiting if not part.has_ended()]:
        select.select([], [], [], pause)

    for send, receive in messages:
        assert send.status != OK or receive.status == OK, "a send is OK though its receive failed"
    return parts


def check_left_alone(parts):
    for part in parts:
        assert part.left_behind is None or np.array_equal(part.target, part.left_behind), (
            "an output changed after its request had ended")


def main(path, seed, *sockets):
    chance = random.Random(seed)
    earlier, earlier_parts = Library(path), []
    while not select.select([sys.stdin], [], [], 0)[0]:
        library = Library(path)
        try:
            parts = play_round(form(library, sockets, chance), chance)
        except Failure as failure:
            assert failure.status == UNAVAILABLE, failure
            parts = []
        # A round later, the daemons have had time to wake and do their worst.
        check_left_alone(earlier_parts)
        earlier.close()
        earlier, earlier_parts = library, parts
        print(json.dumps(collections.Counter(part.status for part in parts if part.request)),
              flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
