# F4: side lanes forgot their successes

> **Bugs of 9d21989: the transport.** Side lanes forgot their successes in a long job.

**How it showed.** With lanes, after 65,536 pairs of a small and a large send, one lost last acknowledgement failed a send with "has restarted and its ranks' memory is lost".

**Cause.** Successes are kept as runs of sequences, at most 65,536 of them. A side lane saw only the sliced operations, so it needed a run for each,
and once it was full each new success of a lower queue was forgotten at once.

**Fix.** The first lane tells the others of all successes, 256 at a visit, so their runs join up as its own do.

**Test.** `ALongJob.SurvivesALostLastAcknowledgementOnASideLane`.

**Cost.** One more visit to each lane for every 256 operations. Speed was not measured.

**A second reader** read the change and found no fault in it.
