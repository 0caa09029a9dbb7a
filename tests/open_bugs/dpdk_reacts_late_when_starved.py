"""Promised: within 5 ms of a verdict, no host puts data on that link.

Six hosts under DPDK, at 200 Mb/s, share one core with two busy loops. The control has all cores and no loops.
It has shown only beside builds at a load of 50, in one run of five, so expect it to pass here."""
import sys

from starving import breaks, starved

from fabric import Fabric

Fabric.uses_dpdk = True
if breaks(3, "reaction", 3):
    sys.exit(2)
with starved(cores=1, loops=2):
    sys.exit(breaks(3, "reaction", 3))
