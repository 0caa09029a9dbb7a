# A call that the library refused made `attempt()` wait for ever

> **Bugs of 0.4.0.**

An outside test of the PyTorch backend found it, with a tensor that cannot be read, and with a destroyed group.

**Cause.** The attempt recorded the call before its launch, and a refused call never ends.

**Mend.** It is recorded after its launch. That costs nothing.

**Test.** `call_that_the_library_refuses` in `tests/python/ranks/elastic_gradients.py`.
