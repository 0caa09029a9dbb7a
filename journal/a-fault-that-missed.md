# A test whose fault met no data

> **Proof.** A test failed one run in a hundred, because two of its faults kept data from the third.

**The problem.** `./dev test` failed once on two cores, in
`test_faults_that_spare_some_packets_hit_data_and_cost_only_time`, which then passed six times. The test
injects three faults and asks that each hit some data. One was a blackhole that ended after 50 ms.

**The first guess** was a starved machine, on which no process ran for those 50 ms. But steps were no
slower in the runs that failed, and the blackhole alone never came close to missing. Each row is the
test's scenario at `8f8b5cc`, under `taskset` with two cores:

| faults | runs | runs in which the blackhole hit no data | fewest data packets hit |
|---|---|---|---|
| all three | 300 | 3 | 0 |
| the blackhole alone | 150 | 0 | 27 |
| all three, with a blackhole that lasts | 300 | 0 | 457 |

**The cause** is the test's other two faults. They lose packets on both ways back to `leaf0`, one of them in
bursts. Captures of runs with few hits show the opens of that leaf's two hosts arriving, and no data
following. No data may leave before an open is answered, and with no round trip measured yet, the open is
repeated only after 37 ms. The two hosts start together, so one burst takes both answers. If the second try
is lost or late too, the blackhole is over before the first byte is sent.

**The mend.** Asking again after one and a half round trips is what the protocol should do, and no protocol
can promise data within 50 ms over links that lose packets at random. So the test was wrong. Its blackhole
now lasts for the whole run, with the same job and the same assertions. That is harder on the system, which
must now find the blackhole while both ways back are lossy.
