# A newcomer's weights parted from the others' in an ElasticJob with unused parameters

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_elastic_newcomer_skips_unused_parameters.py`. Momentum moved such a parameter on the old ranks only.

**The cause.** Their gradient for it was zero, and the newcomer's was `None`, which an optimizer skips.

**The mend.** The gradients are part of the state that is sent, and go to their parameters' devices.

**The cost.** An admission also sends the gradients. All ranks of a job need the same release of the package.

**The test.** `test_an_elastic_job_with_lasting_gradients`, with `newcomer`.
