# Busy peers pushed out the successes that a cut-off peer had yet to hear of

> **Bugs of 0.4.0.**

A reading of the code found it. Of messages with tags, a group spared only its latest 32,768 successes. A sender that had missed its last acknowledgement then failed, although its bytes had arrived.

**Mend.** Another 16,384 are shared equally among the pairs of ranks, within the same bound on runs. **Test.** `Outcomes.KeepsTheLatestMessagesOfAQuietPeerHoweverBusyOthersAre`.

**Cost.** Up to 512 KiB more for such a group. A success that is forgotten gives an error, and never a wrong answer.
