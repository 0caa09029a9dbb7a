"""What aimed episodes share. Each takes the checkout, a random generator and the tally, and has a fabric of its own."""

import contextlib
import threading

import numpy as np

from api import AUTO, RING, SUM, digest, now, wait_all
from fabric import Fabric

ALL, ALONE, FOR_ROOT = {}, set(), set()


def episode(function):
    ALL[function.__name__] = function
    return function


def alone(function):
    """For an episode about time, which nothing may run beside."""
    ALONE.add(function.__name__)
    return episode(function)


def needs_root(function):
    FOR_ROOT.add(function.__name__)
    return episode(function)


def also_on_kernel(function):
    FOR_ROOT.add(function.__name__ + "_kernel")

    def variant(*arguments):
        Fabric.is_kernel = True
        function(*arguments)

    variant.__doc__ = "The same on kernel switches, where each lane has a thread. Needs root."
    episode(function)
    ALL[function.__name__ + "_kernel"] = variant


def noise(rng, count):
    return np.random.default_rng(rng.getrandbits(48)).integers(-(10**6), 10**6, count, dtype=np.int32)


def leave(groups):
    [group.client.close() for group in groups]


def is_ok(requests):
    return set(wait_all(requests)) == {"OK"}


def errors(requests):
    return sorted({repr(request) for request in requests if request.status != "OK"})[:3]


def meet(groups):
    assert is_ok(requests := [group.barrier() for group in groups]), requests


class Sum:
    """One all-reduce, on all ranks."""

    def __init__(self, rng, groups, count, alg=AUTO, inputs=None):
        self.groups, self.alg = groups, alg
        self.inputs = [group.client.share(inputs[group.rank] if inputs else noise(rng, count)) for group in groups]
        self.outputs = [group.client.alloc(count, a.dtype) for group, a in zip(groups, self.inputs)]
        self.right = sum(self.inputs)

    def start(self):
        for b in self.outputs:
            b[:] = 0
        self.began = now()
        self.requests = [
            group.allreduce(a, b, SUM, self.alg) for group, a, b in zip(self.groups, self.inputs, self.outputs)
        ]
        return self

    def finish(self, tally, promises, text=""):
        ok = is_ok(self.requests)
        self.seconds = now() - self.began
        tally.hold(promises, ok, lambda: f"{text}: after {self.seconds:.1f} s: {errors(self.requests)}")
        good = [b for request, b in zip(self.requests, self.outputs) if request.status == "OK"]
        self.bits = {digest(b) for b in good}
        if good:
            tally.hold(14, len(self.bits) == 1, text)
            tally.hold(
                1,
                (
                    np.allclose(good[0], self.right, 1e-5, 0)
                    if good[0].dtype.kind == "f"
                    else np.array_equal(good[0], self.right)
                ),
                f"{text}: a wrong sum",
            )
        return ok


def start_collective(group, kind, count):
    """Starts one, and gives its request, its output and what that must become."""

    def of(rank, length):
        return (np.arange(length) % 7 + 10**rank).astype(np.int32)

    n, rank = group.size, group.rank
    if kind == "allreduce":
        out = np.zeros(count, np.int32)
        return group.allreduce(of(rank, count), out), out, sum(of(i, count) for i in range(n))
    if kind == "allgather":
        out = np.zeros(n * count, np.int32)
        return group.allgather(of(rank, count), out), out, np.concatenate([of(i, count) for i in range(n)])
    parts = [of(i, n * count)[rank * count :][:count] for i in range(n)]
    if kind == "reduce_scatter":
        out = np.zeros(count, np.int32)
        return group.reduce_scatter(of(rank, n * count), out), out, sum(parts)
    out = np.zeros(n * count, np.int32)
    return group.alltoall(of(rank, n * count), out, count), out, np.concatenate(parts)


@contextlib.contextmanager
def repeating(*functions):
    """Calls each again and again, on a thread of its own, until the block ends or it returns False."""
    stop, raised = [], []

    def loop(function):
        try:
            while not stop and function() is not False:
                pass
        except Exception as error:
            raised.append(error)

    threads = [threading.Thread(target=loop, args=(each,)) for each in functions]
    [t.start() for t in threads]
    try:
        yield
    finally:
        stop.append(1)
        [t.join() for t in threads]
    if raised:
        raise raised[0]


def summing(rng, fabric, tally, promises, text, hosts=None, count=1 << 18, timeout=10, alg=RING, times=None):
    """Gives a function for `repeating`, which does one checked all-reduce."""
    step = Sum(rng, fabric.group(hosts or fabric.striped(), timeout), count, alg)

    def once():
        ok = step.start().finish(tally, promises, text)
        if times is not None:
            times.append((step.began, step.seconds))
        return ok

    return once
