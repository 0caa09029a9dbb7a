# After a restore, a send was answered "saved" and its file was not there

> **Bugs of 0.4.0.**

[One rule](../one-rule-for-restored-copies.md) has since replaced these proofs.

**Found by** an outside test of the operator's tools, as a lead. It breaks P330, and the meaning of *saved*.

**How it showed.** A running receiver's state directory was copied by `cp -a` or `tar`. A file arrived after `received/` had been read and before `transfers/`.
After the restore, sending it again exited 0, with no file under the name, or an older one.

**Cause.** A record of a delivery is believed without its file, since an application may have consumed that. Only the daemon's order of writes makes that true, and a copy does not keep it.

**Mend.** `src/daemon/restored_receipts.cc`. A daemon tells that it starts in a copy by a mark that holds its own inode and time of birth. There a receipt stands only on one of three proofs:

- Its very bytes are under the name.
- The copy was begun after a clean stop that followed the receipt. A daemon that stops makes `stopped-TIME` in the state directory, which tools list before they read anything in it. It gives that directory and `received/` times that follow from that one, which rules out a copy in pieces with the stop in between. `weft down` kills its daemons, and does this for them.
- A folder above its file was modified in a later second than the receipt, and no later than the original is known to have run. Copies read a folder's time before its contents. The receipt's time, and so that bound, are inside the records.

Any other becomes *in doubt*, which is an error that asks for a new identity.

**What failed.** A first mend took all times from the files. An outside test of restores broke it three ways. `rsync` takes a record's time as it lists, and its bytes later. A change in a restored `received/` passed for a copied time after `chown -R` or a second copy.
And without that second step, such a change put all consumed files in doubt, even after a clean stop. Records of 0.4.0 hold no time, and are still judged that way for their last day.

**Not chosen.** Forgetting such a record would deliver twice a file that was consumed at once. Doubting every record without a file would fail retries after any move of a disk.

**Cost.** One optional field in a receipt, which earlier releases pass over. The first start in a copy reads the last day's records, and hashes the files that have no other proof, before it handles any file. And the needless doubts below.

**Reproducer and test.** `tests/system/test_live_backups.py`. Without a mend each case of its first test gets "saved". With the first mend, cases of `test_no_times_of_files_make_a_restored_receiver_confirm_a_missed_file` do, and the touched cases of `test_a_stopped_receiver_is_moved_without_a_doubt` fail.

## rsync compares whole seconds

A second outside test of restores found that `rsync` does not restore a folder's time if its own last write there fell in the same second. That time passed for the original's, and one plain live `rsync -aAH` again gave "saved" for a missing file.
And a copy in the second of a clean stop lost the stop's times, so all consumed files were in doubt.

A folder's time now proves only whole seconds, as it always has after `tar`. A stop dates the state directory 2 s back, so that `rsync` restores its time.
The cost: a live copy also doubts consumed files that were saved in the second of their folder's last change.
`test_the_time_that_rsync_leaves_on_a_folder_confirms_no_missed_file` and `test_rsync_in_the_second_of_a_stop_leaves_no_doubt` fail without the mend.

The same test ran `rsync` twice, before and after a stop. The second pass skipped a file that had been replaced by one of its size within a second, and the stop vouched for the later receipt.
Now a name whose last two deliveries of one size were within ten minutes is hashed at the first start in a copy. If it holds an earlier one's bytes, the later ones are in doubt.
`test_a_second_pass_that_skips_a_replaced_file_does_not_confirm_it` fails without that. Such a copy still lacks the file, so the documents name `--modify-window=-1`.

## What is left

- **Needless doubts after a clean stop** (`copy_by_entries_doubts_consumed_files.py`), if `received/` changes after the stop and the copy loses the state directory's own time, as with `cp -a state/* new/`.
  A copy in pieces with the stop in between, which is then consumed from and copied on, has the same bytes and times, and lacks a file. So the doubt stays.
- **Needless doubts** (`tests/open_bugs/live_copy_doubts_consumed_files.py`). Take a daemon that saves a file and is killed, a consumer that takes it, and a copy. Then a backup that misses the file, is restored, loses another to a consumer, and is copied on. Both leave the same bytes and times, so one must be answered wrongly, and the doubt is the safe answer.
  It covers all the day's consumed files of that folder, since a folder has only one time.
- **A copy in pieces that keeps no times** [cannot be checked](backup-without-times-confirms-a-missing-file.md#what-is-left). Copy the directory whole.

Whole copies [that keep no times](backup-without-times-confirms-a-missing-file.md), and backups [that take days](backup-of-days-confirms-a-missing-file.md), have proofs of their own.
