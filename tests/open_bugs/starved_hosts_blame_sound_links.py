"""Promised: no sound link is marked failed for a starved host.

Fabrics with unshaped links share four cores with twelve busy loops, for up to two tries. The control has no loops.
The bug has shown only beside builds at a load of 160, so expect it to pass here."""
import sys

from starving import breaks, starved

if breaks(56, "unshaped", 1):
    sys.exit(2)
with starved(cores=4, loops=12):
    sys.exit(any(breaks(56, "unshaped", seed) for seed in range(2)))
