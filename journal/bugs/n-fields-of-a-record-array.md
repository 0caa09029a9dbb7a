# Fields of a record array

> **Bugs of 9d21989: files.** Receiving into some fields of a record array overwrote the others.

**How it showed.** A tester of the clients broadcast into `table[["weight", "bias"]]`. It succeeded, and the receiver's `table["own"]` held the sender's values.

**The cause.** A view of several fields keeps the size of the whole record, and NumPy calls it contiguous. So whole records were sent and written.

**The fix.** An array whose type has holes goes through a copy with zeros in them, and is filled field by field.

**The test** is `test_a_view_of_some_fields_leaves_the_others_alone`.

**The cost.** One more copy for such arrays, which include records with padding.

**A second tester** tried padding, titles, overlapping fields, and arrays of no dimensions or no elements, which held. Two types did not. Holes inside a sub-array of sub-arrays were still overwritten.
And fields laid over a number were taken for all of it, so that this fix itself dropped the number's other bytes. Both are mended (`test_holes_are_found_at_any_depth_and_never_in_a_number`).
