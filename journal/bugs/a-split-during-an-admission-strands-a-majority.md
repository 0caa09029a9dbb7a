# A split just as an admission was decided left a majority timing out

> **Bugs of 0.4.0.**

Seed 7100139 of `soak --elastic` found it. Two hosts of four decided, invited a fifth, and were cut off. The other two and the newcomer were a majority of the new group, but those two still asked the old one.

**Mend.** An invitation carries the vote that admitted its holder. A host that is asked about a successor of which it knows nothing asks back, and takes the decision from a newcomer that it names.

**Test.** `Votes.HostsThatMissedAnAdmissionLearnItFromTheNewcomerAndAreAMajorityWithIt`.

**Cost.** Invitations are longer, and have a new format. One of another release is refused, with an error that says so.

The soak now also makes plain calls between steps and after errors, and kills newcomers on their way in. *A death costs no timeout* excuses only the time in a group that holds a newcomer who never comes.
