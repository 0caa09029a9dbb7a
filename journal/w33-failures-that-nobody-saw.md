# Failed sends that nobody saw (W33)

**The problem.** A script started sends, worked, and closed. They had failed, the errors lay in its own memory, and it exited 0 in silence. Reading for more of the kind gave six ways:

| lost by | now |
|---|---|
| flushing and disconnecting, for any send that the daemon had taken over | every failure counts until its request has returned it |
| flushing, which returned the first failure and marked all as told | a line for each |
| `WEFT_ABORTED`, though another process had cancelled or overtaken the send | left out only if this client did |
| Python's `done()`, which takes the outcome from the library | the package keeps it until `wait()` raises |
| the destructor of a C++ `Request` | `weft_discard` leaves it with the client |
| `exit()` without `weft_disconnect` | the library prints it |

**Not chosen.** Closing could wait until every file is saved, but programs rely on sends that go on without them. A script's end could change its exit status, but only by `os._exit`, which skips other exit handlers.

**The cost.** One pass over a client's requests for each send, and the text of each unseen failure until it is reported.
The tests are in `tests/system/test_api_parting.py` and `tests/python/test_closing.py`.
