# A verdict on no path

> **Bugs of 9d21989: the controller and keys.** A link that no host probes any more was reported as failed for ever.

**How it showed.** A tester of operations failed a link, and then took its leaf's hosts, or its spine's other cables, out of the plan. After the repair `weft status` called it failed for ever.

**The cause.** Hosts probe only the uplinks of their paths, so nobody could clear the verdict.

**The fix.** `weft status` and the metrics leave out verdicts on a cable whose leaf has no host, or whose spine has no other leaf. A switch's "no light" is still reported.
Hosts and the controller keep the verdict, so it counts again if a later cabling puts the link on a path, until probes clear it.

**The tests** are `DiagnosisTest.ReportsNoVerdictOnALinkWhose*`.

**A second tester** put such a link back on a path. It was reported again if it was still broken, and cleared if not. Dead switches and a fabric of one leaf are reported as by 0.3.2.
