# Survivors could not go on if a host was lost before their first collective

> **Bugs of 0.4.0.**

**Found by** the authors of the vote, who listed it as a limit. It breaks P112. The reproducer was `loss_before_the_first_collective.py`, now a test.

**Cause.** A vote's messages carried the digest of the roll, which keeps out a process that has joined under an old group id. Ranks without a roll could not vote. That also excluded a sound host on which the roll call had not ended just when it had on the others.

**Mend.** A host without a roll shows the name of one of its ranks: half of the roster's hash and half of that rank's incarnation (`core/membership/credentials.h`). Hosts of both kinds vote together.
A host that knows better refuses the name. Its bearer then gets `WEFT_MISMATCH`, and its answers count as "gone". A successor inherits as much of the roll as each rank knows, and its own roll call fills the gaps.

**What cannot be had,** [since narrowed](../votes-of-ranks-that-never-met.md) to a host that has lost its records. Let ranks 0 and 1 go on without 2, before any collective. Let a new process then take rank 1 under the same id, on a daemon that has forgotten it, and reach only rank 2.
Those two see just what they would if rank 0 had been lost at the start, so they must go on too. That takes a reused id, which `weft.h` forbids. The two groups share no process, and their roll calls keep their bytes apart.

**Cost.** A first step whose peers never come now fails after two timeouts, as any other step does, and not after one. A daemon from before this mend takes a name for a stranger's, so its groups behave as before.

**Tests.** `tests/system/test_first_and_last_steps.py`, whose ten cases for losses fail without the mend, and three tests of `Votes`. A quarter of the seeds of `soak --elastic` now strike in the roll call.
`test_ranks_that_have_never_met_cannot_vote` demanded the bug. It became `test_a_minority_that_has_met_nobody_does_not_go_on`.
