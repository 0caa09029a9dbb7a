# The test of a send beside an unnoticed restart failed by chance

> **Bugs of 0.4.0.**

**Found by** a run of the system tests on a loaded machine.

**How it showed.** `test_so_is_one_that_is_called_before_its_library_has_noticed_a_restart` waited in vain for a failure to be listed, in 7 runs of 48. In the two further failures that were examined, the file had been saved.

**Cause.** The test was wrong. The call connects to the new daemon. If that greets it at once, the order goes out, and the send rightly succeeds.

**Mend.** The test pauses the new daemon during the call, and still requires the failure. It then passed 100 runs of 100 under such a load, and fails if the call does not greet the new daemon.

**Cost.** None.

**Test.** That one, in `tests/system/test_send_machine_faults.py`.

**Second reading.** The assertion is the same, and the pause only fixes the order that the test's name states.
