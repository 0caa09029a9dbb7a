# A send times out if its receive is behind an all-to-all with a large own part

> **Bugs of 0.4.0.**

**Found by** an outside test of the core, with `repro_receive_behind_an_uneven_alltoall.py`. It breaks P4 and P103.

**How it showed.** Rank 1 starts an all-to-all, and then a receive into one of its buffers. Rank 0 sends, waits, and only then calls the all-to-all. With an own part of 256 KiB the group times out. With four bytes fewer, all succeed.

**Cause.** So large an own part is cut out of both tensors, and copied straight across. Their offsets are then not the call's, so `Loan::can_divert_from` keeps a receive from [overtaking](a-send-succeeds-without-its-receive.md#behind-an-earlier-call).

**Tried.** To copy straight across only for calls that are waited for at once makes the script pass. But every other all-to-all then takes its own part through the daemon, and `test_an_all_to_all_copies_its_own_part_straight_across` fails, with 72 MiB shared where it allows 60. That was undone.

**Mend.** The tensors are no longer cut. `Buffers::leave_out` makes copies skip the own part, after which offsets are the call's again, so a diversion fits. The receive waits only until the own part is copied, which needs no other rank.
It had to be mended once large inputs [went through frames](../one-copy.md), since an all-to-all then keeps its input to the end, and not only its output.

**Test.** `test_a_receive_overtakes_an_all_to_all_with_a_large_own_part`.
