"""A process group for torchft, which goes on training when replicas are lost.

    manager = torchft.Manager(pg=weft.torchft.ProcessGroupWeft(timeout), ...)
"""

import contextlib
import itertools
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Collection, Sequence

from torch import Tensor
from torch._C._distributed_c10d import _create_work_from_future
from torch.distributed import PrefixStore, ProcessGroup, Store, Work
from torch.futures import Future
from torchft.process_group import ProcessGroupWrapper

from . import Client, Error, UnavailableError, connect
from ._exchanges import Exchanges
from ._reach import MOST_HOSTS_TRIED, spread
from .torch_backend import extension
from .torch_backend.groups import form_backend, group_around

# For how long each replica tries to reach the others' hosts.
_ANSWER_SECONDS = 1.0
_EXCHANGE_SECONDS = 3.0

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
    formed each replica says which others it can reach. Those that are cut off from the largest part
    of the job stay away from the lighthouse until they reach it again. After a step has failed they
    try full packets too, which a cable with a wrong MTU drops.
    """

    def __init__(self, timeout: timedelta = timedelta(seconds=60)) -> None:
        super().__init__(timeout)
        extension.load()  # It may have to be compiled, for which no quorum would wait.
        self._error: Exception | None = None
        self._unreachable: list[int] | None = None  # The hosts that it waits for, if it is cut off.
        self._failed_roll_call: Store | None = None
        self._follows_failure = False
        self._exchanges: list[Exchanges] = []  # Kept while any replica may be waiting for them.
        self._awaited_exchanges: Exchanges | None = None

    def configure(self, *arguments, **options) -> None:
        self._follows_failure = self._error is not None
        self.abort(errored=False)  # First, since this fails what is still in flight.
        self._error = self._failed_roll_call = None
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
        roll_call, self._failed_roll_call = self._failed_roll_call, None
        if roll_call is not None:
            _await_recoveries(roll_call, self._timeout)
        if self._unreachable is not None:
            deadline = time.monotonic() + _LONGEST_ABSENCE_SECONDS
            while not _reach(self._unreachable) and time.monotonic() < deadline:
                time.sleep(_ANSWER_SECONDS)
            self._unreachable = None
        exchanges, self._awaited_exchanges = self._awaited_exchanges, None
        if exchanges is not None:
            exchanges.await_another()
        return self._error

    def shutdown(self) -> None:
        if self._pg is not None:
            self._pg.shutdown()
        while self._exchanges:
            self._exchanges.pop().close()
        super().shutdown()

    def getBackendName(self) -> str:
        return "torchft-weft"

    @property
    def parent(self) -> ProcessGroup:
        if self._pg is None:
            raise UnavailableError(f"no group has been formed: {self._error or 'call configure()'}")
        return self._pg

    def _create_pg(self, store: Store, rank: int, world_size: int) -> ProcessGroup:
        roll_call = PrefixStore("roll call", store)
        try:
            self._check_reach(roll_call, rank, world_size)
            return group_around(form_backend(store, rank, world_size, self._timeout, can_go_on=True), store)
        except Exception:
            self._failed_roll_call = roll_call
            raise

    def _check_reach(self, roll_call: Store, rank: int, world_size: int) -> None:
        def gather(topic: str, numbers: Sequence[int], slack: float = 0) -> list[list[int]]:
            timeout = self._timeout + timedelta(seconds=slack)
            return _gather(roll_call, topic, rank, world_size, numbers, timeout)

        own = _own_host()
        roll_call.add("failures", int(self._follows_failure))
        hosts = gather("hosts", own)
        tried = spread(sorted({host for each in hosts for host in each}))
        reached = own and sorted(_reach(set(tried) - set(own)) | (set(tried) & set(own)))
        core, absent = _find_absent(hosts, gather("reached", reached))
        # Of two hosts that do not reach each other, there is no telling which is cut off.
        if rank in absent and not (own and len(tried) == 2):
            self._unreachable = sorted(core - set(reached) or set(tried) - set(own)) or None

        self._exchanges = [each for each in self._exchanges if not each.close_if_over()]
        has_failed = roll_call.add("failures", 0) > 0
        if not absent and len(tried) > 2 and has_failed:
            exchanges = Exchanges(rank, [host for host, in hosts], tried, _LONGEST_ABSENCE_SECONDS)
            self._exchanges.append(exchanges)
            exchanges.start(gather("group ids", exchanges.draw_ids()))
            gather("started", [])
            reached = sorted(exchanges.reached(_EXCHANGE_SECONDS) | (set(tried) & set(own)))
            core, absent = _find_absent(hosts, gather("exchanged", reached, _EXCHANGE_SECONDS))
            if rank in absent:
                exchanges.expect(core - set(reached) or set(tried) - set(reached))
                self._awaited_exchanges = exchanges
        if absent:
            named = ", ".join(map(str, absent))
            raise UnavailableError(f"replica {named} of this quorum is cut off")


def _await_recoveries(roll_call: Store, timeout: timedelta) -> None:
    """Waits until all replicas that came to the roll call have reached the end of their step.

    A replica withdraws its state when its step ends. An all-reduce holds it until the others have
    their copies, but without a group nothing does. They would then wait a minute for that state, and
    meanwhile be missing from every quorum.
    """
    with contextlib.suppress(RuntimeError):  # One has gone since, perhaps with the store.
        if roll_call.add("ended/count", 1) >= roll_call.add("hosts/count", 0):
            roll_call.set("ended/complete", "")
        roll_call.wait(["ended/complete"], timeout)


def _own_host() -> list[int]:
    """Empty while its daemon is down or frozen.

    connect() waits ten seconds for a frozen one, and the others would give up the roll call first.
    """
    found: list[int] = []

    def ask() -> None:
        with contextlib.suppress(Error), connect() as client:
            found.append(client.host)

    asking = threading.Thread(target=ask, daemon=True)
    asking.start()
    asking.join(_ANSWER_SECONDS)
    return list(found)


def _find_absent(
    hosts: Sequence[Sequence[int]], reaches: Sequence[Sequence[int]]
) -> tuple[set[int], list[int]]:
    """The hosts tried in the largest part, and the ranks that miss any of them."""
    core = _find_core(hosts, reaches)
    return core, [rank for rank, reach in enumerate(reaches) if not core or core - set(reach)]


def _find_core(hosts: Sequence[Sequence[int]], reaches: Sequence[Sequence[int]]) -> set[int]:
    """The hosts tried in the part with most replicas. Empty if hosts are several and all alone.

    In a part every host reaches every other, since a group needs each pair. The lighthouse forms no
    quorum of half of the replicas or fewer, so no other part could go on.
    """
    answered = sorted({host for reach in reaches for host in reach})
    are_all_alone = all(set(reach) <= set(own) for own, reach in zip(hosts, reaches))
    if are_all_alone and len(answered) != 1:
        return set()
    pairs = {(host, to) for own, reach in zip(hosts, reaches) for host in own for to in reach}
    parts: list[set[int]] = []
    for size in range(len(answered), 0, -1):
        for part in map(set, itertools.combinations(answered, size)):
            is_new = not any(part <= larger for larger in parts)
            if is_new and pairs.issuperset(itertools.product(part, part)):
                parts.append(part)
    return max(parts, key=lambda part: sum(map(part.issubset, reaches)), default=set())


def _reach(hosts: Collection[int]) -> set[int]:
    """Those that answer."""
    try:
        with connect() as client, ThreadPoolExecutor(MOST_HOSTS_TRIED) as pool:
            answers = pool.map(lambda host: _answers(client, host), hosts)
            return {host for host, has_answered in zip(hosts, answers) if has_answered}
    except UnavailableError:
        return set()


def _answers(client: Client, host: int) -> bool:
    # A daemon answers a question about a file by itself, so the replica there need not take part.
    try:
        client.ask_file(f"roll call {secrets.token_hex(8)}", host, timeout=_ANSWER_SECONDS)
    except Error:
        return False
    return True


def _gather(
    store: Store, topic: str, rank: int, size: int, own: Sequence[int], timeout: timedelta
) -> list[list[int]]:
    """Returns every replica's numbers, in the order of their ranks."""
    store.append(topic, " ".join(map(str, [rank, *own])) + "\n")  # type: ignore[attr-defined]
    if store.add(f"{topic}/count", 1) == size:
        store.set(f"{topic}/complete", "")
    store.wait([f"{topic}/complete"], timeout + timedelta(seconds=_ANSWER_SECONDS))
    lines = sorted(list(map(int, line.split())) for line in store.get(topic).decode().splitlines())
    return [numbers for _, *numbers in lines]
