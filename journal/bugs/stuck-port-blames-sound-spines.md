# One stuck host port got sound spine paths named

> **Bugs of 0.4.0.**

**Found by** an outside test of [the checks of silent paths](long-queue-is-named-as-stuck.md). It breaks P303.

**How it showed.** On two planes only `leaf1>host2` dropped the data class. In 4 of 5 fabrics `weft status` also named both paths from leaf0 to leaf1, whose links were sound.

**Cause.** A path was checked against the peer whose scout had gone missing, although no path of that plane reached that peer.

**Mend.** While a plane's whole way to a peer is silent, neither streams nor checks count that peer's missing scouts against a path. Once that silence is proved, a check to that peer ends the path's. Only to stop counting was tried first, and still named a sound path in one of three episodes, since the path's silence can be proved before the plane's begins. With both, none of twelve episodes on real processes did.

**Cost.** A sound path can be named until the plane's silence is proved. A path that is stuck too is named only once data to another host of that leaf meets it.

**Test.** `MissingScout.IsNotHeldAgainstItsPathIfTheWholePlaneToThatPeerIsSilent`, which fails without the mend.
