"""Promised: hosts find a link that blackholes, and name it with its direction; a healed link comes back.

Simulated: soak seeds with lasting faults on all spines but one. The control asks only that the cables which are blamed are faulty.
See journal/bugs/t18-verdicts-among-many-faults.md."""
import subprocess
import sys

from scenario import WEFT, require


def is_kept(seed, *options):
    done = subprocess.run([WEFT, "soak", "--threads", "1", "--survivor", "--first", str(seed), "--seeds", "1", *options],
                          capture_output=True, text=True)
    require(done.returncode in (0, 3), done.stderr)
    if done.returncode:
        print(done.stdout.splitlines()[0])
    return done.returncode == 0


SEEDS = [217, 351, 736, 324, 402, 742]
SOUND_CABLES = [1231, 1296, 2159]  # These fail the control too.
require(all(is_kept(seed) for seed in SEEDS), "the control failed")
sys.exit(sum(not is_kept(seed, "--exact-verdicts") for seed in SEEDS + SOUND_CABLES) > 0)
