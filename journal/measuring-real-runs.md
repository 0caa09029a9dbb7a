# Measuring real runs without flattering them

> **The two drivers.** Measuring without flattering.

`weft run` has to time steps to a fraction of a percent, check every byte, and strike faults on time, with 4,193 processes on
one machine or across a hundred. These choices were made by reasoning unless a figure is given.

## Data that is random and yet cheap to check

Adding up every rank's input to check one rank costs 2,048 times the tensor, on each of 2,048 ranks. The usual escape, a constant
for each rank times a shared pattern, misses a range that lands in the wrong place or a pair of errors that cancel. Instead rank
r holds noise(r) - noise(r + 1). The sum telescopes, so checking costs two hashes for two elements whatever the number of ranks,
and every element of every input is random. The noise is below 2^24 / ranks, so every partial sum is exact in float32.

## Stopping the clock

Checking a step and making the next one's data takes far longer than a fault takes to find, so faults must not strike meanwhile.

- *The coordinator switches each fault by message.* Then the onset is late by the message and by waking up to 2,144 nodes, in a
  scenario that measures 5 ms.
- *Tell the nodes shortly ahead.* If the step ends in between, the fault strikes a fabric at rest and is found for free.
- **Tell the nodes everything, and take back what has not happened yet when the clock stops.** Onsets are exact, since each link
  knows its times in advance. The clock stops at the very end of the last step, so `start_s` is exactly the last end plus `gap`.
  If a fault falls so soon after that it might not be taken back in time, the clock stops just after the fault instead.

With several jobs the clock cannot stop while any of them is moving bytes. Making one job wait for another would change the
workload, and holding every step's data until the end would take 21 GB for run-four-faults. So a check there delays its own job's
next release, and `start_s` shows it.

## One path for one machine and for many

Each machine's agent answers once for all its ranks. A local run talks to its only agent over the same authenticated channel, so
the code for clusters is exercised by every test. The messages are typed and name no program or path: the token lets its holder
harm the fabric, and not the machines.

Ranks stamp their own times, so no message's delay is part of a step. Clocks across machines are compared before every step,
while the fabric is idle and round trips are at their quickest.

## A meter that could not fail

`resent_acked_bytes` was 0 in run-restarts from the first day, as it should be. A test then wiped the receiver's disk in the middle
of a 20 MB file, so that the bytes had to be sent again, and it was still 0, although 8,582 packets had carried 4,883 packets'
worth. The meter knew a stream by its operation, and a file that starts again from nothing does so under a new one. So the very
failure that it exists for, a journal lost in a power cut, would have read as 0, in `weft run`, `weft sim` and the soak alike.
Since `e7226c8` observers know a file by its transfer's identity, and the same case in simulated time reads 14,950,400 bytes.

The lesson was applied to the other check too: a test flips one bit of a received file, and the run must exit with 3.
