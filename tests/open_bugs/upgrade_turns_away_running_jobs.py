"""Promised: hosts can be upgraded one at a time under running jobs.

A client greets the daemon as the library of 0.4.0 does. The control greets it as today's does."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "system"))

import wlib
from local_protocol import RawClient

VERSION_OF_040 = 5

with wlib.Fabric(sys.argv[1], 2, 2, 1) as fabric:
    assert not RawClient(fabric.sock(0)).refusal
    refusal = RawClient(fabric.sock(0), version=VERSION_OF_040).refusal
print(refusal)
sys.exit(bool(refusal))
