# An ElasticJob added a failed attempt's gradients to the next

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_elastic_step_counts_failed_gradients_too.py`. The script zeroed them in place after each step.

**The cause.** A failed attempt dropped only the gradients that had been `None` before it.

**The mend.** An attempt copies the gradients that it finds, and a failure puts them back. That also holds for a script that accumulates them over several commits.

**The cost.** A copy of the gradients in each attempt, in time and memory. A script that sets them to `None` before the attempt pays nothing.

**The test.** `test_an_elastic_job_with_lasting_gradients`, with `failed_attempt`.
