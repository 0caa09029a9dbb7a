# S12, first half: a reason for an abort forged lines of `weft status`

> **Bugs of 9d21989: names, secrets and tenants.** A tenant's words become one line without control characters.

**How it showed.** A tenant's reason reached the operator's terminal with its line breaks, and with U+009B, which begins an escape sequence.

**Cause.** The daemon replaced only ASCII's control characters, and spared the line break.

**Fix.** `as_one_line` replaces them all. The daemon applies it to reasons, and `weft status` to every text that it prints, which covers names of files and older daemons.

**Test.** `test_a_reason_for_an_abort_is_one_harmless_line`, for the daemon's part.

**Cost.** Other ranks get a reason of several lines as one.

**A second reader** ran the test, and tried nothing more.
