"""A sum by `circulant` over hosts with two, one and one ranks errs by more than a balanced tree of four could.

A host adds its own ranks first, so those two terms can meet three roundings. The control is the seed before."""
import subprocess
import sys

from scenario import WEFT, require


def soak(seed: int) -> str:
    return subprocess.run([WEFT, "soak", "--threads", "1", "--first", str(seed), "--seeds", "1", "--inexact"],
                          capture_output=True, text=True).stdout


require("every promise was kept" in soak(917000386), "the control failed")
print(found := soak(917000387))
sys.exit('broke "right answers"' in found)
