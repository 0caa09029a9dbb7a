"""Promised: equal, idle spines share a sender's load evenly.

Two hosts on kernel switches share two cores with four busy loops. The control has all cores and no loops. Needs root.
It has shown in 7 runs of 18, so it may pass here."""
import os
import sys

from starving import breaks, starved

if os.geteuid() != 0 or breaks(11, "herding", 1):
    sys.exit(2)
with starved(cores=2, loops=4):
    sys.exit(any(breaks(11, "herding", 1) for _ in range(3)))
