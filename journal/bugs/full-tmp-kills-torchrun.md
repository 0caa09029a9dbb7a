# A full temporary folder made torchrun's agent crash at its next round

> **Bugs of 0.4.0.**

**Found by** a reading of the code. It breaks P262, even in a job that does not use Weft.

**Cause.** The agent makes two files for its workers' notes in each round.

**Mend.** It tries `/dev/shm` next. With no room there either, it goes by what it knew before.

**Cost.** None.

**Test.** `test_torchruns_agent_outlasts_a_temporary_folder_that_takes_no_file`. It fails without the mend.
