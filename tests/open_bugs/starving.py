"""For the scripts: plays episodes of tests/promises, at will on too few cores."""
import contextlib
import os
import random
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "promises"))

import api
import episode
import link_episodes  # noqa: F401
from tally import Tally

os.environ["PATH"] += ":/usr/sbin:/sbin"
api.load(sys.argv[1])


def breaks(promise: int, name: str, seed: int) -> bool:
    tally = Tally()
    episode.ALL[name](sys.argv[1], random.Random(seed), tally)
    print(*tally.notes, *tally.broken[promise])
    return bool(tally.broken[promise])


@contextlib.contextmanager
def starved(cores: int, loops: int) -> Iterator[None]:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:cores])
    with contextlib.ExitStack() as stack:
        for _ in range(loops):
            stack.callback(stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"])).kill)
        yield
