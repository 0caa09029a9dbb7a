# A question to a dead host made the same question to a live one fail

> **Bugs of 0.4.0.**

**Found by** an outside check of clients' records, with `question_to_a_dead_host_refuses_another.py`. It breaks P47 and P290.

**How it showed.** One identity had been saved on two hosts. While a process asked the one that was down, another that asked the live one got `WEFT_MISMATCH`. Cancellations did the same.

**Cause.** The file service kept one question for each identity, whatever its receiver.

**Mend.** It keeps one for each receiver. An answer names its host, and ends only the requests to that host. Otherwise one host's "saved" would have been given to those who asked the other.

**Cost.** None.

**Test.** `tests/system/test_one_identity_two_hosts.py`.
