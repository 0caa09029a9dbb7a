# Failed sends that nobody saw (W33)

> **State and trust.** Six ways in which a failed send went unreported.

**The problem.** A script started sends, worked, and closed. They had failed, the errors lay in its own memory, and it exited 0 in silence. Reading for more of the kind gave six ways:

| lost by | now |
|---|---|
| flushing and disconnecting, for any send that the daemon had taken over | every failure counts until its request has returned it |
| flushing, which returned the first failure and marked all as told | a line for each |
| `WEFT_ABORTED`, though another process had cancelled or overtaken the send | left out only if this client did |
| Python's `done()`, which takes the outcome from the library | the package keeps it until `wait()` raises |
| the destructor of a C++ `Request` | `weft_discard` leaves it with the client |
| `exit()` without `weft_disconnect` | the library prints it |

**Not chosen.** Closing could wait until every file is saved, but programs rely on sends that go on without them. The exit status was left alone [at first](bugs/failed-send-leaves-exit-statuses.md).

**The cost.** One pass over a client's requests for each send, and the text of each unseen failure until it is reported.
The tests are in `tests/system/test_api_parting.py` and `tests/python/test_closing.py`.

**A second reader** found failures that a killed process took with it. The daemon recorded one only when its client went, so a restart before that forgot it.
And a failure counted as seen once Python's next `send_file`, or a C++ destructor, had freed its request. Now the daemon records any that is unseen after half a second, and removes the record if the application looks later.
`weft_reap` frees a request without counting as a look. So what is only printed at the end of a script is in `weft status` too. The exit status could not vouch for sends anyway, since they may fail after the exit.
The cost: a failure that Python had freed stays listed though the script then waits for it.
