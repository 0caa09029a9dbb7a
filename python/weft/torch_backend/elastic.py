"""DistributedDataParallel that goes on when hosts are lost, and takes them back between steps.

    job = ElasticJob(store, size, model, optimizer)  # In place of init_process_group and DDP.
    while job.step < steps:
        with job.attempt() as parallel:
            optimizer.zero_grad()
            loss_of(parallel(batch)).backward()
        if job.commit():
            optimizer.step()
    job.close()
"""

import contextlib
import functools
import logging
import secrets
from datetime import timedelta
from typing import Any, Callable, Iterator, Sequence

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from .. import (AbortedError, Error, ExcludedError, InvalidError, MismatchError, PeerLostError, TimedOutError,
                UnavailableError)
from .._reach import spread
from . import extension
from .groups import form_new_groups_without_store, unreachable_timeout
from .lobby import Lobby, Offer, choose_founders
from .states import Stateful, copy_gradients, from_rank, load_exactly, send_state, set_gradients
from .subgroups import Subgroups
from .wrappers import adopt_delayed_gradients, average_local_gradients, remove_hooks

_log = logging.getLogger("weft")

# To the others, a rank that closes early has made a different call.
_LOSSES = PeerLostError, TimedOutError, AbortedError, MismatchError

# For a host that is silent in the vote. If it was only slow, it is soon admitted again.
_GRACE = timedelta(seconds=1)

_LONGEST_LAST_VOTE = timedelta(seconds=10)

# In a row, and with nobody lost. The script itself is then at fault.
_MOST_FRUITLESS_VOTES = 3

# In place of a step's number, for ranks that lack the job's state. A founder's own may become that.
_FOUNDER, _NEWCOMER = -1, -2


class ElasticJob:
    """Forms the default process group, whose rank and size then change as hosts go and come.

    The first `size` processes to arrive at `store` found the job. Any later one is admitted between
    two steps, and is given the state of `model` and `others`, such as the optimizer. Each job needs a
    new store, which is used only for admitting. `wrap` is called again whenever the ranks have changed.
    """

    def __init__(
        self,
        store: dist.Store,
        size: int,
        model: torch.nn.Module,
        *others: Stateful,
        wrap: Callable[[torch.nn.Module], DistributedDataParallel] | None = None,
        timeout: timedelta = dist.constants.default_pg_timeout,
    ) -> None:
        if not hasattr(dist, "_reconfigure"):
            raise UnavailableError(f"PyTorch {torch.__version__} cannot reconfigure groups, as 2.16 can")
        if size < 1:
            raise InvalidError(f"a job starts with at least one process, not {size}")
        #: How many steps have been committed.
        self.step = 0
        self._model, self._stateful = model, [model, *others]
        self._wrap = wrap or functools.partial(DistributedDataParallel, init_sync=False)
        self._timeout = timeout
        self._lobby = Lobby(dist.PrefixStore("lobby", store))
        self._parallel: DistributedDataParallel | None = None  # None since the ranks have changed.
        self._offers: list[Offer] = []  # To be admitted before the next step.
        self._has_gradients = False
        self._has_skipped_sums = False  # As under no_sync(), so the gradients may be this rank's own.
        self._has_state = False
        self._is_vote_open = False  # It has found no majority, and only the first word in it counts.
        self._doubted_gradients: list[torch.Tensor | None] | None = None  # Of the step that such a vote is about.
        self._kept_gradients: list[torch.Tensor | None] | None = None  # Of a step that such a vote has let stand.
        self._earlier_gradients: list[torch.Tensor | None] = []  # As they were when the attempt began.
        self._is_passed = False  # It closes, and the others go on.
        self._fruitless_votes = 0
        self._failure: Error | None = None  # That the next vote is about.
        self._untold_failure: Error | None = None  # Of an attempt that no commit has followed.

        dist.init_process_group(
            "weft", store=dist.HashStore(), rank=0, world_size=1, timeout=timeout, enable_reconfigure=True)
        self._backend: Any = dist.distributed_c10d._get_default_group()._get_backend(torch.device("cpu"))
        form_new_groups_without_store(self._backend)
        handle = dist._get_reconfigure_handle()
        founders = choose_founders(store, size, handle, timeout)
        self._is_founder = handle in founders
        self._is_excluded = not self._is_founder
        self._subgroups = Subgroups(self._backend)
        if self._is_founder:
            meeting = dist._reconfigure(0, founders, timeout=self._patience_for_arrivals())
            self._note_group(0)
            if self._finds_loss(meeting.wait):  # A host waits in the vote for a rank of its own that never came.
                self._vote_within(self._patience_for_arrivals())
        self._settle()

    @contextlib.contextmanager
    def attempt(self) -> Iterator[DistributedDataParallel]:
        """For all of a step's collectives. If a host is lost meanwhile, the block just ends early."""
        parallel = self._settle()
        self._lobby.note_attempt()
        self._earlier_gradients = copy_gradients(self._model)
        native = extension.load()
        native.begin_recording()
        with self._subgroups.in_step():
            try:
                yield parallel
                self._backend.await_callbacks()
            except RuntimeError:  # backward() hides the error's class, so the calls and the group are asked.
                if not (self._finds_loss(lambda: native.end_recording(awaits=False)) or self._has_any_failed()):
                    raise
                self._untold_failure = self._failure
                with contextlib.suppress(Error):  # One that is still running would call on the survivors.
                    self._backend.await_callbacks()
            else:  # The block may have hidden a failure, or not have waited.
                if self._finds_loss(lambda: native.end_recording(awaits=True)):
                    self._untold_failure = self._failure
                self._has_gradients = self._untold_failure is None

    def commit(self) -> bool:
        """Whether to apply the gradients. If any rank hears yes, even one that is then lost, all that go on do."""
        self._untold_failure = None
        held = self.step + self._has_gradients
        # Whoever has passed the barrier knows that all hold the gradients.
        stands = self._has_gradients and self._pass_barrier() or self._vote(held) > self.step
        self._has_gradients = False
        if stands:
            self.step += 1
            self._lobby.note_step()
            self._subgroups.end_step()
            self._fruitless_votes = 0
            set_gradients(self._model, self._kept_gradients or [])
            self._kept_gradients, self._earlier_gradients = None, []
        return stands

    def close(self) -> None:
        """In place of destroy_process_group. Others may still need this rank's vote on the last step.

        Once it has closed, it raises AbortedError if an attempt was cut short and no commit() has told so.
        """
        with contextlib.suppress(Error):  # A mismatch shows that others go on.
            self._subgroups.leave()
            # Those who wait for this rank's message, or in a new subgroup, would never meet its last call.
            self._lobby.when_others_go_on(self._make_way)
            if self._offers:  # The others may be voting on those, and a vote meets no collective.
                self._vote(self.step)
            self._wait_for_all_to_close()
            if dist.get_rank() == 0 and not self._is_excluded:
                self._lobby.close()
        self._lobby.stop()
        dist.destroy_process_group()
        if failure := self._untold_failure:
            raise AbortedError(f"an attempt was cut short, and no commit() followed it: {failure}") from failure

    def _wait_for_all_to_close(self) -> None:
        while not self._is_excluded:
            try:
                # No script makes this call, so it cannot pass for part of another rank's step.
                dist.all_reduce(torch.zeros(61, dtype=torch.int8), op=dist.ReduceOp.BXOR)
                return
            except (PeerLostError, TimedOutError, AbortedError):
                if self._is_passed:
                    raise
                self._vote_within(_LONGEST_LAST_VOTE)

    def _make_way(self) -> None:
        """From the lobby's thread. This rank must not vote itself back in."""
        self._is_passed = True
        self._backend.abort()

    def _vote_within(self, timeout: timedelta) -> None:
        self._backend.set_timeout(timeout)
        self._vote(self.step)
        self._backend.set_timeout(self._timeout)

    def _patience_for_arrivals(self) -> timedelta:
        """A process that has died since it was chosen would be waited for as if late."""
        return unreachable_timeout(can_go_on=True) or self._timeout

    def _has_failed(self) -> bool:
        return self._finds_loss(self._backend.raise_if_failed)

    def _has_any_failed(self) -> bool:
        """Of the step's groups. A loss that only a subgroup's messages have met shows nowhere else."""
        return self._has_failed() or self._finds_loss(self._subgroups.raise_if_failed)

    def _finds_loss(self, check: Callable[[], object]) -> bool:
        try:
            check()
        except _LOSSES as error:
            _log.warning("weft: step %d was interrupted: %s", self.step, error)
            self._failure = error.with_traceback(None)
            return True
        return False

    def _pass_barrier(self) -> bool:
        """It also spreads the offers that rank 0 has found."""
        offers = _admissible(self._lobby.take_offers(), self._backend) if dist.get_rank() == 0 else []
        try:
            dist.all_reduce(count := torch.tensor([len(offers)]))
            if count.item() > 0:
                self._offers = from_rank(0, offers)
                dist.barrier()  # Nobody may vote to admit while another's step can still fail.
        except _LOSSES:
            return not self._has_failed()
        return True

    def _vote(self, held: int) -> int:
        """Goes on with the survivors, and returns the least that any of them holds.

        They keep the offers if all have them, since one may have passed the barrier and be admitting.
        """
        self._unwrap()
        self._subgroups.abort()
        size, hosts = dist.get_world_size(), self._backend.hosts
        failure, self._failure = self._failure, None
        try:
            least = self._backend.go_on_with_survivors(2 * held + bool(self._offers), _GRACE)
        except (TimedOutError, UnavailableError):
            if self._has_gradients and not self._is_vote_open:  # The script may clear them before it tries again.
                self._doubted_gradients = copy_gradients(self._model)
            self._is_vote_open = True
            raise
        except ExcludedError as error:
            _log.warning("weft: %s", error)
            self._subgroups.note_survivors(hosts, [])
            self._is_excluded, self._is_founder, self._has_state = True, False, False
            self._offers, self._is_vote_open, self._doubted_gradients, self._kept_gradients = [], False, None, None
            self._drop_gradients()
            self._lobby.beat_for(None)
            return 0
        self._is_vote_open = False
        self._subgroups.note_survivors(hosts, self._backend.hosts)
        self._choose_writers()
        least_held, all_have_offers = divmod(least, 2)
        if least_held <= self.step:
            self._drop_gradients()
        elif self._kept_gradients is None:
            self._kept_gradients = self._doubted_gradients
        self._doubted_gradients = None
        if not all_have_offers:
            self._offers = []
        if dist.get_world_size() == size and isinstance(failure, MismatchError):
            self._has_gradients = False
            raise failure
        self._fruitless_votes += dist.get_world_size() == size
        if self._fruitless_votes > _MOST_FRUITLESS_VOTES:
            raise MismatchError(f"step {self.step} keeps failing with no host lost: do all ranks make the same calls?")
        return least_held

    def _drop_gradients(self) -> None:
        """A script that clears them only after a step would add the next attempt's to these."""
        set_gradients(self._model, self._earlier_gradients)
        self._earlier_gradients = []

    def _finish_vote(self) -> None:
        """For a script that makes a new attempt after an error. The step that it gave up may stand.

        If another rank has applied that, this one gets its state. Otherwise the next commit brings
        back these gradients, which a rank that is lost may have applied.
        """
        self._vote(self.step + self._has_gradients)
        self._has_gradients = False
        self._drop_gradients()

    def _note_skipped_sums(self) -> None:
        self._has_skipped_sums |= not getattr(self._parallel, "require_forward_param_sync", True)

    def _unwrap(self) -> None:
        self._note_skipped_sums()
        if self._parallel is not None:
            remove_hooks(self._parallel)
        self._parallel = None

    @torch.inference_mode(False)  # What is made here outlasts an attempt that only evaluates.
    def _settle(self) -> DistributedDataParallel:
        """A new wrapper is made for new ranks, since an old one has rearranged its buckets."""
        self._note_skipped_sums()
        if self._is_vote_open:
            self._finish_vote()
        self._has_gradients = False
        while self._parallel is None or self._offers:
            self._unwrap()
            has_newcomers = self._is_excluded or bool(self._offers)
            if self._is_excluded:
                self._lobby.note_exclusion(self._backend.hosts, dist.get_rank())
                seconds = self._timeout.total_seconds()
                self._backend.accept(self._lobby.await_invitation(self._backend.draw_ticket(), seconds))
                self._is_excluded = False
            try:
                if not self._admit():
                    self._vote(self.step)  # It shows the backend the ranks that are left.
                    continue
                if has_newcomers:
                    dist.barrier(timeout=self._patience_for_arrivals())
                with self._subgroups.in_step():
                    self._share_state()
                    self._parallel = self._wrap(self._model)
                    self._average_local_gradients(self._parallel)
                if dist.get_rank() == 0:
                    self._lobby.lead(self._backend.hosts)
            except RuntimeError as error:
                # It may be a subgroup's, which a rank aborts just before it votes.
                is_loss = isinstance(error, (ExcludedError, AbortedError, PeerLostError)) or self._has_any_failed()
                if self._offers or not is_loss:
                    raise
                self._vote(self.step)
        adopt_delayed_gradients(self._parallel)
        return self._parallel

    def _average_local_gradients(self, parallel: DistributedDataParallel) -> None:
        if getattr(parallel, "find_unused_parameters", False):
            average = functools.partial(average_local_gradients, parallel, self._model, may_be_local=self._has_skipped_sums)
            set_gradients(self._model, average([each.grad for each in self._model.parameters()]))
            if self._kept_gradients is not None:
                self._kept_gradients = average(self._kept_gradients)

    def _admit(self) -> bool:
        """False if a loss has left too few to admit so many, who then offer again."""
        offers, self._offers = self._offers, []
        if offers:
            hosts = self._backend.hosts
            try:
                invitation = self._backend.admit([offer.ticket for offer in offers])
            except InvalidError:
                return False
            except (TimedOutError, UnavailableError):
                self._offers = offers  # They may yet be admitted, so the next attempt must ask again.
                raise
            self._subgroups.note_survivors(hosts, self._backend.hosts)
            # The newcomers' hosts now count, so those that are left may be no majority without them.
            if self._choose_writers():
                self._lobby.invite(offers, invitation)
        return True

    def _choose_writers(self) -> bool:
        """Of the heartbeat and invitations. Returns whether this rank is one of those few."""
        hosts = self._backend.hosts
        is_chosen = dist.get_rank() in (0, *map(hosts.index, spread(sorted(set(hosts)))))
        self._lobby.beat_for(hosts[dist.get_rank()] if is_chosen else None)
        return is_chosen

    def _note_group(self, name: int) -> None:
        self._lobby.note_group(name, self._backend.hosts, dist.get_rank(), self._subgroups.list_waits)

    def _share_state(self) -> None:
        """The first rank that has come furthest gives its state to those behind it."""
        rank, size = dist.get_rank(), dist.get_world_size()
        own = self.step if self._has_state else _FOUNDER if self._is_founder else _NEWCOMER
        extremes = torch.tensor([rank - own * size, own, secrets.randbits(63), not self._subgroups.need_forming])
        dist.all_reduce(extremes, op=dist.ReduceOp.MIN)
        first, least, group_name, are_subgroups_whole = extremes.tolist()
        self._note_group(group_name)
        self._subgroups.note_new_parent(group_name)
        if not are_subgroups_whole:
            self._subgroups.form_again()
        furthest, source = -(first // size), first % size
        if least == furthest > _FOUNDER:
            return
        if furthest == _NEWCOMER:
            raise UnavailableError("every rank that had the job's state is lost")
        is_behind = rank != source and (own < furthest or not self._has_state)
        state: Any = None
        if rank == source:
            # An optimizer skips a parameter that has no gradient, but not one whose gradient is zero.
            gradients = [each.grad for each in self._model.parameters()]
            state = self.step, gradients, self._kept_gradients, [each.state_dict() for each in self._stateful]
        state = send_state(state, source, is_behind)
        if is_behind:
            step, gradients, kept_gradients, states = state
            for each, its_state in zip(self._stateful, states, strict=True):
                load_exactly(each, its_state)
            set_gradients(self._model, gradients)
            self.step, self._kept_gradients = step, kept_gradients
        self._has_state = True


def _admissible(offers: Sequence[Offer], backend: Any) -> list[Offer]:
    """A group's hosts, and its ranks, may at most double at once."""
    if not offers:
        return []
    hosts = sorted({offer.host for offer in offers})[: len(set(backend.hosts))]
    return sorted(offer for offer in offers if offer.host <= hosts[-1])[: backend.size()]
