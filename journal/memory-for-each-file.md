# The 240 bytes for each file received

> **The two drivers.** A receiver grew by 240 bytes a file because its garbage collector listed whole folders.

**The problem.** A receiver's memory had grown by about 240 bytes for each file, at 40,000 files. Nobody knew whether it would stop.

**The wrong guess** was a table in the transport, such as that of early opens, filling slowly towards its bound. A longer run
(`bench/file_memory.py build/weft`, files of 100 bytes) showed two steps and no slope:

| files | 10,000 | 20,000 | 50,000 | 60,000 | 100,000 | 200,000 |
|---|---|---|---|---|---|---|
| receiver's private memory before, MB | 4.3 | 8.9 | 9.2 | 11.7 | 11.9 | 12.2 |
| after | 4.6 | 5.0 | 5.2 | 5.2 | 5.3 | 5.5 |

**The cause** was the garbage collector. Its first sweep, ten seconds after the start, listed every record in one vector, and later
every note of a name: three names for each file. So memory followed the number of files received in the last day, and was
taken again every hour.

**The mend** lists 1,024 names at a time through an open directory. Listing in sorted parts would have needed no open
handle, but would have read the whole folder for each part. `tests/system/test_daemon_memory.py` fails on the old code, by 8.7 MB for 60,000 records.
