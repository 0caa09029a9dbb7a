# Once the other ranks had left, a rank's messages to itself failed

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_messages_to_itself_fail_once_others_have_left.py`. Its `irecv` got `PeerLostError`.

**The cause.** The inbox gave "nobody is left to send" to every held receive.

**The mend.** It asks that only for receives that the script waits for, and spares those that name their own rank.

**The cost.** None.

**The test.** `messages_to_itself_once_alone`, run by `tests/python/test_torch_receives.py`.
