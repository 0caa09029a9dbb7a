# Closed standard descriptors

> **Bugs of 9d21989: files.** A process whose standard output was closed printed into its buffers.

**How it showed.** A tester of the clients started a rank with `>&-`. After 1.1 MB of its log, all ranks got `WEFT_OK` and a wrong sum. `weft send 2>&-` failed without a word.

**The cause.** The client's shared memory got the lowest free descriptor, so all that the process printed went into the slots, and then into the buffers. A daemon could have logged into a file of its state in the same way.

**The fix.** The programs as they start, and the library whenever it connects, fill any gap below 3 with `/dev/null`. A first try used a descriptor that cannot be written, and `weft send` then aborted on its first line of progress.
Moving each new descriptor above 2 would have left a moment in which another thread could print into it.

**The tests** are `test_writing_to_a_closed_standard_descriptor_harms_no_sum` and `test_nothing_is_printed_into_shared_memory`.

**The cost.** An application that closes a standard descriptor, connects, and expects its next `open` to get that number must use `dup2`.

**A second tester** ran `weft send` with each of the three closed, and with all, and found no fault.
