# Misbehaving with files in the soak

> **Proof.** Operators who tamper with files, and senders who share a name. One seed in 18 breaks the old code.

## The problem

An audit made a receiver say "saved" of a file that was absent or corrupt, and made a send that had
been reported as failed replace a newer file. 200,000 soak seeds had shown neither, and could not
have: every file had a name of its own, no rename could fail, and nobody touched a disk while its
daemon ran.

## The options

| option | for | against |
|---|---|---|
| Tamper with the storm's ordinary files | Little new code | *Completion*, *resumption* and *durable files* would each need an excuse for it, and would say less about every file |
| Separate transfers, with scripts and a checker of their own | The old checkers stay strict, and 65% of the seeds keep their plan exactly | A second way of starting work |

We took the second. Operators spare the ordinary files, even when they empty a folder.

The old checker looks at the disk twice in a round trip. That misses a file that is delivered and
taken away between two looks, so the simulated disk now reports each rename: once when readers see
it, and once when it becomes durable. Counting only the durable ones tells a second delivery from a
rename that is repeated after a power cut.

No seed lasts a day. Shortening the time for which records are kept would have collected ordinary
files too, so an operator makes the scripts' files look old instead, and only the period of the
sweeps is shortened.

## On the old code

The scripts and the checker were put onto fcc8199, leaving out the steps that cancel and that age
files, which it does not have. Of seeds 1 to 10,000, about 3,500 have a shared name and 543 fail. A
seed stops at its first broken promise.

| what broke | seeds | the first ones |
|---|---|---|
| "saved" was said of a file that never had its name | 212 (1 in 47) | 27, 29, 43, 98 |
| the wrong bytes got the name | 165 (1 in 61) | 26, 38, 161, 226 |
| a failed send replaced a newer file | 166 (1 in 60) | 17, 42, 52, 247 |

Nothing else broke there.

## On the mended code

- A saved file's record was removed, and a replayed offer then made the receiver answer that a newer
  file had its name, although the file there was that very one (1 of 64,000 seeds at 39a348f). The
  receiver now hashes the file under the name before it says so.
- A replayed answer brought a sender its turn long after the receiver had died. That restarted the
  timeout without any progress to show for it (1 of 20,000). It no longer does (541dbd1).

One failure (seed 5000896) was the soak's own. Aging changed a file's time but not its version, which
no real disk allows, and so made a sound rename look disturbed.

Twelve bugs are planted for this checker. One was at first not caught in 10,000 seeds: taking any
file of the right size under the name for the one that was sent. It needs the receiver to die in the
one sync before the rename, the partial file to go while it is dead, and an earlier file of the same
size. We had guessed that random steps would get there. With a script for that story it is caught
within 40 seeds.

## A planted bug that went uncaught

`a-turn-for-a-send-that-has-failed` removed the rule that a send gets no turn once its application has given up. In the soak an application gives up at its timeout, so such a send is late too, and the stricter rule for late sends kept it out as well. The planted bug now removes both, and seed 539 catches it as before. `file_ending_test.cc` tests the first rule alone.
