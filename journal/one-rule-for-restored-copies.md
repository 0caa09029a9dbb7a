# One rule for a restored copy

> **Files.** In a copy, a receipt stands only if its bytes are there, or if the original has noted that its name was empty. Nothing depends on the order in which a tool reads.

**The problem.** A backup of a running receiver can hold the receipt of a delivery and miss its file. A receipt without a file is also what a consumer leaves.
0.4.1 told the two apart by [folders' times](bugs/live-backup-confirms-a-missing-file.md), by marks of a stop, by [marks of time](bugs/backup-without-times-confirms-a-missing-file.md), and by the spacing of a name's versions. Each assumed something of the tool, and each outside test found a tool that did otherwise.

**The check came first.** `tests/system/test_shuffled_backups.py` copies one entry at a time in a drawn order, with or without times, whole or in pieces, with or without `tar`'s links by inode, and over days. Meanwhile files are delivered, replaced and consumed, and the daemon is killed and stopped.
Before the change 5 of its first 12 seeds failed: three called a file saved that was lacking, and two forgot a delivery.

## The options

| rule | why, or why not |
|---|---|
| Doubt every receipt whose bytes are not there | It is right, and the least code. But moving a stopped daemon's disk would doubt every file that was ever consumed, and so would opening a copy of what an earlier release stored |
| Keep only the marks of time | They prove that the state directory was listed after a delivery, and not that `received/` was |
| Check a receipt only when somebody asks | The start would be quick. But a file that is consumed after the restore would be doubted, and the archive has no names to look under |
| **Check all at the first start, and excuse those that an inventory shows to be consumed** | Chosen |

The inventory lists the names in use, with the time of the last receipt before the listing began. "This name was empty after that delivery" is a fact about the original, so it is true whenever and however the copy was read. A copy that misses the inventory, or tears it, only doubts more.
A daemon writes one 10 s after its start, every ten minutes, and as it stops. It writes none in a copy that awaits its check.

**A wrong guess:** that the inventory could also excuse a name that holds a later file, by that file's time. A copy can hold the first of three versions, the receipt of the second, and an inventory from after the third. It would call the second saved. So only an empty name excuses.

## What else it took

- **A delivery enters the archive at once,** and not after a day. A backup that begins later then has it whatever it reads first, which ends [the second delivery after a long `rsync`](bugs/rsync-of-days-forgets-a-delivery.md). Making the buckets ahead would not have: `tar` can read a bucket days before the records.
- A doubt is one entry in the archive, which overrides the record.
- The check reports its progress to the host's disk, so [sends wait for it](bugs/first-start-in-a-copy-times-sends-out.md) and do not time out.
- [False links](bugs/live-tar-links-a-file-to-other-bytes.md) are judged by the same findings. A name that lacks its delivery is set aside if its file is provably another's, unless the inventory has seen that link. A file of the daemon's own that is linked to a received one goes too, since it would be written through.
- **Receipts' times only grow.** The first version took them from the clock. Set back between two deliveries to one name, it made the second seem replaced by the first, and a copy that had missed the second called it saved. The latest time is now kept in a file, which the inventory goes by too.
- The mark of an original must now be made before any record. Without the guesses, a mark that a full disk had left empty would make a restart look like a restore.
- For directories without an inventory, the latest mark of 0.4.1 dates the copy's own listing. Receipts of up to 0.4.0 have no time, and are still judged by their folders'.

## What it costs

| | 0.4.1 | now |
|---|---|---|
| the first start in a copy reads | files that had no other proof | every file that has a receipt, once |
| a live copy doubts files that were consumed | in the last day, if their folder had changed since | since the last inventory |
| a stopped copy doubts | a version that was rolled back | a file that is consumed after the stop, or that a consumer has written over |
| a consumer's link from one received name over another is set aside | if that name got its file during the backup | if no inventory has seen the link |
| a delivery writes | a mark, unsynced | its time, unsynced, and 64 bytes to the archive, which the next sync covers |

Timed in turn, three times each, between two hosts on one idle machine (c4a8cdb5 against f67b6749):

| | before | after |
|---|---|---|
| files of 4 KiB a second, 100 at once | 442, 335, 311 | 320, 313, 286 |
| the same, one at a time | 90, 56, 50 | 47, 49, 48 |
| from the start in a stopped copy of 3,500 such files and 1 GiB to its first delivery | 0.6, 0.7, 0.6 s | 2.2, 2.6, 2.3 s |

The disk slowed as the runs went on. By the last two pairs, small files lose about 7%, which is the bucket's sync. That sync is not needed, and leaving it out was not tried.
All of 150 seeds of the shuffled copy pass.

Each doubt is an explicit error, and shows only if somebody asks for that transfer or sends it again.

**Not tried:** moving aside every link that neither a receipt nor the inventory bears out. It would end the last false links, which take a `tar` of several paths. But after any live `cp -a` it would take away the links that consumers had made in the last ten minutes.

A power cut could [lose the latest of those times](bugs/power-cut-and-early-clock-mislead-a-copy.md), which is mended.

## Can a stopped copy excuse what was consumed after the stop?

0.4.1 did, and this rule does not. It cannot be had back safely. Take a copy with a receipt, an inventory from a clean stop that lists the name, and no file under it.
Either a consumer took the file after the stop, and it was saved. Or the copy read `received/` before the delivery and the rest after the stop, and the file is lost. The two have the same names and bytes.

| evidence | why it does not tell them apart |
|---|---|
| a mark of the stop, as in 0.4.1 | It shows that one folder was listed after the stop, and not that `received/` was |
| the time of the file's folder | `cp -r` gives every folder a later time, and so does any touch after a restore. `test_no_times_of_files_make_a_restored_receiver_confirm_a_missed_file` has both |
| a mark in every received folder while the daemon is stopped | This would be sound for tools that read a folder at once. But consumers, who run on in just this case, would take marks for deliveries, and could not remove an empty folder |
| a second name for each file, under `transfers/` | The copy could then put the file back, but would not know whether to: that may deliver it twice |

So the doubt stays. It is an explicit error, and starting and stopping the daemon once more before the copy removes it.
