"""The torch.distributed backend "weft".

It is written in Python against PyTorch's public classes, so nothing is built against one version.
PyTorch imports this module while it is itself being imported, so this one must not import it.

    backend.py       the classes that PyTorch may be given
    collectives.py   PyTorch's calls, in terms of Weft's
    channels.py      the Weft groups behind one PyTorch group; rendezvous.py forms the first
    connections.py   the connections to the daemon, which those groups share
    calls.py         checks operations, and starts them when there is room
    roll_calls.py    tells ranks that they have called different collectives
    steps.py         collectives that take several steps: gather, scatter, uneven all-to-all, sparse
    inbox.py         receives that wait for their send
    monitored.py     monitored_barrier
    work.py          operations in flight; finisher.py is the thread that ends them
    callbacks.py     futures' callbacks, and the order of the collectives that they start
    hooks.py         DistributedDataParallel's built-in hooks
    exits.py         how long the end of the script waits for work
    watcher.py       the thread that finds sends, and tells tags of ranks that are gone
"""

from typing import Any


def register() -> None:
    """Called by PyTorch through an entry point. Before 2.5, call it yourself."""
    import torch.distributed as dist

    if dist.is_available() and not hasattr(dist.Backend, "WEFT"):
        dist.Backend.register_backend("weft", _create, extended_api=True, devices=["cpu"])


def _create(options: Any, _backend_options: Any) -> Any:
    from .backend import create

    return create(options)
