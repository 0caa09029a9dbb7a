# Many senders' offers crowded out their files

> **Bugs of 9d21989: files.** Many senders' offers crowded out their files.

**How it showed.** At 10 Mb/s, 200 files of 64 KiB from as many hosts to one timed out, with no fault.

**Cause.** Each sender repeats its offer every 100 ms, in the priority class. One host's transfers shared a rate, but a receiver's senders did not.

**Fix.** A receiver's answers ask for the gap at which all its senders' offers take a twentieth of its link, if that is longer than the usual one. A sender obliges up to 4 s, or an eighth of its timeout.

**Test.** `test_many_senders_offers_leave_room_for_their_files`.

**Cost.** A new field in answers, which 0.2.0 ignores. Under such a load a sender hears of progress, and so of its end, up to an eighth of its timeout late. With so many senders that eight offers in a timeout fill the link, files would still fail.
