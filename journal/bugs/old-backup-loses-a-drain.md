# A confirmed drain was lost after a restore from before 0.3.2, or from over 16 terms ago

> **Bugs of 0.4.0.**

A reading of the code found it. `NoDrainIsLostHoweverLongOrOldTheHistoriesAre` draws the kind, and lost a drain in 110 of its 200 seeds.

**The cause.** A config took every order below its floor as seen, and a restored controller uses those versions again. The one safeguard looked only at the late copy's drains, and not across a change of cabling.

**The mend.** A config lists 1,024 terms. Where versions alone would lift a drain, of either copy, it stays if the copies' members show that their histories have parted. A term says whether its release keeps terms listed, so a plain old backup brings back no drain.
A longer list alone would only have moved the limit.

**The cost.** 12 bytes in the config for each term that has given an order, where 16 terms were the most. One new field, which 0.4.0 drops. Where histories have parted and an undrain has no stamp, its drain can return.
