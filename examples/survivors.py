"""Four processes train together. One is killed, the others go on, and a new one takes its place.

    python3 survivors.py FABRIC_DIRECTORY
"""

import multiprocessing
import os
import signal
import sys
from multiprocessing.queues import Queue
from pathlib import Path

import numpy

import weft

STEPS, DIES_IN, RETURNS_IN = 6, 2, 4


def train(group: weft.Group, weights: numpy.ndarray, steps: range) -> None:
    for step in steps:
        gradients = numpy.random.default_rng().standard_normal(weights.shape)
        outcome = group.step(gradients, op="average")
        weights -= 0.1 * gradients
        if group.rank == 0:
            print(f"step {step}: the average of {len(outcome.contributors)} ranks; hosts {group.hosts} go on")


def finish(client: weft.Client, weights: numpy.ndarray) -> None:
    print(f"host{client.host} has weights that add up to {weights.sum()}\n", end="")


def member(socket: Path, group_id: bytes, rank: int, ticket: bytes, invitations: Queue) -> None:
    with weft.connect(socket) as client, client.join(group_id, rank, range(4)) as group:
        weights = numpy.zeros(1000)
        train(group, weights, range(DIES_IN))
        if client.host == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        train(group, weights, range(DIES_IN, RETURNS_IN))

        invitation = group.admit([ticket])
        if group.rank == 0:
            invitations.put(invitation)
        group.step(weights, root=0)
        train(group, weights, range(RETURNS_IN, STEPS))
        finish(client, weights)


def main() -> None:
    sockets = [Path(sys.argv[1], f"host{host}", "socket") for host in range(4)]
    context = multiprocessing.get_context("spawn")
    invitations = context.Queue()  # A real job carries tickets and invitations in its store.
    with weft.connect(sockets[1]) as newcomer:
        group_id, ticket = newcomer.draw_group_id(), newcomer.draw_ticket()
        for rank, socket in enumerate(sockets):
            context.Process(target=member, args=(socket, group_id, rank, ticket, invitations)).start()

        with newcomer.accept(invitations.get(timeout=60)) as group:
            weights = numpy.empty(1000)
            group.step(weights, root=0)
            train(group, weights, range(RETURNS_IN, STEPS))
            finish(newcomer, weights)


if __name__ == "__main__":
    main()
