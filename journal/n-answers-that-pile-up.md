# Answers that pile up

**How it showed.** Under ThreadSanitizer on a busy machine, `test_one_user_gets_half_of_a_receivers_places_from_however_many_hosts` failed once: a receiver of 1,200 files gave another user's send no answer for 100 s.
When it passed, that send took 70 to 80 s. The whole test had taken as long in 0.3.1.

**The cause.** The receiver's thread was at its limit, and its sockets dropped nothing. A repeated offer replaced the one that waited, but each got an answer of its own, and up to 65,536 of those could wait in one queue.

**The fix.** An answer replaces one of the same kind that still waits for the same request. In one run the send then took 25 s. The all-reduce before it took 49 s, against 26 and 38 before, so such a daemon is still very slow for everybody.

**The test** is `FileEnding.AReceiverThatIsBehindQueuesNoAnswerTwice`.

**The cost.** None was seen. [The first guess](t13-a-woken-host-missed-the-news.md) was wrong.
