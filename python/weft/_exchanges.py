"""Finds out which of a torchft job's hosts full packets can reach."""

import contextlib
import time
from typing import Collection, Sequence

import numpy

from ._client import connect
from ._errors import Error
from ._library import GROUP_ID_BYTES
from ._request import Request

_BYTES = 65536  # More than any packet holds.
_GLANCE_SECONDS = 0.1


class Exchanges:
    """Each replica swaps one message with the first replica of each host that is tried.

    Each pair has a group of its own, with a long timeout. An exchange that is held up is left to
    the daemons, and its end tells a replica which stays away that the cable has been mended.
    """

    def __init__(self, rank: int, hosts: Sequence[int], tried: Sequence[int], timeout: float) -> None:
        self._rank = rank
        self._hosts = hosts  # By rank.
        self._tried = tried
        self._timeout = timeout
        self._client = connect()
        self._requests: list[Request] = []
        self._own: dict[int, list[Request]] = {}  # Of the exchanges that it asked for, by host.
        self._expected: Collection[int] = ()

    def draw_ids(self) -> list[int]:
        return [int.from_bytes(self._client.draw_group_id(), "big") for _ in self._tried]

    def start(self, ids: Sequence[Sequence[int]]) -> None:
        """`ids` has what each rank drew."""
        for place, host in enumerate(self._tried):
            answerer = self._hosts.index(host)
            for asker, its_host in enumerate(self._hosts):
                if its_host == host or self._rank not in (asker, answerer):
                    continue
                requests = self._swap(ids[asker][place], int(self._rank == answerer), its_host, host)
                self._requests += requests
                if self._rank == asker:
                    self._own[host] = requests

    def reached(self, seconds: float) -> set[int]:
        deadline = time.monotonic() + seconds

        def succeeds(request: Request) -> bool:
            with contextlib.suppress(Error):
                if request.done(max(0, deadline - time.monotonic())):
                    request.wait()
                    return True
            return False

        return {host for host, requests in self._own.items() if all(map(succeeds, requests))}

    def expect(self, hosts: Collection[int]) -> None:
        self._expected = hosts

    def await_another(self) -> None:
        """Until an exchange that is expected ends. One that fails could tell of no repair."""
        awaited = [self._own[host] for host in self._expected]
        while awaited and not any(all(each.done() for each in requests) for requests in awaited):
            time.sleep(_GLANCE_SECONDS)

    def close_if_over(self) -> bool:
        is_over = all(request.done() for request in self._requests)
        if is_over:
            self.close()
        return is_over

    def close(self) -> None:
        self._client.close()

    def _swap(self, group_id: int, rank: int, *hosts: int) -> list[Request]:
        name = group_id.to_bytes(GROUP_ID_BYTES, "big")
        group = self._client.join(name, rank, hosts, timeout=self._timeout)
        # The daemon shares these, so it goes on with them while this process trains.
        sent, received = self._client.zeros((2, _BYTES), numpy.uint8)
        return [group.receive(received, 1 - rank), group.send(sent, 1 - rank)]
