# A send that was called just after its daemon's restart went unreported if its application then died

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it (`repro_send_just_after_a_restart_is_unreported.py`). The new daemon had read the intents already, and the library had not yet reconnected. Only the next restart listed the send.

**Mend.** After its intent is durable, a call that finds its socket closed connects and says hello itself. Either that fails, and a later daemon reads the intent, or the daemon gets the client's memory, which holds the send.

**Cost.** One `poll` for each send, and one `connect` while the daemon is down.

**Test.** `test_so_is_one_that_is_called_before_its_library_has_noticed_a_restart`. It fails without the mend.
