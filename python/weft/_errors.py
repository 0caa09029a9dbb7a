"""An exception for each weft_status."""


class Error(RuntimeError):
    """Any failure. The message says what happened, to whom, and how to mend it."""


class InvalidError(Error, ValueError):
    """The call itself is wrong. Nothing was started, and the group can still be used."""


class RefusedError(Error):
    """The destination is not known to this host."""


class MismatchError(Error):
    """Ranks disagree about what they are doing."""


class TimedOutError(Error):
    """No progress for as long as the group's timeout allows."""


class PeerLostError(Error):
    """A rank, or its memory, is gone."""


class AbortedError(Error):
    """Somebody gave up on purpose."""


class UnavailableError(Error):
    """The daemon, or memory, cannot be had."""


class StorageError(Error):
    """A disk is full or failing, or a file changed."""


class ExcludedError(Error):
    """The group goes on without this rank, if it goes on."""


class StillPendingError(TimeoutError, RuntimeError):
    """Not a failure: the caller's own wait ran out, and the operation goes on."""


OK = 0
PENDING = 1
BY_STATUS: dict[int, type[Error]] = {
    2: InvalidError,
    3: RefusedError,
    4: MismatchError,
    5: TimedOutError,
    6: PeerLostError,
    7: AbortedError,
    8: UnavailableError,
    9: StorageError,
    10: ExcludedError,
}
