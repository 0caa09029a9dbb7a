# A receive that overtook in a large transposed matrix timed out

> **Bugs of 0.4.0.**

**Found by** an outside test of the client. Two receives went into one transposed matrix of 256 MiB, and the later one's send came first. The group failed after 11 s, and the process took 1.8 GiB more.

**Cause.** `Overtaking::prepare` listed and sorted every row, which here is every element. That counted as no progress, while the overtaken calls stood still.

**Mend.** The addresses come from the buffers' footprints, whose rows are joined. Stretches that follow each other are joined too, and the walk over rows counts as steps of the copy.

**Cost.** None. The walk still takes time for each row, and rows that are really apart still take memory, as do those of a transposed input that an earlier call has yet to read.

**Test.** `test_overtaking_in_a_transposed_matrix_takes_no_memory_for_each_element` fails without the mend, with 23 times the matrix's memory.
