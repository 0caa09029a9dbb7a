# A failure that its application had seen was listed again after the daemon was stopped

> **Bugs of 0.4.0.**

A reading of the code found it. On `SIGTERM` the daemon ended at once, with the application's notice unread, or the shorter list not yet written.

**Mend.** It reads its sockets once more, and goes on until the list is stored. **Cost.** A daemon whose disk hangs may take three seconds longer to stop. One that is killed can still list a seen failure, which errs on the safe side.

**Test.** `test_a_failure_that_was_seen_just_before_its_daemon_was_stopped_is_not_listed`. It fails without the mend.
