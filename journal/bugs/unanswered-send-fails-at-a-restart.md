# A send that nobody waited for failed if its daemon restarted before the first answer

> **Bugs of 0.4.0.**

A reading of the code found it. A receiver's outage can last for hours, and any restart of the sender in that time failed the send, although its name was unused.

**Cause.** A journal without a turn did not say whether its application had been told of a failure, or might give earlier orders again, which the resumed send would then precede.

**Mend.** Once its clients have gone, the journal says so, with the keys of both ends. The next daemon resumes it as a late send, which replaces nothing that may be newer. Journals also number their calls, so that sends to one name keep their order.

**Cost.** One more write and sync of the journal for a send that is left without a turn, and two new fields, which 0.4.0 ignores.

**Tests.** `test_it_arrives_though_its_daemon_restarts_before_the_first_answer`, and four in `file_unawaited_test.cc`. The first fails without the mend. They replace `IsRecordedIfItsDaemonRestartsBeforeItHasATurn`, which asked for the failure.
For a daemon that is stopped, `test_a_send_is_listed_though_its_host_goes_down_as_the_call_returns` now also accepts the saved file.

**What is left.** If the client was still connected when the daemon ended, and never returns, the send fails and is listed (`tests/open_bugs/unanswered_send_fails_at_a_restart.py`). The next daemon cannot tell it from one that is only paused.

**Tried, and not kept.** Every journal got the receiver's key, and the next daemon held such a send for its timeout, for its client to return, and then resumed it as a late one. The script passed, but:

- `weft soak --overlaps` broke the order in seed 321 of the first 600: version 2 of a file appeared after version 3, which its client had sent later. All 600 pass without the change.
- A file appeared seconds after its application had been told that the send had failed, since the daemon was down when the library gave up.
- A send with a timeout of an hour was neither sent, logged nor listed while it was held.

## Just after a close

An outside test of files sent to a host that was down, closed its client, and stopped the daemon at once. One send in 20 failed, and was listed.

**Cause.** The first guess, a write that the stop did not wait for, was at most a part. The journal says that its clients have gone only once the receiver's key is known, and a daemon whose peers do not answer relies on its cabling only some 0.3 s after its start.
With 0.15 s between start and send, 79 of 80 failed. With 0.4 s none of 20 did.

**Mend.** A daemon that is stopped waits for that record, within the 3 s for which it waits for the list of failures. To resume without the key could deliver to another host that has got the number.

**Test.** `test_so_it_does_if_its_daemon_is_stopped_as_soon_as_its_client_has_gone`, which fails without the mend.
