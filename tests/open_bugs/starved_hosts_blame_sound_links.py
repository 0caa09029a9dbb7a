"""Promised: no sound link is marked failed for a starved host.

A fabric with unshaped links shares one core with eight busy loops. The control has all cores and no loops.
The bug has been seen only by chance, and not yet with this script."""
import sys

from starving import breaks, starved

if breaks(56, "unshaped", 1):
    sys.exit(2)
with starved(cores=1, loops=8):
    sys.exit(breaks(56, "unshaped", 1))
