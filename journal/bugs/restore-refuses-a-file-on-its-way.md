# A file on its way was refused after its receiver's state directory was copied

> **Bugs of 0.4.0.**

A reading of the code found it. Moving a state directory to another disk failed every half-sent file that was to replace an older one, with "a newer file has taken its name".

**Cause.** A send may replace only the file that its turn found, and knows it by inode, size and time. A copy has another inode.

**Mend.** The receiver's journal keeps a hash of that file's size and time. After a restart, a file that has both stands for it. The notes of the name are still heard first, so a later send's file is never replaced.
A time in whole milliseconds does not count, since many files may share it.

**Cost.** One field in the journal, which 0.4.0 ignores, and one more look at the name. If a program replaces the older file by one of the same size, gives it the same time, and the daemon then restarts, the send replaces that. It always did if the program wrote in place.

**Test.** `test_a_file_on_its_way_replaces_the_copy_of_an_older_one_and_no_other`, whose first case fails without the mend.

## What is left

The send is still refused if the backup keeps only seconds, as `tar` does by default (`tests/open_bugs/restore_fails_a_half_sent_file.py`), or is older than the send.
In the last case the receiver finds a file and a note that the turn has never seen, from another of its lives. A later send leaves just the same, if it came while this one's host was down.
Only clocks could tell the two apart, and a clock that is set wrong would then have an older checkpoint replace a newer one. `ItHoldsWhateverDiskTheReceiverComesBackWith` has that history.

An outside test of files found one more case. Of two sends to one name that are called together, the first is saved and the second half sent when the state is copied.
The second knows the first's file only by the name's note, whose fingerprint holds the old inode (`tests/open_bugs/copy_fails_the_second_of_two_sends.py`). A mend needs sizes and times in the notes, which changes their format. It has not been tried.
