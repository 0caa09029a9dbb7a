# `weft_find_sender` and `weft_offer_send` kept naming a rank that had left

> **Bugs of 0.4.0.**

A reading of the code found it. A rank announces a send, or starts a receive, and leaves. Its peer was told for ever that it waited, and failed the group if it believed that.

**Cause.** The daemon remembers the queries by which it knows of those, and compared them with nothing but successes.

**Mend.** It passes over ranks that are known to have gone. A host tells of a rank's leaving to those that have had its offer or its receive's query. In case that is lost, a host also asks after a rank that it names.

**Tests.** `tests/system/test_api_offers.py`.

**Cost.** A query for each sender that is named, within the existing bound on such questions. The answer can still be out of date by the time that a packet takes.
