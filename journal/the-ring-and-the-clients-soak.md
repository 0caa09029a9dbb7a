# The ring of requests, and a soak of the real client

> **Collectives and clients.** Requests go through shared memory, the soak runs the library, and why the side files stay.

**The problem.** Requests went through a socket that holds a few hundred messages, so a client that left under a frozen daemon waited for 2 s and then copied its unsent aborts to a place of their own.
Each call cost three system calls. And no simulation ran `src/client/` or `src/daemon/clients/`.

## The ring

`MessageRing` holds 16 MiB, more than a client can say to a frozen daemon without asking it anything. It begins again whenever it is empty, so it mostly takes one page. The waiting and the copies have gone.
The daemon polls the rings of up to 16 of its operator's clients for as long as it does not sleep. Only then does a client wake it, by a ping. The socket still takes any message.

An all-reduce of 8 bytes between two hosts, in µs, by `bench/peers/datapath.py`. Medians of three, in turn, on a busy machine. The second build also has the transport's bursts.

| cores a host | socket | polled ring | Gloo, beside each | again, at a load of 40 on 32 cores |
|---|---|---|---|---|
| 1 | 73 | 67 | 102, 106 | 159 and 170; Gloo 123, 131 |
| 2 | 105 | 94 | 127, 137 | 181 and 106; Gloo 131, 106 |

The ring alone, with a ping for every call, gained nothing. In a profile of that build the library took 9 of a call's 112 µs on a host, and the daemon 92, more than half of it in the kernel. What is left to gain lies in fewer packets.

## The soak

`Client::make` gives a client without threads, whose clock, randomness and connections come from `Surroundings`. `weft soak --clients` takes the threads' turns in a random order, against real `Session`s on simulated hosts.
The memory and the socket pairs are real, and on one thread they are deterministic. A seed takes about 50 ms. Of 15,000 fresh seeds, with 3.5 million calls and 30,000 faults, none failed.
The planted bug, an input that may be overwritten while the daemon still reads it, is caught by the second seed. Nobody sleeps there, so lost wake-ups are left to `test_threads_that_share_a_client_miss_no_end`.

`lab/sim/applications.cc` stays. Scenarios of 2,048 hosts need storage without bytes, and the other modes hand a host false opinions of relief, other settings and files, for which a session has no way in.

## What was not done

**One table of memberships in place of the side files** was designed in three ways, and none was built.

| where the table lies | why not |
|---|---|
| in the client's memory | That has no name, so it goes with a client that ends while its daemon is down, which is the very case that `ranks`, `failures`, `aborts` and `presence` exist for. A new daemon would have to read it in steps, as it now reads the ring |
| in one file for each user, as `aborts` is | A tenant can make any access to its file slow, so the daemon could write only from another thread, and would lose records when it is killed |
| in one locked file for each client | The best: it would replace those four and the failure notes, an estimated 600 lines fewer. The packet thread may make no file, so a worker must make them ahead, and those of clients that have gone must be folded together. It would not mend H12, which is a bound on what is remembered |

**The transport's limit of 16 operations in a queue** and the daemon's budget no longer hold back a small call of the library's. They stay, since a client need not use the library, and only the daemon knows a schedule's size. So does F3.
