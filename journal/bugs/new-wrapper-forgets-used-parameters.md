# The ranks of an `ElasticJob` got different weights if they changed while gradients were accumulated

> **Bugs of 0.4.0.**

**Found by** an outside test of the clients, with `new_wrapper_forgets_used_parameters.py`. It breaks P260.

**How it showed.** With `find_unused_parameters`, each micro-batch was an attempt under `no_sync()`, and a rank died. Each survivor applied its own gradient for a parameter that the last micro-batch skipped.

**Cause.** DDP sums only the parameters that it has seen used, and the job makes a new wrapper for new ranks.

**Mend.** If a script has ever skipped a sum, the ranks average the gradients that exist whenever they make such a wrapper, and also those kept of a step that was in doubt. To average twice gives what once would have.
The old wrapper's map cannot be carried over: Python sees only a copy. To mark parameters by a backward pass would run the script's hooks, and make DDP raise if the script then cleared them.

**Cost.** With `find_unused_parameters`, a small all-reduce at each change of ranks. After `no_sync()` or an evaluation through the wrapper, more for each gradient. At first that [rounded equal ones](evaluation-makes-a-loss-change-gradients.md).

**Tests.** `death_amid_accumulation`, `newcomer_amid_accumulation` and `no_majority_amid_accumulation` in `tests/python/test_torch_survivors.py`. They fail without the mend.
