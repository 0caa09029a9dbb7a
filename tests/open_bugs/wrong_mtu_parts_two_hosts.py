"""Promised: an all-reduce completes as long as a way survives.

Simulated: host0's port in plane0 is dead, and host2's in plane1 then drops only large packets. Two other hosts reach both.
In the control that port drops everything."""
import sys

from parting import blackhole, errors_among
from scenario import require


def errors_if_dropped(which: str) -> list[str]:
    return errors_among(4, [blackhole("host0-leaf0", 0), blackhole("host2-leaf6", 5, which)], size="4KB")


require(not errors_if_dropped(""), "the control failed")
sys.exit(bool(errors_if_dropped('over = "900B"')))
