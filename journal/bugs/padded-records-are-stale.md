# NumPy records with padding were stale after a later collective had ended

> **Bugs of 0.4.0.**

An outside test of the client found it (`repro_padded_records_are_stale.py`). They were then overwritten by `close()`.

**Cause.** The library was given a stand-in, which was copied back only when its own request was asked.

**Mend.** Stand-ins are gone. The library gets the fields as a list of strided buffers, field by field within each part, and orders and delivers them as it does any others.

**Cost.** Padding is no longer sent, so such arrays meet those of 0.4.0 with a `MismatchError`.

**Test.** `test_padded_records_are_in_place_once_a_later_collective_has_ended` in `tests/python/test_numpy.py`.
