"""Collectives, messages and durable file transfers over Weft, for NumPy arrays.

    with weft.connect() as client, client.join(group_id, rank, hosts) as group:
        group.allreduce(gradients, op="average").wait()

docs/python.md is the guide. For PyTorch, call init_process_group("weft").
"""

from ._arrays import bfloat16
from ._client import Client, FileOutcome, connect
from ._errors import (
    AbortedError,
    Error,
    ExcludedError,
    InvalidError,
    MismatchError,
    PeerLostError,
    RefusedError,
    StillPendingError,
    StorageError,
    TimedOutError,
    UnavailableError,
)
from ._group import Algorithm, Group, Reduction
from ._request import Request
from ._steps import StepOutcome

__all__ = [
    "AbortedError",
    "Algorithm",
    "Client",
    "Error",
    "ExcludedError",
    "FileOutcome",
    "Group",
    "InvalidError",
    "MismatchError",
    "PeerLostError",
    "Reduction",
    "RefusedError",
    "Request",
    "StepOutcome",
    "StillPendingError",
    "StorageError",
    "TimedOutError",
    "UnavailableError",
    "bfloat16",
    "connect",
]
