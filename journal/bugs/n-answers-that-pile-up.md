# Answers that pile up

> **Bugs of 9d21989: files.** A busy receiver queued an answer for every repeated offer, ahead of other users'.

**How it showed.** Under ThreadSanitizer on a busy machine, `test_one_user_gets_half_of_a_receivers_places_from_however_many_hosts` failed once: a receiver of 1,200 files gave another user's send no answer for 100 s.
When it passed, that send took 70 to 80 s. The whole test had taken as long in 0.3.1.

**The cause.** The receiver's thread was at its limit, and its sockets dropped nothing. A repeated offer replaced the one that waited, but each got an answer of its own, and up to 65,536 of those could wait in one queue.

**The fix.** An answer replaces one of the same kind that still waits for the same request. In one run the send then took 25 s. The all-reduce before it took 49 s, against 26 and 38 before, so such a daemon is still very slow for everybody.

**The test** is `FileEnding.AReceiverThatIsBehindQueuesNoAnswerTwice`.

**The cost.** None was seen. [The first guess](t13-a-woken-host-missed-the-news.md) was wrong.

## One queue for all users' answers

**How it showed.** That test still took 80 s under ThreadSanitizer, and the sanitizer tier could have failed by chance.

**The cause.** An offer left in its tenant's turns, but every answer in the operator's, since the user was read from a field that answers lack. So the answers to 1,200 files stood before other users' answers,
and a saturated thread sends only a few packets in each turn of its loop.

**The fix.** An answer leaves in the turns of the user whose offer it answers. The test then took 6 to 30 s in four runs, on a machine that was loaded threefold.

**The test** is `FileEnding.AnswersToOneTenantDoNotWaitForThoseToAnother`.

**That brought a bug,** which a second tester found before the release. A tenant's answers now waited behind its other control packets, for the little of the link that heavy groups leave it.
On a link of 20 Mb/s, beside eight groups of the greatest weight, all of 300 small files timed out after 5 s, and all of 5 if 500 of the tenant's barriers waited there. 0.3.2 saved them in under 2 s.

**The second fix.** Each tenant has a queue for its answers alone. Those take turns in the common outbox, where together they get every other turn at least. So answers go before data again, as in 0.3.2.
The files now take under a second, and the test under ThreadSanitizer took 9 and 13 s. The new test is `FileEnding.AnAnswerDoesNotWaitForItsTenantsTurns`. No cost was seen.
