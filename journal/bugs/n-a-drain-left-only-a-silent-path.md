# A drain left only a silent path

> **Bugs of 9d21989: the controller and keys.** `weft drain` took the last path that delivered data.

**How it showed.** One link dropped the data class only, and `weft status` named its path. `weft drain` of the other spine said "safe to work on", and all data stayed there. A tester of the operator's tools found it in 0.3.1.

**The cause.** The check for a last path counted failed and dark links, but not the silent paths that hosts report.

**The fix.** Hosts know the path and not the link, so the check is made three times: with every link of a silent path taken for failed, with only the reported paths, and with none. Each must leave a path where there was one.
The first covers leaves to which nothing has been sent yet. The other two matter when the first finds no path even before the change. `weft cabling apply` shares the check.

**Test.** `LastPathTest`.

**The cost.** A drain can be refused because of the sound half of a silent path; `--force` overrides that.

**The limit.** A host reports a silent path only while it has had data for it in the last minute. Nothing finds a stuck queue in an idle fabric.
