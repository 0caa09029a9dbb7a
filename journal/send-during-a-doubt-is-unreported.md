# A send that was lost while its host doubted its `salt` was never reported

**Found by** an outside test of the operator's tools, as a lead. It breaks P90.

**How it showed.** A host restarted with a new salt, and waited for the others. An application called a send, and the host lost power. Once all hosts had the salt, nothing told of that send.

**Cause.** The library writes its intent into the state directory, which was still the earlier fabric's. The daemon then moved `intents/` aside with that fabric's records.

**Mend.** A daemon that has had to doubt leaves `intents/` in place, and whichever fabric runs next reports them. Intents that come back from `other-fabrics/` are merged with those.

**Cost.** After a change of salt, the new fabric also reports sends that the earlier one lost as it ended.

**Reproducer and test.** `test_a_send_that_is_lost_while_its_host_doubts_its_salt_is_reported`, in `tests/system/test_wrong_files.py`. Without the mend the send is never listed.

**What is left.** Sends to a host that doubts just time out, and do not say why. Under a controller of 0.4.0, which cannot end a doubt, it lasts while `weft status` exits with 0. No mend has been tried.
