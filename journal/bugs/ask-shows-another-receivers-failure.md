# `weft send --ask` called a saved transfer failed, for the refusal of a send to another receiver

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it (`repro_ask_shows_another_receivers_failure.py`). The question about a failure named only the identity.

**Mend.** `weft_find_file_failure_to` names the receiver too, in a field that the order already had. The command uses it for a file that is saved.

**Test.** `test_asking_does_not_show_the_refusal_of_a_send_to_another_receiver`. It fails without the mend.
