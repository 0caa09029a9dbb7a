# A strided input under its output

> **Bugs of 9d21989: files.** An error could leave such an input overwritten.

**How it showed.** A tester of the clients killed the peer of `alltoall(a.T, out=a)`, with `a` from `zeros()`. The call raised, and a quarter of `a` had changed, so a retry would have moved wrong data.

**The cause.** The package copies a strided input. The library then saw no overlap, and let the daemon write straight into the output, which was the caller's input.

**The fix.** Such an output gets a stand-in, which is copied only on success.

**The test** is `test_a_strided_input_under_its_output_outlasts_a_failure`.

**The cost.** Two more copies of the output, in that case alone.
