# A departed caller sets the pace

> **A hang.** A send that was tried again with a timeout of 60 s neither ended nor timed out, on a busy machine.

Seed 1 of the audit found it. A client sent a file with a timeout of 10 ms, and left while its daemon was paused. The send went on, as one that nobody waits for. Another call then joined it, and was still waiting 135 s later.

A send went by the shortest timeout of its callers. A hasty caller that waits soon lapses, but one that has left lasts a day. So each stream had 9 ms, which the machine was too slow for.
And a wake that is late by half that timeout passes for a pause of the daemon, so the 60 s began anew each time.

Now only those who wait set the pace, if any does. `OneThatHasLeftDoesNotSetThePaceOfOneThatWaits` hangs without that.
The audit's daemons were gone before anyone looked, so the cause rests on its history and on that test. The rule is as in 0.4.1, which was not tried.

## A second reading

It found three more cases, each of which hung a test in `file_callers_test.cc` for its 10 s.

| case | cause | mend |
|---|---|---|
| The hasty caller leaves after the patient one has joined | Offers took their timeout only when a call joined or lapsed, so the receiver's stream kept the short one | They take it at every step |
| Nobody waits | The send had a day's patience, and streams that gave up in 9 ms | Both ends of its stream get a second at least |
| A hasty caller waits | Each late wake passed for a pause, and began every caller's timeout anew | Only eight pauses are excused without progress between them |

**What failed.** At first the offers of a send that nobody waits for slowed down too. A late send then learnt too slowly that it had lost its name, which `StalledFile` caught. They keep their rate.

So a daemon that is really paused nine times, while a send gets no further, now counts the ninth against its timeout.
