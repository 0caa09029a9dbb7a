"""A process group for torchft, which goes on training when replicas are lost.

    manager = torchft.Manager(pg=weft.torchft.ProcessGroupWeft(timeout), ...)
"""

import secrets
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from datetime import timedelta
from typing import Sequence

from torch import Tensor
from torch._C._distributed_c10d import _create_work_from_future
from torch.distributed import PrefixStore, Store, Work
from torch.futures import Future
from torchft.process_group import ProcessGroupWrapper

from . import Client, Error, UnavailableError, connect
from .torch_backend.backend import WeftProcessGroup

# How many other replicas' hosts a replica tries, and for how long, before it counts as cut off.
_MOST_HOSTS_TRIED = 3
_ANSWER_SECONDS = 1.0

# In case the hosts that a replica waits to hear from have left the job meanwhile.
_LONGEST_ABSENCE_SECONDS = 600


class ProcessGroupWeft(ProcessGroupWrapper):
    """Use it where you would use torchft.ProcessGroupGloo.

    configure() and allreduce() do not raise. As with torchft's group for NCCL, the manager learns of
    a failure from errored() before it commits the step. torchft's DistributedDataParallel survives
    no other kind of failure. All other operations raise, so that a checkpoint that was sent in part
    is never taken for a whole one.

    torchft's lighthouse hears heartbeats over the management network. A host that has lost only the
    fabric would therefore stay in every quorum, and fail every step for all. So before a group is
    formed each replica checks that it can reach others. One that cannot says so, and stays away from
    the lighthouse until it can.
    """

    def __init__(self, timeout: timedelta = timedelta(seconds=60)) -> None:
        super().__init__(timeout)
        self._error: Exception | None = None
        self._unreachable: list[int] | None = None  # The hosts that it tried, if it is cut off.

    def configure(self, *arguments, **options) -> None:
        self.abort(errored=False)  # First, since this fails what is still in flight.
        self._error = None
        try:
            super().configure(*arguments, **options)
        except Exception as error:
            self._error = error

    def allreduce(self, tensors: list[Tensor], opts: object) -> Work:
        def note_failure(ended: Future) -> list[Tensor]:
            try:
                ended.value()
            except Exception as error:
                self._error = self._error or error
            return tensors

        try:
            ended = super().allreduce(tensors, opts).get_future()
        except Error as error:
            self._error = self._error or error
            ended = Future()
            ended.set_result(tensors)
        return _create_work_from_future(ended.then(note_failure))

    def errored(self) -> Exception | None:
        """A replica that is cut off waits here, by when it has offered its state to any who need it."""
        if self._unreachable is not None:
            deadline = time.monotonic() + _LONGEST_ABSENCE_SECONDS
            while not _can_reach_any(self._unreachable) and time.monotonic() < deadline:
                time.sleep(_ANSWER_SECONDS)
            self._unreachable = None
        return self._error

    def shutdown(self) -> None:
        if self._pg is not None:
            self._pg.shutdown()
        super().shutdown()

    def getBackendName(self) -> str:
        return "torchft-weft"

    @property
    def parent(self) -> WeftProcessGroup:
        if self._pg is None:
            raise UnavailableError(f"no group has been formed: {self._error or 'call configure()'}")
        return self._pg

    def _create_pg(self, store: Store, rank: int, world_size: int) -> WeftProcessGroup:
        roll_call = PrefixStore("roll call", store)
        others = _choose_hosts_to_try(roll_call, rank, world_size)
        is_cut_off = not _can_reach_any(others)
        # With a single other host there is no telling which of the two is cut off.
        if is_cut_off and len(others) != 1:
            self._unreachable = others
        if absent := _share_verdict(roll_call, rank, world_size, is_cut_off, self._timeout):
            raise UnavailableError(f"replica {', '.join(absent)} of this quorum is cut off")
        return WeftProcessGroup(store, rank, world_size, self._timeout)


def _choose_hosts_to_try(store: Store, rank: int, size: int) -> list[int]:
    """Hosts of replicas that are far apart in rank, and so unlikely to share this one's leaf."""
    try:
        with connect() as client:
            own = str(client.host)
    except UnavailableError:
        own = ""
    store.set(f"host/{rank}", own)
    count = min(size, _MOST_HOSTS_TRIED + 1)
    ranks = [(rank + step * size // count) % size for step in range(1, count)]
    hosts = {store.get(f"host/{other}").decode() for other in ranks}
    return [int(host) for host in hosts - {own, ""}]


def _can_reach_any(hosts: Sequence[int]) -> bool:
    try:
        client = connect()
    except UnavailableError:
        return False
    pool = ThreadPoolExecutor(_MOST_HOSTS_TRIED)
    try:
        answers = [pool.submit(_answers, client, host) for host in hosts]
        return not hosts or any(answer.result() for answer in as_completed(answers))
    finally:
        pool.shutdown(wait=False)
        client.close()


def _answers(client: Client, host: int) -> bool:
    # A daemon answers a question about a file by itself, so the replica there need not take part.
    try:
        client.ask_file(f"roll call {secrets.token_hex(8)}", host, timeout=_ANSWER_SECONDS)
    except Error:
        return False
    return True


def _share_verdict(
    store: Store, rank: int, size: int, is_cut_off: bool, timeout: timedelta
) -> list[str]:
    """Returns the ranks that are cut off, the same on all."""
    store.append("cut off", f" {rank}" if is_cut_off else "")
    if store.add("answers", 1) == size:
        store.set("complete", "")
    store.wait(["complete"], timeout + timedelta(seconds=_ANSWER_SECONDS))
    return store.get("cut off").decode().split()
