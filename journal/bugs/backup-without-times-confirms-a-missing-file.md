# After a backup that kept no times, a send was answered "saved" and its file was not there

> **Bugs of 0.4.0.**

[One rule](../one-rule-for-restored-copies.md) has since replaced these proofs, and mended what was left.

**Found by** an outside test of [restores](live-backup-confirms-a-missing-file.md). It breaks the meaning of *saved*.

**How it showed.** A running receiver's state directory was copied or restored by `cp -r`. A file had arrived between the reading of `received/` and that of `transfers/`, and sending it again exited 0.
Under three senders, two live copies by `tar` that were unpacked without times confirmed 14 and 16 files that they lacked.

**Cause.** All proofs that a missing file had been consumed lay in the times of folders, so a copy without them was not checked.

**What failed.** A first mend checked such copies with no proof, and so doubted all files that had been consumed in the last days. The audit brings old disks back in that way, and 44 and 10 of its repeated sends were refused.

**Mend.** The only thing that every tool reads before `received/` is the listing of the state directory. So the proof is a name in that listing. Before it writes a receipt, a daemon makes an empty file `as-of-TIME` there (`src/io/disk/time_marks.cc`).
A copy was begun after its latest mark. A receipt from before that needs no more proof in a copy without times. A later one stands, in any copy, only if its bytes are under its name. The two copies above then confirmed none.

- A tool reads a name some time after it has listed it, so one mark that is renamed would be missing from just those copies that need it. There are up to 64. They are then thinned to the first and the last of each age, in steps of four.
- A start makes one if there is none. So a copy without any is of an earlier release or of chosen folders, and is judged as before.
- They are hard links to each other, so that they free no inode for [`tar` to confuse](live-tar-links-a-file-to-other-bytes.md). The state directory keeps its own time, which proves a clean stop.

**Not chosen.** A mark in `received/` would be taken for a file by consumers. The contents of a file are read at no known time. A note that the daemon has seen a file go would doubt all that was consumed while it was down.

**Cost.** Up to 64 more names in the state directory, and three system calls for a delivery, with no sync. A live backup that spans some 40 deliveries may report marks that vanished, and `tar` that the directory changed, as they do of other files there.
A file that is both delivered and consumed while a backup runs is in doubt in it. If the latest marks vanished meanwhile, so are those of a few times its length before.

**Test.** `tests/system/test_long_backups.py`. Without the mend, `test_a_copy_without_times_doubts_only_what_it_missed` and the two tests after it fail.

## What is left

**A copy in pieces without times,** which reads `received/` first and lists the state directory only later. Take a receiver whose file is delivered and consumed, and which is then copied. Take another whose `received/` is copied, which then gets that file, and whose other entries are copied last.
Both copies have the same names and bytes, unless the daemon writes into `received/`, which consumers list. So one must be answered wrongly, and to doubt the first is the mend that failed.
The case `no times` of `test_no_times_of_files_make_a_restored_receiver_confirm_a_missed_file` is such a copy, and is expected to fail. `cp -r state/* new/` is not, since the shell lists first.

By reading, a clock that has been set back blinds the marks until it has caught up with the latest.
