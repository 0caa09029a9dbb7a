# A tenant's thousands of groups made a host forget how another's operation had ended

> **Bugs of 0.4.0.** A tenant's groups push out another's outcome.

**Found** by a reading of the code. A peer that had missed the last acknowledgement would then time out.

**Cause.** `Outcomes` remembered the 8,192 latest groups that had no rank on the host any more, of all users together.

**Mend.** Each user has that many with successes, and as many without. Beyond 32,768 in all, whoever has most forgets its oldest.
The two kinds are apart because a peer's news of a failure names no user, and so counts as the operator's.

**Cost.** Up to four times as many such records.

**Test.** `Outcomes.NoNumberOfTenantsGroupsPushesOutAnothers`, which fails without the mend.

**What did not reproduce.** The same reading said that a prompt error could become a timeout. On real daemons a rank aborted and left, and a tenant then aborted 10,000 groups on each of the two hosts.
The late rank of the operator, or of another tenant, still got the abort and its reason at once, with and without this mend.

## Users who had long gone

**How it showed.** In an outside test of tenants, 110 users had each run 480 groups and gone. A newcomer's success was forgotten after 600 more groups, and a delivered send was told that its receiver had left without starting it.

**Cause.** Beyond the total, the longest list forgot whatever its age, so each user kept an equal part.

**Mend.** The 8,192 latest groups of all users are exempt, as they were before. **Cost.** One more list of that length.

**Test.** `Outcomes.UsersThatHaveLongGoneLeaveANewcomerItsThousandsOfGroups`, which fails without the mend.
