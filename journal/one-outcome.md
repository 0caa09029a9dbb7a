# One word decides each operation

> **Collectives and clients.** The library and a frozen daemon can both end an operation, so one compare-and-swap decides.

## The problem

A daemon was frozen for longer than the timeout. The library failed its requests and gave the buffers
back. The daemon woke, worked on for a moment before it read that its client had gone, and stored
"success" over the error. An audit saw 32 of 40 all-reduces return OK with a wrong sum, and sends
succeed whose receives had failed.

[The first design](client-memory-and-restarts.md#a-frozen-daemon-is-worse-than-a-dead-one) had thought
of a frozen daemon, but only of what it would *read*. Its test checked that, and nothing else. The soak
could not help, because it does not run the library.

## The options

They were decided by what could go wrong, and only the last was built.

| option | why not, or why |
|---|---|
| The daemon checks a flag before it reports | It may be frozen just after the check. |
| The library waits until the daemon confirms that it has let go | A frozen daemon never does, and nothing may hang. |
| The library kills its daemon | Other jobs use it, and it may belong to another user. |
| A compare-and-swap when the daemon tells its ranks | Mends the wrong sum. But the last acknowledgement has left by then, so a send still succeeds without its receive. |
| **A compare-and-swap before the last acknowledgement is written** | The transport asks through `Requesters::claim_success`. If that fails, it aborts the group instead. |

The old mark that let a rank succeed without its daemon became a state of the same word, *claimed*.
The library obeys it too: it used to overwrite it with an error if the daemon stayed down.

Each rank has its own word, since ranks share no memory with each other. So one can give up after
another's success has been claimed. The result of the one that succeeded is right all the same. In a
send between two ranks of one host the receive is claimed first, so the send never succeeds alone.

The library keeps its own error message out of the shared memory. The daemon writes its message before
it knows whether it has won, and would otherwise garble the winner's.

## The buffers

The library decides all outcomes first, and then maps the buffers privately. In the other order the
daemon could complete an operation into pages that the application had just stopped sharing.

**A wrong guess** was that a private mapping cuts both ways. It hides the application's writes from the
daemon, but a page that the application has not written still follows the file, so a woken daemon changed
outputs that had been given back. Copying every page would double the memory of a 3 GB tensor at a bad
moment. An output may hold anything after an error, so its whole pages are replaced with fresh ones, and
only the two at its ends are copied.

A woken daemon may still *send* for a moment. What it reads is the input as it was when the request
was live, so a peer that succeeds with those bytes has the right answer.

## The test

The library waits at least a second before it gives up, which allows one try a second at a race a few
instructions wide. Rather than add a setting to the product, `tests/system/test_one_outcome.py` preloads
a clock that runs a hundred times as fast into three applications. It stops them and their two daemons
6,000 times, for about as long as the library then waits. One run took 16 s and checked 34,082 successes,
4,024 requests that were taken back and 3,049 failures of their peers. On `8f8b5cc` it failed within a second.
