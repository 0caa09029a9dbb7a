# All-reduces of disjoint blocks of a Fortran-ordered array timed out

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_blocks_of_a_fortran_array_time_out.py`). A call blocked for 8 to 16 s.

**Cause.** To see whether two calls shared a byte, the library sorted all rows of both, under the client's lock.

**Mend.** `Footprint` solves for the strides, longest first. After 100,000 tries, which views of one array do not need, it assumes an overlap. The index compares single buffers, and no longer whole lists.

**Cost.** None.

**Test.** `BlocksOfATransposedArrayAreComparedWithoutListingThem` and `SharingAgreesWithAListOfAllBytes` in `tests/unit/client/buffers_test.cc`.
