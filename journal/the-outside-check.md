# The outside check, after the first mends

> **Proof.** All 84 promises were tried on real processes: which broke, two new bugs, and where the check is weak.

`./dev promises` ran whole twice, as root, each time on a fresh seed: 65 parts on 12 cores of a machine that was busy with other tests. Every part
could run, and each of [the 84 promises](../tests/promises/list.md) was tried. At `daa34f9` the five storms had 462 faults, 126,977 calls and 1,678 files,
with no wrong byte, lost file or second delivery.

| promise | seed 912855 at `ef6f119` | seed 418845 at `daa34f9` | part, and what happened |
|---|---|---|---|
| P2, P26 | broken | **broken** | `restart_loop`: a file send never times out while its own daemon keeps restarting. Collectives now do |
| P3 | broken | held | `wrong_labels`: a link that still crawled was put back in use |
| P4 | broken | **broken** | `last_path`, `wrong_labels`: timeouts beside a clean path. `crawl_restart`. At the first commit also `crawling_last_path` |
| P13 | broken | **broken** | `missed_news`: a woken daemon sends on a failed link, at the second commit one packet |
| P24 | broken | **broken** | `crawl_restart`: a restart behind a cable at 5% times out |
| P56 | held | **broken** | `storm_shipped`: sound links are failed as too slow. See below |
| P59 | broken | held | `faint_loss`: a loss of 0.5% went unnamed |
| P68 | broken | **broken** | `first_plan`: a first cabling plan cut the controller off from every host. New, and mended by `1eb4e3c` |
| the other 75 | held | held | |

**Held means only that this run did not break it.** Several of those have [open bugs](../tests/open_bugs/issues) that need more hosts, faster links or
a greedier tenant than the check has: P3, P5, P6, P12 and P82 among them. P5, P6, P9, P11, P44, P51, P61 and P83 each had at most two checks.
[The check's page](../tests/promises/README.md#what-it-does-not-try) lists what it never tries.

**Sound links failed on what ships.** With the settings for 100 and 400 Gb/s, hosts called sound fabric links too slow, 8 times in a minute.
It came with `5106ca1`, which hands probes to the kernel one by one. Seeds 1 and 418845 both broke at `daa34f9`, and both
passed at `ef6f119`, and on later code with only that change switched off: one run each. By reading, the sender then spreads the train itself.

**Sound hosts called slow.** At `5145a94`, `first_plan` breaks P71: with no fault, `weft status` calls all four hosts slow, with that change or without.
Virtual cables cannot carry the 25 Gb/s of its settings, so the report may be true. The part has not been relaxed for that.

**Seen once.** At `4eb45db`, with three storms on two cores, `storm_restarts` on seed 65 (45 s) had a host with a lossy cable of its own call a sound fabric
link lossy (P56). Two more runs of that seed did not show it, nor two at `9d21989`. It was not traced.

**A third run,** on seed 283758 at `5d305c8`, came after all the mends. 79 promises held, P2, P26 and P68 now among them, and `storm_shipped` passed. Five broke:
P4 (`wrong_labels`, `crawl_restart`, `crawling_last_path`), P13 (`missed_news`, by one packet), P24 (`crawl_restart`), P56 (`unshaped`) and P71 (`first_plan`, as above).

**A fourth run,** on seed 60601 with 0.3.0, shared its cores with another load. 78 promises held. P4, P13, P24 and P71 broke as before. So did P5, with a step of 1.42, and P11, with a share of 41%.
Without that load those two parts gave 1.20 and 33 to 38%, so starved cores are the likely cause, but that is not proved.

**A fifth,** on seed 60602, came after nearly all the mends of 0.3.1. 82 held. P13 (`missed_news`, T13) and P71 (`first_plan`, T14) broke.

**A sixth,** on seed 70701 with 0.3.1, broke the same two. **A seventh,** on seed 70702 at `833e6ae`, came after all but one of the mends of 0.3.2. 83 held, those two among them.
P5 broke, by one step of ten that took 1.76. The machine had two other loads meanwhile, so starved cores are the likely cause. It was not run again.

**An eighth,** on seed 80801 with 0.3.2, ran under a load of 70 to 170 on 32 cores. 82 held. P6 broke, with 2.26 ms, which is [T9](bugs/t9-overload-on-processes.md).
So did P11, with a share of 42%. Under that load `herding` was over its 40% in 7 runs of 18, and with 0.3.1 in 2 of 10. The cause was not traced; [T2's entry](bugs/t2-stamps-before-the-sort.md) has a lead.

**A ninth,** on seed 80802 with the code of 0.3.3, had the machine nearly to itself. All 84 held, and the busiest spine's share was 28%. The check does not draw the cases that the README lists as open.

## Release 0.4

The whole check ran twice at `92530ad3`, eight parts at a time, under a load of about 30. Neither was repeated.

| seed | the storms' faults, calls and files | broken |
|---|---|---|
| 423031 | 934, 131,017, 5,844 | P111 in `survivors_of_deaths`: errors that lean. 117 promises held, and 11 were untried |
| 9156, `--dpdk` | 823, 138,726, 7,071 | P87, and so P119, in `storm_planes_dpdk`: errors that lean. P4 in `last_path` |

- **Errors that lean** need no fault. Both were float32 rings over six hosts, and a sound fabric gives the first one's very bits. Its mean error is 0.201 of the RMS, towards zero, where the limit is 0.2 and `auto` has 0.002.
  By reading, [the guard bits'](guard-bits.md) thresholds do not cancel over so few hosts. That was so, and is [mended](guard-bits.md#errors-that-leant).
- **`last_path`** left no record, and did not fail in nine more runs of that seed. But their captures show its first fabric, which has three lanes, stalled for up to 8.8 s of its timeout of 10.
  The one sound path was labelled failed, and data kept to one with a wrong MTU until that had its verdict. A search may take a failed path after 192 round trips, and it counted a lane's, which grow with the number of lanes: 10.4 s here.
  That wait is for probes, which have the whole link, so it now counts the link's: 4.9 s. The longest stall in twelve runs was then 5.5 s. Simulated, the worst step with 1, 3 and 8 lanes took 5.5, 10.8 and 25 s, and takes 5.5, 5.2 and 5.8. DPDK had no part in it.
  The third fabric's steps still take up to 16 s. A path that loses 99% delivers now and then, which is progress, and starts the wait again.
- **A wrong answer,** found by reading `eca3e2f2`: after an admission, old ranks made an empty step for a root that was long gone, while a newcomer refused it at once. It then stayed a step ahead, and sums of 10, 10 and 100 succeeded. Mended by `92530ad3`.
- **The check spoilt PyTorch's cache.** `python_ranks` left a backend there that needs `libweft.so.0`, so the README's example then failed from a wheel. With a fresh cache it trained. That part now has its own.
- **Packages.** From the unpacked Debian package and from the wheel, 80 checked all-reduces of 4 MiB on 8 hosts met a blackhole, with no wrong element. `./dev service` passed.
- **Upgrades.** A fresh build of `13b49423` wrote the state of `test_stored_states.py` again, and it opened whole. The kept one lists the same files, but for keys' names and one journal file.

## Checking the check

- Each new episode was run on `9d21989`. Those aimed at a bug of that commit broke a promise there, with two exceptions. `herding` saw a share of 34%, under
  its limit of 40%, and sees 34 to 36% now, so it has not been shown to notice herding. `replays` broke in only one of its three runs there, each with another load.
- `mixed_settings` shows the wrong reduce-scatter, but not the wrong two-level sum.
- `rejoin` used to prove nothing about a rank that comes back: the library refuses a rank and group id that its own process has used, and the episode took
  that for the daemon's answer. The successor now has a second copy of the library.
- `leaks` now fills the table of 65,536 ended groups first. Over the next 3,100 rounds a daemon then grew by about 0.1 MB.
- The storm on what ships did not find the deadlock of lanes at `9d21989`, in four runs, probably because its operations are over too soon at those rates. `outage_shipped`
  finds it. The audit tier runs both: they passed 12 runs of 12 before `4eb45db`, with up to four fabrics on two cores, in 37 to 45 s. A link that is held out after the last fault adds up to a minute.
- The guards in the list of promises were chosen by what the tests' names and documents say. No bug was planted to prove each.
