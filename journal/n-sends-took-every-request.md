# Sends took every request, and no receive could start

**How it showed.** A tester of the clients had two PyTorch ranks each `isend` 1,000 tensors with a tag for each, and then receive the other's. Nothing moved until the timeout.

**Cause.** A send keeps its request until its receive starts. Each tag and peer is a queue, and the first call of any queue could take any of a connection's 960 requests.

**Fix.** Sends, receives and collectives each have 16 requests that the others cannot take. That is not enough for a receiver that first wants the last send, which must have been started.
So a group spreads its tags over the process's eight connections, 448 routes (tags times ranks) to each in turn.

**Tests.** `more_tags_than_fit_in_flight` and `one_kind_of_call_takes_all_it_can` in `tests/python/ranks/cases.py`.

**Cost.** A group with many tags takes connections that later groups would have had to themselves. One kind of call has 928 requests in place of 960. No format changed.

**A second tester** found that taking a further connection moved the group's exit handler ahead of the script's own, whose last barrier then failed. The handler now keeps its place, and the backend's clients have none, since their groups close them (`last_work_in_an_exit_handler`).
Thousands of messages over 400 tags, posted in any order while daemons were killed and paused, all met the right receives.

## Still open

H21. If over 928 sends (or receives that the script has asked about) wait on one connection, each in its own queue, the rest start only as those end. A script that cannot go on without one of the rest times out.
That takes over 928 peers, some 7,000 routes, or a daemon that has no room for another client. A started send cannot be withdrawn to give another its turn, so a fix needs sends that are announced without a request.
Its script first had 1,000 tags, which showed the bug once and later did not, for a reason that was not traced. With 3,000 it does.
