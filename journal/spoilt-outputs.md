# A failed call's output is spoilt until its error is given

> **Collectives and clients.** One record of failed outputs for each client, which every call and step consults. It costs a call 38 ns.

**The problem.** Calls take effect as if in their order, so one may read what an unfinished one writes. Within one membership that is safe, since calls fail together. But a step moves a group on to a successor without an error.
[The first mend](bugs/step-reads-a-failed-output.md) had a step look through its own membership's requests. Three scripts then got sums of stale bytes: by [a second step](bugs/second-step-reads-a-failed-output.md),
by a plain call after a step, and by polling another request, which set a flag that the application had been told.

**The rule.** `SpoiltOutputs` takes the output of every call that fails, and keeps it until the application has that call's error. A plain call that reads any of it is refused, and aborts its group so that its peers fail at once.
A step becomes an empty one that fails everywhere. Chains need nothing more: the refused call's error is returned there and then, and its peers' calls fail as any others do.
The step's count of writers, its search of all requests and the flag are gone. A group now shows its successor only when all its own calls have ended, so that each output is by then either written or spoilt.

## Choices

All were decided by argument, with a test for each in `test_spoilt_outputs.py` or `spoilt_outputs_test.cc`.

| question | chosen | rejected, and why |
|---|---|---|
| Does another call's error count? | Only for readers in other groups | *Always,* as before: a job that shrugs off a failed all-reduce of its metrics then steps on a stale buffer. *Never:* the usual recovery (wait in order, catch the first error, shrink, repeat all in place) would be refused for every later bucket |
| Does a refusal count? | Only once the request is released | *Always:* a loop that repeats a failed step succeeds on stale bytes in its second turn. *Never:* nobody could ask for a dropped request's error, so its buffer would be lost for good |
| `weft_discard` | It counts after any error of the group | C++ discards requests as an exception unwinds, and would then be refused once for each |
| Python's `done()` | `weft_reap_success` keeps a failed request | With `weft_reap` the library cannot tell when `wait()` raises. Telling it by address would clear a later failure on the same buffer too |
| Has the application filled it anew? | Weft does not guess | A digest cannot tell an intact input from a stale output, and would read memory after its call has ended |
| Freed memory | `weft_free` and NumPy's finalizer clear it | Keeping arrays alive would leak those of each failure. After C's `free()` one call can be refused needlessly, if the request was discarded unseen and its group lives on |
| An error that is given during a step | The step still fails | A notification could otherwise clear the record between two tries |
| A call that reads an *unfinished* call's output in another group | Still the application's race | Refusing it breaks programs that use one buffer in many groups at once, and waiting can deadlock |

**Memory.** A record goes with its request, or at the latest with its group. Beyond 4,096 without a request they are merged, with the bytes between them. If none can be allocated, the next call that reads anything fails.

**NCCL** needed no change: its requests are tested, or go with their group. We thought the same of PyTorch, and were wrong: [see below](#in-pytorch).

## Cost

| spoilt outputs elsewhere in the client | added to a call (five runs of a million, thread time) |
|---|---|
| none | 38 ns |
| 1 | 87 to 90 ns |
| 4,096 | 185 to 197 ns |

Starting an all-reduce of 8 bytes on a loaded machine took 9.4 to 13.3 us before and 7.0 to 12.5 us after (medians of five alternating runs), so the cost is lost in the noise. What Python's request adds was not measured.

## Tests

Of the 40 new cases on real processes, 27 fail on 0.4.1, two of them only for want of the new functions. The others bound the rule.

**One test was replaced.** `test_a_step_goes_on_beside_a_failed_call_that_owes_it_nothing` demanded that another call's error, or a refused start, lets a step read a failed output.
The library cannot tell that program from one that has not filled the output again, so the test demanded the bug. It now waits for the call's own error. The two old cases are demanded to fail in the same group, and to succeed in a new one.

## In PyTorch

[A check of the release](checking-release-0.5.md#a-hole-in-pytorch) summed a failed all-gather's output in another process group. It blamed the backend's threads, which take the error from the library before the script asks.
That was half of it. The first eight process groups each have a connection of their own, and the library's record is a client's. So the hole was there with no flight recorder too, and the mend that the check proposed would have left it open.

| option | verdict |
|---|---|
| a notification that counts for nothing, and failed requests kept | Not built. It reaches only groups that share a connection |
| one record for all of a process's clients | Not built. It needs the first as well, and still knows neither when a tensor is freed, nor of what the backend reads itself (a sparse tensor, a factor), nor of receives that fail in its inbox |
| a record in the backend, for the whole process | Chosen: `csrc/spoilt_outputs.cc` |

- **When has the script learnt?** PyTorch does not tell a backend that a future's error was raised. So the error carries a receipt, which is signed when it becomes a Python exception or its text is read, as autograd does for `backward()`.
- **A failure that nobody has taken yet.** A call that reads first tests one unfinished call of each other group, since a group fails as a whole. An index by address was not built: it is slow for thousands of calls on one buffer.
- **Destroying the group** counts only if the script has had some error since that group was formed. If it always counted, a script that never asked would get a stale sum. If it never did, a job that starts again after one group's error would be refused for each of the others.
- **Freed tensors** are known by weak references to their storages, so an address that is used again is not refused.

Seven of the ten tests in `test_torch_spoilt.py` fail without it. The other three bound the rule.
