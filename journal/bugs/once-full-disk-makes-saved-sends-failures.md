# After its disk was full for a moment, a sender reported a saved file as failed

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_once_full_disk_makes_saved_sends_failures.py`). After a restart, the daemon listed a confirmed send as failed, and no longer listed the one that had failed.

The list of failures was not stored again after the disk had refused it. Sends leave their user's log only once that list is saved, so the next daemon found them there and took them for lost. A failed store is now tried again each second, which is all that it costs.

`test_a_failure_is_stored_once_the_disk_takes_it_again` shows it.

That left a second in which a send could be saved while the stored list still named it. The store is now also tried again as soon as any send begins or is saved, and a failure that has left the list no longer keeps its entry in the log.
`IsNotListedOnceSavedThoughTheDiskWasFullWhenItsFailureWasSeen` shows that.
