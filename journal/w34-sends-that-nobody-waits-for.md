# A send that nobody waited for was dropped unseen (W34)

> **State and trust.** They go on for a day, and a failure is kept on disk. Which other caveats on files were bugs.

**How it showed.** `weft send` was stopped, as its message invites, and the receiver was away for 13 s. The file never came, and nothing said so.

**Fix.** A timeout says how long an application will wait, so a send without one goes on for a day without progress: as long as the receiver keeps its bytes.
A failure that no application has been told of is logged, and kept in `transfers/failed`. That includes one which lay in the slot of a client that went without looking.
The send's journal is removed only once that record is synced.

| question | options | choice |
|---|---|---|
| 1,024 sends to a dead host would take all places for a day | not counting them leaves their descriptors unbounded | one that has outlasted its timeout makes way for an awaited send, and is recorded |
| a send gets its first answer hours late | an ordinary turn would let it replace what the job has since saved from another host | it takes only a name that is unused, or was last taken by the sends before it |
| its daemon restarts before that answer | a turn taken then might be for a send that was reported as failed | it is journaled without a turn, and the next daemon records it as failed |
| how `--ask` tells | a fifth state would surprise programs that resend on *partial* | a second line, from the new `weft_find_file_failure` |
| `weft status` | exit status 1 would stay for a week, and the operator cannot cancel a tenant's send | a section of its own, and the same exit status |

**Cost.** Nothing for a send that succeeds, but one more journal write if its client leaves before the first answer. A send whose receiver is silent makes eight offers in each timeout, and holds no buffer.

## What a tester then found

| fault | mend | not chosen |
|---|---|---|
| A send that was left to a frozen daemon vanished if that was killed, after flushing and closing had reported nothing | the library puts it in its user's log of aborts, and the daemon erases it once it is journaled. The next daemon records those that remain | an error from the flush, which 0.3's programs do not expect; logging only for a frozen daemon, which still lost 3 of 611 flushed sends unseen in 22 faults |
| So did one whose host went down while the receiver was away | it is journaled after 0.5 s without an answer | journaling at once, which costs every send a sync |
| A send that outlasted its timeout in a frozen daemon replaced the newer file of another host | that time counts towards being late for a turn, though not towards the timeout | counting from the call for every send, which would refuse those that had only waited for a place |
| Step 1 was listed as failed for a week if its client's step 2 overtook it after the client had closed | it is not recorded, unless the sender has restarted meanwhile | |
| A join that timed out was logged as an abort, and failed the group that its retry formed | only admitted ranks log one | |

**Cost.** Flushing a send that is not yet journaled takes four system calls on a file beside the socket, so it waits if that file system hangs. If a daemon restarts in one of the first two cases and the client is still there, its log has a `send_failed` line for a send that then goes on. The record goes with the repeated order.

**Power cuts.** The log of aborts is not synced, so a flushed send could still vanish with its host's power. Flushing and closing now wait for the journal: one round trip and one sync
as a rule, and half a second if the receiver is away. Syncing the log would not do, since a service keeps it in `/run`.

**A frozen daemon** writes no journal, and a tenant has no durable place that the next one reads. So the application is told after all: the flush returns `WEFT_UNAVAILABLE`, and disconnecting prints it.
Taking the send back would be simpler to explain, but would lose a checkpoint at every freeze, and not only at a power cut.

Since then, [the call records its send](bugs/unflushed-send-vanishes-in-a-power-cut.md), and [a full list says what it has lost](bugs/full-list-of-failures-drops-in-silence.md).

## The other caveats on files

| caveat | verdict |
|---|---|
| a restart forgets unheard failures beyond about 5,000 | a lost error. The log now drops what has been heard, and doubles up to 128 MiB, which is over a million |
| the later of two overlapping sends can be refused | mended for one client. Sends from two hosts have no order to keep, and the refused one is told |
| an earlier send is refused for a later one whose rename fails | both are told, and the name keeps its file |
| a partial file that is changed just before its rename gets the name | it is reported, and only the daemon's user and root can do it, who can as well change the named file |
| a folder's sync fails | every later sync fails until a restart. After that, only a file system without a journal could pass it |
| the archive only grows | it is what "never twice" needs, at 64 bytes for each file, where the file itself takes a block |
| a receiver that loses its disk delivers again, and forgets the order | the first file went with that disk |
| a stop at the rename leaves the outcome in doubt; a failure may hide a delivery | both are explicit errors that say so |
| a restart costs a user a client or a timeout; eight tenants delay another's sends | an explicit error, or only time |

## Descriptors

With 1,100 sends waiting and a limit of 2,200 descriptors, sends failed now and then with "Too many open files". The receiver's return had 1,024 journals written at once, and each stayed open until
it was synced: the bound of 256 files only moved them into a batch that had none. Now the directory's thread waits while batches hold 256, and the syncing thread closes them itself.
