# A receive succeeded with zeros after its sender had disconnected

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_disconnect_lets_a_peer_receive_zeros.py`). The sender's notification freed its buffer while the daemon was paused.

**Cause.** Disconnecting had its own way to end calls, which told the application while the daemon could still read their memory.

**Mend.** That way is gone. Disconnecting and giving up on a daemon share `CallEngine::take_back_all`, which decides every slot and then withdraws the arena. Calls then end as any others do. A withdrawn arena punches out no pages, so releasing a request with a large copy cannot give zeros either.

**Cost.** A notification that runs during such a disconnect cannot allocate shared memory.

**Test.** `test_a_daemon_sends_nothing_that_a_disconnected_sender_has_reused` in `tests/system/test_api_endings.py`. Each rank of the soak now clears its memory once its calls have ended.
