# Sends took every request, and no receive could start

> **Bugs of 9d21989: PyTorch and Python.** Sends took all of a connection's requests on both ranks, so that no receive could start.

**How it showed.** A tester of the clients had two PyTorch ranks each `isend` 1,000 tensors with a tag for each, and then receive the other's. Nothing moved until the timeout.

**Cause.** A send keeps its request until its receive starts. Each tag and peer is a queue, and the first call of any queue could take any of a connection's 960 requests.

**Fix.** Sends, receives and collectives each have 16 requests that the others cannot take. That is not enough for a receiver that first wants the last send, which must have been started.
So a group spreads its tags over the process's eight connections, 448 routes (tags times ranks) to each in turn.

**Tests.** `more_tags_than_fit_in_flight` and `one_kind_of_call_takes_all_it_can` in `tests/python/ranks/cases.py`.

**Cost.** A group with many tags takes connections that later groups would have had to themselves. One kind of call has 928 requests in place of 960. No format changed.

**A second tester** found that taking a further connection moved the group's exit handler ahead of the script's own, whose last barrier then failed. The handler now keeps its place, and the backend's clients have none, since their groups close them (`last_work_in_an_exit_handler`).
Thousands of messages over 400 tags, posted in any order while daemons were killed and paused, all met the right receives.

## H21: a message behind all that fit

**How it showed.** If over 928 sends (or receives that the script had asked about) waited on one connection, each in its own queue, the rest started only as those ended. A script that first needed one of the rest timed out.
That takes over 928 peers, some 7,000 routes, or a daemon that has no room for another client. The same tester's case shows it once the daemon is full.

**Fix.** A started send cannot be withdrawn, so the others are announced without a request. `weft_offer_send` sends the receiver's host a progress query for the send, by which `weft_find_sender` there names the sender.
It also tells whether that host has asked after the send, which it does once the receive has started. Sends and receives that are known to be awaited each have 16 requests to themselves, and those soon end.

**Not enough:** to start a send when the script waits for it. The rank that waits is often the receiver, and a receive from any rank starts only when a send is known.

**Test.** `messages_behind_all_that_fit`, within a host and between two.

**Cost.** One kind of call has 896 requests in place of 928. While they are all taken, the daemon is asked up to 3,200 questions a second, and each send that waits costs a packet a second.
Behind 2,000 waiting queues a message starts about a second late. Sends that have started time out as before, while the connection is full, even if nobody waits for them.
The client protocol has a new question, `OfferSend`. No packet is new. Both daemons must be of 0.3.2.

**A second tester** asked why the test took 98 s on starved cores. It waits for no timer: each rank used 10 s of processor time, as in the two cases before it.
Half was the finisher's, which looked at 1,100 lines without rest and fought the script for the GIL, and the watcher asked the daemon the same question for each channel.
The finisher now rests after two idle rounds, and the watcher asks once a round. Side by side, the whole test took 30 s of processor time in place of 40.
With a thousand lines pending, an end may now be noticed up to 0.1 s later. Asking less often which messages are awaited gained nothing that could be measured.
