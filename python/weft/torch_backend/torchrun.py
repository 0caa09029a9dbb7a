"""Keeps a host that is cut off from the fabric out of torchrun's rendezvous.

The rendezvous uses the management network, so such a host would join every round, and fail it for
all until the restarts are used up. Only torchrun's agent can stay away. It does so only for jobs on
Weft: if WEFT_SOCKET is set, or once its workers have told it of their daemons.

PyTorch imports this module while it is itself being imported, so this one must not import it.
"""

import contextlib
import functools
import os
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable

from .. import Error, connect

_SOCKETS_FILE = "WEFT_TORCHRUN_SOCKETS"  # The agent sets this variable for its workers.
_PAUSE_SECONDS = 1.0


def has_restarts() -> bool:
    return os.environ.get("TORCHELASTIC_MAX_RESTARTS", "0") not in ("", "0")


def tell_agent_of(socket: str) -> None:
    # A worker in a container of its own may not see the agent's file.
    with contextlib.suppress(KeyError, OSError), open(os.environ[_SOCKETS_FILE], "ab") as file:
        file.write(os.fsencode(socket) + b"\0")


def guard_rendezvous() -> Callable[[Any], Any]:
    """Called by PyTorch through an entry point. Its registry has no public way to replace a backend."""
    from torch.distributed.elastic.rendezvous.api import rendezvous_handler_registry

    creators = rendezvous_handler_registry._registry
    for backend in creators.keys() & {"c10d", "etcd-v2"}:  # Those whose members can change.
        creators[backend] = functools.partial(_create_handler, creators[backend])
    return creators["c10d"]


def _create_handler(create: Callable[[Any], Any], parameters: Any) -> Any:
    handler = create(parameters)
    if parameters.max_nodes > 1:
        handler.next_rendezvous = _Guard(handler).next_rendezvous
    return handler


class _Guard:
    def __init__(self, handler: Any) -> None:
        self._handler = handler
        self._join = handler.next_rendezvous
        self._sockets = tempfile.NamedTemporaryFile(prefix="weft-torchrun-")

    def next_rendezvous(self) -> Any:
        os.environ[_SOCKETS_FILE] = self._sockets.name
        if trouble := self._find_trouble():
            print(f"weft: {trouble}, so torchrun stays out of the rendezvous until that is mended",
                  file=sys.stderr, flush=True)
            self._stay_away(trouble)
        return self._join()

    def _find_trouble(self) -> str | None:
        used = set(map(os.fsdecode, Path(self._sockets.name).read_bytes().split(b"\0")))
        for socket in filter(None, used | {os.environ.get("WEFT_SOCKET", "")}):
            try:
                with connect(socket) as client:
                    if client.is_cut_off():
                        return f"host{client.host} is cut off from the fabric"
            except Error as error:
                if socket in used:  # Otherwise the setting is wrong, which the workers will say.
                    return str(error)
        return None

    def _stay_away(self, trouble: str) -> None:
        """For as long as the job runs without this host, and otherwise for the rendezvous's timeout."""
        from torch.distributed.elastic.rendezvous import RendezvousTimeoutError, dynamic_rendezvous

        handler = self._handler
        patience = handler.settings.timeout.join.total_seconds()
        deadline = time.monotonic() + patience
        # No new round begins until every member has left the last.
        handler._stop_heartbeats()
        handler._op_executor.run(dynamic_rendezvous._RendezvousExitOp(), deadline)
        while not handler.is_closed() and self._find_trouble():
            if handler._state_holder.state.complete:
                deadline = time.monotonic() + patience
            if time.monotonic() > deadline:
                raise RendezvousTimeoutError(trouble)
            time.sleep(_PAUSE_SECONDS)
