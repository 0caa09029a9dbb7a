# The account of a call

> **Proof.** Every host meters every call, and a join of the accounts names why the last hosts were last. It names over 99% of planted causes, and costs 0.9% of a daemon's time in large calls.

The first table of where the time went at 2,048 real hosts needed a patched daemon, a sampler on every machine and a script. Users had none of these, and every later measurement needed them again.

## What a host measures

- **No timers.** A meter that woke its host would change simulated results. So an interval is closed by the first event after its end, and a lane's running totals are shared out evenly over the time since the last reading.
  With the two new keys removed, 226 of 227 runs of `tools/same_results.py` were identical to 0.4.1's. The other varies with the binary, and matched a build without accounts.
- **Sixteen intervals, which double.** A host cannot know when 90% of the others will have finished, so its totals alone could not give the shares up to then. The intervals also draw the timeline.
- **Sending is counted in bytes, and not in time.** The throwaway tracing counted the time after a burst as "sending, or waiting for a core". Bytes at the link's rate tell the two apart, and the rest of that time goes to other calls, other jobs, control packets and the host, in that order.
- **The first sender in line gives the reason for a wait.** The tracing scanned all 94 at each refusal.
- **A call's packets are the difference of two readings** of its lane, so overlapping calls cost nothing more for each packet.

## Clocks

Trusting wall clocks makes a host whose clock is ahead look late. Aligning by the calls' ends hides the tail, which is what is sought. Averaging both directions, as NTP does, takes a starved receiver's delay for an offset.
So a clock is moved only on proof: an open that arrived before its date. Those bounds are difference constraints, and shortest paths solve them. Each step of a chain leaves one trip's error: 7 us in two levels at 64 hosts, and 22 us in a ring of 12, from clocks that were up to 250 us wrong.
A late rank is named only if some host's own clock also shows the wait.

## The check, and what it found

`tools/planted_causes.py` draws 6 to 24 hosts, one or two planes, one to three lanes and four kinds of call. The thresholds were set before its first run, which named 130 of 140.

| miss | mend | named after it |
|---|---|---|
| 9: calls under 500 us did not look at links, to save time | a host caches which judged links are its own, and always looks | |
| 1: a cable to a host ran at 8%, and probes had not marked it in 6 ms | name the peer for which several senders' windows were full | 418 of 420, with both |

Healthy incasts were not among the first draws, and 17 of 60 healthy runs got a cause once they were: senders wait for a receiver whose link is simply full, and since they hear no dated packet from it, few clocks are compared.
So slowness is judged by the longest time that any host's own clock measured, a receiver near its limit is not blamed, and a late rank must have cost the call time. Then none of 250 did.
On 800 fresh seeds the final rules named 697 of 700 causes, and gave none to a healthy step. The three misses named nothing, in steps 1.2 to 1.3 times as long as the first.

**Real processes showed what the simulator could not.** With 128 hosts on four cores and one rack stopped for 70% of the time, the verdict was "overload: the median host lacked a core for 75%". The first guess was that real queues for cores masked the rack, and a weaker margin for the rack that lagged did not help.
Counting the run queue apart from late timers then showed 3% and 67%. The lateness was the testbed's own: its hosts sleep for a tick before each wait, and at 10 Mb/s that is over the 4 ms that counted as late. With that slack allowed for, the rack reads 67% and the median host 4%.
So `paused` stays a share of its own. The weaker margin stays too, for machines on which all hosts do queue; only a unit test covers it.

## Cost

| | before | with accounts |
|---|---|---|
| instructions for a packet, in bursts of 60 (`node_bench` under callgrind) | 1,009 | 1,029 |
| the same, one packet at a time | 4,618 | 4,798 |
| for one host's part in a sum of 8 bytes, before the two changes below | 38,700 | 45,100 |

In real daemons, by `perf`'s samples and the inlined source of each, on a machine with a load of 100 to 200:

| | share of the daemons' processor time |
|---|---|
| 32 MiB over switch processes at 2 Gb/s | 0.58% |
| 64 MiB unshaped, over switch processes and over kernel switches | 0.44% and 0.20% |
| 8 bytes, back to back over switch processes, with intervals of 100 us | 3.3% |
| over kernel switches, with one interval for a small call | 2.2% |
| and with the ring of accounts swapped by pointer and fetched ahead | 1.9%, which is 0.7% of the calls' time |

Those rows are from when the packet thread read `/proc` itself, which it may not: `test_the_packet_thread_makes_no_file_call_at_all` caught that. A worker now does, and each wake costs some 30 us.
Woken every 20 ms it raised the first row to 1.3%. With a period that grows to 200 ms during a call, that row is 0.9%, of which 0.4 is the worker's. The other rows were not measured again.

What is left in small calls is spread over a dozen functions that run once for each call, with cold caches. Dropping packets by kind for such calls would be the next step.
