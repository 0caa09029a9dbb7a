# NCCL's `accept` never heard of a sender that had gone

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the plugin: `repro_accept_waits_for_ever.py`.

**The cause.** A sender's only trace was its knock, in the memory of the listener's daemon, which a restart forgets. `accept` had no deadline either.

**The mend.** The sender already joins the listener's group of presence, so its going fails that group, and daemons keep and repeat such failures. `accept` now asks after that group whenever it finds no caller. It gives up after 30 minutes, like any other wait.

**The cost.** A second question to the daemon for each fruitless `accept`.

**The test.** `test_accept_fails_once_its_sender_has_gone`, with a restart at each stage, in `tests/system/test_nccl_lifetimes.py`.
