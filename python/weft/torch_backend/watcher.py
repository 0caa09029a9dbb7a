"""Asks the daemon about what no request would be told of."""

import functools
import queue
import random
import threading
import time
from typing import Callable

from .. import AbortedError, Error, PeerLostError
from .calls import Channel
from .inbox import Inbox

_MATCHING_SECONDS = 0.002
_ROUND_SECONDS = 0.25
_MOST_RANKS_ASKED_AFTER = 32  # For each channel, in each round.

# An abort reaches the other ranks too. This lets each find the cause for itself first, and lets a
# message end that had arrived just before its peer left.
_GRACE_SECONDS = 2

# An operation that waits for a silent daemon has its own timeout, which ours must not cut short.
_LONGEST_TIMEOUT_SECONDS = 40 * 24 * 3600

# The module's own generator belongs to the script, whose ranks may count on drawing alike from it.
_draws = random.SystemRandom()


class Watcher:
    """A thread that finds the sends for receives which nobody waits for yet, and passes on losses.

    A rank joins the group of a tag or of a monitored barrier only when it needs it. If it dies or
    leaves before then, that group never hears. So all join `presence` at the start. Nothing is ever
    started there, so that it fails only if a rank dies or aborts.

    A question lasts as long as the daemon is down, so nothing waits for this thread.
    """

    def __init__(self, presence: Channel) -> None:
        self._presence = presence.group
        self._presence.set_timeout(_LONGEST_TIMEOUT_SECONDS)
        self._news: queue.SimpleQueue[Inbox | Channel | None] = queue.SimpleQueue()
        self._unstarted = [threading.Thread(target=self._run, name="weft watcher", daemon=True)]
        self._is_stopping = False
        self._inboxes: set[Inbox] = set()
        self._channels: set[Channel] = set()
        self._departed: set[int] = set()
        self._doomed_since: dict[Channel, float] = {}

    def attend_to(self, inbox: Inbox) -> None:
        """Until all its receives are matched."""
        self._tell(inbox)

    def watch(self, channel: Channel) -> None:
        """Until it is closed."""
        self._tell(channel)

    def stop(self) -> None:
        self._is_stopping = True
        self._news.put(None)

    def _tell(self, news: Inbox | Channel) -> None:
        self._news.put(news)
        try:
            self._unstarted.pop().start()
        except IndexError:
            pass

    def _run(self) -> None:
        next_round = time.monotonic() + _ROUND_SECONDS
        while not self._is_stopping:
            self._take_news(_MATCHING_SECONDS if self._inboxes else _ROUND_SECONDS)
            self._inboxes = {inbox for inbox in self._inboxes if inbox.match()}
            if time.monotonic() >= next_round:
                self._pass_on_losses()
                next_round = time.monotonic() + _ROUND_SECONDS

    def _take_news(self, seconds: float) -> None:
        try:
            while (news := self._news.get(timeout=seconds)) is not None:
                if isinstance(news, Inbox):
                    self._inboxes.add(news)
                else:
                    self._channels.add(news)
                seconds = 0
        except queue.Empty:
            pass

    def _pass_on_losses(self) -> None:
        self._channels = {channel for channel in self._channels if not channel.is_closed}
        loss = self._find_loss() if self._channels else None
        doomed = {}
        # A thousand channels may wait for the same rank, and each question waits for the daemon.
        has_left = functools.cache(self._presence.has_left)
        find_sender = functools.cache(self._presence.find_sender)
        unmatched = {inbox.channel for inbox in self._inboxes}
        for channel in self._channels:
            ask_after_all = find_sender if channel in unmatched else None
            if cause := loss or self._find_absentee(channel, has_left, ask_after_all):
                channel.cause = cause
                doomed[channel] = self._doomed_since.get(channel, time.monotonic())
                if time.monotonic() >= doomed[channel] + _GRACE_SECONDS:
                    channel.group.abort(str(cause))
        self._doomed_since = doomed

    def _find_loss(self) -> Error | None:
        try:
            self._presence.has_left(self._presence.rank)
        except (PeerLostError, AbortedError) as loss:
            return loss
        except Error:
            pass
        return None

    def _find_absentee(
        self, channel: Channel, has_left: Callable[[int], bool], ask_after_all: Callable | None
    ) -> Error | None:
        """Whether the channel waits for a rank that has left without ever having joined it."""
        awaited = channel.peers_awaited()
        unknown = list(awaited - self._departed)
        try:
            if ask_after_all is not None:
                ask_after_all()  # Raises if no other rank is left.
            asked = _draws.sample(unknown, min(len(unknown), _MOST_RANKS_ASKED_AFTER))
            self._departed.update(filter(has_left, asked))
            for rank in sorted(awaited & self._departed)[:1]:
                # If it had joined, only its daemon can tell whether it has done its part.
                if not channel.group.has_left(rank):
                    return PeerLostError(f"rank {rank} has left its group without doing its part")
        except PeerLostError as loss:
            return loss
        except Error:
            pass
        return None
