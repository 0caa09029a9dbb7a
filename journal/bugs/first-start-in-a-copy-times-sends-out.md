# The first start in a copy times sends out

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools. It breaks P49 and P54, and is open.

**How it showed.** One name got two checkpoints of one size, and the state directory was moved to a slow disk. While its daemon read the checkpoint, small sends to and from that host timed out, and blamed the disk. With the default timeout that takes a few GB on a plain disk.

**Cause.** `check_restored_receipts` runs inside the job that opens the disk, and reads through a second `Disk`, whose progress the host does not see.

**Mend.** None has been tried. The two disks would have to count their steps together. Until then, give the first sends after a move a longer timeout.

**Test.** `tests/open_bugs/first_start_in_a_copy_times_sends_out.py`.
