# A send that was lost while its host doubted its `salt` was never reported

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools, as a lead. It breaks P90.

**How it showed.** A host restarted with a new salt, and waited for the others. An application called a send, and the host lost power. Once all hosts had the salt, nothing told of that send.

**Cause.** The library writes its intent into the state directory, which was still the earlier fabric's. The daemon then moved `intents/` aside with that fabric's records.

**Mend.** A daemon that has had to doubt leaves `intents/` in place, and whichever fabric runs next reports them. Intents that come back from `other-fabrics/` are merged with those.

**Cost.** After a change of salt, the new fabric also reports sends that the earlier one lost as it ended.

**Reproducer and test.** `test_a_send_that_is_lost_while_its_host_doubts_its_salt_is_reported`, in `tests/system/test_wrong_files.py`. Without the mend the send is never listed.

**Sends to such a host** timed out and blamed its disk. Its answers now carry the reason, in one optional field, and a send, a question or a cancellation gives it. They still wait out their timeout, since the doubt may end.
`test_a_send_to_a_host_that_doubts_its_salt_says_so` fails without that.

**What is left.** A controller of 0.4.0 can neither end a doubt nor read of one, so `weft status` exits with 0 under it. Upgrade the controller before you change the salt. A script would need that release's programs.

**Closed** in 0.5, which [runs beside no earlier release](../no-code-for-old-programs.md).
