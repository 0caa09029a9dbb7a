# One call to a disk that outlasts the timeout fails a send

> **Bugs of 0.4.0.**

A reading of the code found it, and `tests/open_bugs/one_slow_call_counts_as_a_hang.py` shows it: a rename of 5 s fails a send with a timeout of 3 s.

**Cause.** A disk makes progress when a call returns. So a slow disk costs only time as long as each single call is shorter than the timeout.

**Tried, and not kept.** The receiver reported progress for as long as a call was under way. The script passed. With a rename that never returns, the same send was still waiting after 30 s, ten times its timeout, which breaks "nothing hangs".

**Why no mend is possible.** Take a call that returns just after the timeout, and one that never does. Until the timeout, the daemon sees the same in both, so it answers both alike. It must give the second an error by then.
Any longer allowance is only a longer timeout, which the caller can already choose.

The error is not a wrong answer: it says that the file is not known to be saved. The receiver goes on when the call returns, and sending again under the same identity confirms the file.
