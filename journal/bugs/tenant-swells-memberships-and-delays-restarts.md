# One tenant's aborted groups swelled `memberships` to 128 MB, and slowed each restart

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_tenant_swells_memberships_and_delays_restarts.py`).

**Cause.** A share's reminders were bounded, but not their rows, of which a long reason takes 17.

**Mend.** A tenant has at most 196,608 rows, which is 12 MB.

**Cost.** Past 16,384 rows, only the first 32 bytes of its further reasons outlast a restart.

**Test.** `NextDaemon.HasFewRowsToReadHoweverLongATenantsReasons`.
