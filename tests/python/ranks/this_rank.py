"""For a rank whose first argument names its case.

Ranks wait for one another, and for the test, through files in the folder that the second names.
"""
import faulthandler
import os
import signal
import sys
import time
import warnings
from datetime import timedelta
from pathlib import Path

import torch
import torch.distributed as dist

faulthandler.register(signal.SIGTERM, chain=True)  # To show where a rank that hangs is.
warnings.simplefilter("ignore")
CASE, FOLDER = sys.argv[1], Path(sys.argv[2])
RANK, SIZE = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
SHORT, LONG = timedelta(seconds=1), timedelta(seconds=600)


def tell(word):
    (FOLDER / word).touch()


def hear(word):
    while not (FOLDER / word).exists():
        time.sleep(0.01)


def ones(dtype=torch.float32):
    return torch.ones(SIZE, dtype=dtype)


def parts():
    return [ones() for _ in range(SIZE)]


def group_with(timeout):
    """Forming it, on a busy machine, may take longer than its operations are to be given."""
    group = dist.new_group()
    dist.barrier(group)
    group.set_timeout(timeout)
    return group
