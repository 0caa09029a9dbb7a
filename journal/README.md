<!-- Written by tools/make_lists.py. Edit the entries, and run that. -->

# The journal

One file for each decision that mattered: the problem and how we knew, the options with their numbers
and commits, why one won, and what we guessed wrong. If you read three, read [few-paths](few-paths.md),
[congestion-from-host-clocks](congestion-from-host-clocks.md) and [windows](windows.md). [Bugs](bugs/README.md) have a folder of their own.

To add an entry, write its title, a blank line, and then `> **Topic.** The short of it.` Then run `tools/make_lists.py`.

## Collectives and clients

- [The PyTorch backend in C++](a-backend-in-cpp.md). Replace the Python backend: when to compile, hooks, signals, and what it gained.
- [From a process group to a drop-in backend](a-drop-in-backend.md). Be a backend and not a group. Receiving from any rank, and exchanging with 16,384.
- [Agreeing on the survivors](agreeing-on-survivors.md). One decree of Paxos, with waits counted in rounds and no refusals. What a walk of all states can and cannot see, how a host runs it, and its soak.
- [Which all-reduce, and how its rounds overlap](all-reduce-algorithms.md). Which algorithm `auto` takes, and how rounds overlap.
- [A bare list of hosts, and four hosts on a bridge](bare-lists.md). With no racks, `auto` put every host in one row. It now presumes that neighbours in the list share a rack. On a bridge, short blocks wasted the kernel's messages.
- [Calls get the link in their order](calls-in-their-order.md). The first of eight buckets ends after 310 us and not 2,227. A sliced all-reduce hands no work over while it waits behind another.
- [One shared file per client, and a daemon that remembers nothing](client-memory-and-restarts.md). Progress lives with the application, and the daemon remembers nothing.
- [How a rank waits, and how its bytes are copied](client-waiting-and-copies.md). How a rank waits, and how its bytes are copied.
- [Copies and memory](copies-and-memory.md). Ordinary memory is copied slice by slice beside the transfer, and idle pages are freed.
- [CUDA tensors in the PyTorch backend](cuda-tensors.md). The library slices, the backend stages in pinned memory, and a lazy device stands in for a GPU.
- [Receives that are posted before they are needed](dormant-receives.md). A batch of 1,024 messages went from 5 times Gloo's time to 1.2 to 1.4. Ping-pong and large messages still miss 1.2.
- [What the code assumed of GPUs and adapters that it has never met](gpu-and-adapter-mismatches.md). Suspected mismatches with PyTorch, CUDA, NCCL, mlx5 and Linux: which are real, and what was done about each.
- [A float32 ring that errs no more than a tree, and products that do not overflow](guard-bits.md). A float32 ring that errs no more than a tree, and premultiplied sums that do not overflow.
- [Helpers for a host's several ranks](helpers-for-ranks.md). The daemon's helper threads sum ahead of the lanes and copy results behind them, on the ranks' cores. Eight ranks gain up to half, and still miss their limit.
- [Lost hosts in PyTorch](lost-hosts-in-pytorch.md). Shrinking, reconfiguring with no store, torchrun's rendezvous, and DDP that takes a host back.
- [Naming a late rank](naming-a-late-rank.md). Progress reports carry its number, so the error no longer depends on a race of timeouts.
- [Fitting NCCL's connections onto groups](nccl-plugin.md). Fitting PyTorch and NCCL onto the C API.
- [One copy for a large call](one-copy.md). A large input passes through a few reused frames, and only the output is held whole. New copies get huge pages at once, and several threads make them.
- [One word decides each operation](one-outcome.md). The library and a frozen daemon can both end an operation, so one compare-and-swap decides.
- [One queue for each group](one-queue-for-each-group.md). Calls wait in their client, and take effect as if in their order.
- [One table outlives the daemon](one-table-outlives-the-daemon.md). One format of checksummed rows replaces five, and what could not go with them.
- [One timeout for each queue](one-timeout-for-each-queue.md). Every query is answered, and the culprit is whoever has held the queue up for longest.
- [Accessors that are polled, and pages that are pinned](polled-accessors.md). A call waits for its device without a thread, and the library frees or moves no page that a device has been given.
- [Python through ctypes, and a torch backend with nothing compiled](python-binding.md). Fitting PyTorch and NCCL onto the C API.
- [Algorithms name extents; one class places the bytes](schedules-from-dataflow.md). Algorithms name extents; one class places the bytes so that every step can be redone.
- [Shares that fit each host's rate, and a change of plan in mid-step](shares-and-epochs.md). Shares of an all-reduce that fit each host and rack, and a change of plan that keeps finished slices.
- [Collectives and the simulator on 16,384 hosts](sixteen-thousand-hosts.md). Limits on ranks and lanes, gathers and scatters by racks, and the memory of the largest simulation.
- [An all-reduce whose owners change slice by slice](sliced-all-reduce.md). The order of summation stays fixed, and each host decides for its own blocks who sums and who spreads them. There is no leader, and no call is aborted. It is [the usual plan of `auto` on large racks](slices-beside-reliefs.md). Below, `auto` stands for the fixed plan with reliefs, and `sliced` for this one.
- [Slices beside reliefs, and not in their place](slices-beside-reliefs.md). `auto` slices its calls on large racks, and still takes a relief for a cable that is known to be slow. Slices alone lost three public scenarios, so epochs, sponsors and disputes stay.
- [Not waiting for the slowest host's cable](slow-cables.md). Sparing a host whose cable is slow: finding it, the plan, and how hosts agree on one without a vote.
- [Small calls on many hosts: exchanges, and pieces under a packet](small-calls-on-many-hosts.md). Where the cluster file says `cheap_packets`, a tiny all-reduce takes a few exchanges among up to 16 hosts, and the columns of a short one share out quarters of a packet. Hosts on sockets keep their plans.
- [A failed call's output is spoilt until its error is given](spoilt-outputs.md). One record of failed outputs for each client, which every call and step consults. It costs a call 38 ns.
- [Steps with one outcome](steps-with-one-outcome.md). The library's half of going on without a host: daemons vote for busy ranks, and newcomers carry tickets.
- [The ring of requests, and a soak of the real client](the-ring-and-the-clients-soak.md). Requests go through shared memory, the soak runs the library, and why the side files stay.
- [A timeout means that nothing advances](timeouts-and-weights.md). Idle hosts subscribe to their peers' progress, and files yield to training in both directions.
- [Going on when a host is lost: torchft](torchft.md). A host that has lost only the fabric still sends heartbeats, so it must take itself out.
- [Why training steps were slower than their calls](training-steps.md). Page faults, short runs, needless wakeups and copies, all hidden by a loop of one call.
- [Uneven calls and tags](uneven-calls-and-tags.md). The two ends of a stream compare its counts, and a tag is part of the sequence.
- [Sums and averages that are accurate on any number of hosts (W30)](w30-sums-and-averages.md). Why owners take their inputs directly, and which partial sums are wide.
- [Wake-ups, own parts and infinities](waking-and-infinities.md). Ranks and daemons look for long enough to outlast a wake-up, which halves small calls. Calls of a few MiB and DDP still miss their limits.
- [What is left to delete](what-is-left-to-delete.md). The transport and the service to clients held 175 lines of duplicates, and what the real client's soak draws.
- [An answer holds only for the ranks that took part](who-took-part.md). Ranks have incarnations, and a sender believes "completed" only of a stream that was accepted from it.

## Files

- [One rule for a restored copy](one-rule-for-restored-copies.md). In a copy, a receipt stands only if its bytes are there, or if the original has noted that its name was empty. Nothing depends on the order in which a tool reads.

## Placing packets

- [Sensing congestion with the hosts' clocks alone](congestion-from-host-clocks.md). One-way delays against references in the priority class replace the switches' stamps, and win in a rough world.
- [Findings that later designs replaced](earlier-findings.md). What plain switches cost, and the figures for drawn worlds and slow cables under earlier designs.
- [Finding failures from the hosts' evidence alone](failure-from-hosts-alone.md). The same over switches that only forward: probes of two sizes, one test, one budget, and news from host to host.
- [Balancing the fabric with only a few paths](few-paths.md). Eager swapping to better paths is a herd in slow motion. A balanced plan and fair windows did the work.
- [Fewer control packets where packets are dear](fewer-control-packets.md). Within a rack, a sender that takes turns is acknowledged when it asks or ends a block, and not after each turn. Longer turns save as many acknowledgements, but overflow the leaf.
- [Finding a silent fault, and blaming nothing else](finding-silent-faults.md). Guilt is decided on the shortest loop; long ones would condemn 63 innocent links.
- [Steering's gains, for a host with many peers](gains-by-the-lap.md). A host with 31 peers samples a path once in many round trips. Its gains now count in half a lap of the rotation, if that is longer than a round trip.
- [Paths that switches hash](hashed-paths.md). A source port is one more kind of path behind the same steering. The hard parts were the way back, delays with no priority class, and a rate that nobody knows.
- [Lateness is not loss](lateness-is-not-loss.md). Each host learns one figure, how late things are, and waits longer and searches less by it. That ends the collapse at 2,048 hosts.
- [Losses at the tail of a burst](losses-at-the-tail.md). A header behind the last packet on each path repairs it in one round trip, and not four.
- [Nine packets in a bin of eight](nine-packets-in-a-bin.md). Five causes of overload on slow links, and how a trace told them apart.
- [Noise is not evidence](noise-is-not-evidence.md). Weights added up the noise of late switches. Ignoring it took a ring of processes from 1.14 to 1.06.
- [One state for each link](one-state-for-each-link.md). Failure detection written again round one table of phases: what was deleted, why lossy links were found late, and why one size of probe lost.
- [The 2 ms promise on real processes: a pacer, and switches that wait](overload-on-real-processes.md). Holding 2 ms when a round trip takes 4.
- [Prior work: what Weft takes and what it leaves](prior-work.md). What Weft takes from MRC, Ultra Ethernet, REPS and the rest, and how well we know each.
- [Version 4 of the wire](protocol-4.md). Room for ports, runs and a million ranks, though no packet changes size; and replay windows that are never forgotten.
- [Queues that creep](queues-that-creep.md). An excess of 1% is the longest overload of all. Senders pause together, timed by the queue that they share.
- [Making the rivals as good as we could](rival-policies.md). Rotation was losing to our windows, not to our weights. Tuning it cut a claimed gain from 23% to 5%.
- [The settings that ship](settings-that-ship.md). A real network got the lab's delays, and took 100 ms over a blackhole. Now an operator sets none.
- [Shallow buffers, and a faint loss everywhere](shallow-buffers-and-faint-loss.md). Both limits are still missed. Larger windows take shallow buffers from 1.37 to 1.12, but overload links for 4 ms beside faults, so they were not kept.
- [Shallow buffers behind foreign traffic](shallow-buffers.md). A buffer shorter than a round trip cannot say how much too much is sent, and weights that leak came to rest in overload.
- [Sharing a receiver's link between jobs](sharing-between-jobs.md). Several messages to one host yield to a wide all-reduce, which then takes 1.24 of its ideal in place of 2.38. The messages pay for it.
- [Streams, tickets and gates: one mechanism for loss, restart and replay](streams-and-tickets.md). No connections and no retransmission timer. One packet is handshake, tail probe and recovery.
- [The crowd over plain switches](the-crowd-over-plain-switches.md). 2,048 processes keep their limit on a warm machine, and still miss it on a fresh one.
- [Three timeouts without cause, and two hangs that were none](timeouts-without-cause.md). Fair turns at the link can starve a group of a window; and two hangs that were the checker's.
- [Verdicts when labels, clocks and luck are against the prober](verdicts-under-adverse-timing.md). Path checks that believed lossy paths, verdicts that waited twice or for ever, probes that cost more than the loss, and seven seeds of the soak.
- [What probes cost, and letting lost data do half of their work](what-probes-cost.md). One host's probes hold up every host. Lost data now says how much a link loses, and probes only where.
- [Windows: three of them, a steep target, and no receiver credit](windows.md). One window for each hop. Receiver credit was faster, and we kept only the reason why.

## Proof

- [A test whose fault met no data](a-fault-that-missed.md). A test failed one run in a hundred, because two of its faults kept data from the third.
- [What a newcomer made of the layout](a-newcomers-reading.md). What somebody who had seen only the listing and one page got wrong.
- [A shorter manual](a-shorter-manual.md). The manual lost two fifths of its words by dropping topics, not by compressing sentences.
- [The account of a call](account-of-a-call.md). Every host meters every call, and a join of the accounts names why the last hosts were last. It names over 99% of planted causes, and costs 0.9% of a daemon's time in large calls.
- [An aimed audit of what was added after `8f8b5cc`](aimed-audit.md). Where features that were written side by side meet: four defects mended, two limits stated, and the ideas that came to nothing.
- [The black-box audit](black-box-audit.md). What real clients' records showed.
- [Checking inexact sums](checking-inexact-sums.md). Whole numbers hid W30. What a wide reference costs each check, and what it found in the mend.
- [Checking lanes, frames and slices from outside](checking-lanes-and-frames.md). In 30 storms with tensors of tens of MiB, real clients got no wrong answer and lost no input. A daemon with 16 lanes grew by more than the judge allows.
- [Checking 0.5 from outside, at peak traffic](checking-release-0.5.md). Real clients were recorded while nodes were killed, paused, starved and cut off: the C API gave no wrong answer, and PyTorch has one hole.
- [Checking slices as the default, helper threads and plain IP from outside](checking-slices-helpers-and-ip.md). In 41 storms, real clients got no wrong answer, lost no input or confirmed file, and never hung. A daemon with helper threads kept 104 more mappings, where the judge allows 100.
- [Long checks of 0.4.1](checks-of-0.4.1.md)
- [The last checks of 0.5](checks-of-0.5.md). On the final code, 274 reproducers, 16 upgrades and 30 storms showed no wrong answer, loss or hang. The library of 0.4.1 had been let in by mistake, and CI now skips six soak runs that used to pass.
- [CI from a cache](ci-from-a-cache.md). Simulated results are kept under the program that made them, and the audit starts first, on cores of its own.
- [CI's tiers side by side](ci-side-by-side.md). Tests on real processes mostly wait, so simulations now run beside them, on whatever cores are idle.
- [Collectives in detail](collectives-in-detail.md). Each collective's pattern and cost, how hosts agree on a plan for slow cables, and the vote.
- [The control plane in detail](control-in-detail.md). Catching up, merging drains and restoring backups, case by case.
- [What a byte costs with many peers](cost-with-many-peers.md). 2,048 real hosts went from 2.27 of the ideal to 1.43 and 1.54. What is left is the kernel's copies, on machines that their hypervisor starves.
- [Explaining a running job's calls](explaining-a-running-job.md). Accounts stay on the hosts until somebody asks. The late host keeps its own, because it saw the others' opens before it entered.
- [The job at full size, with the settings that ship](full-size-with-shipped-settings.md). 2,048 real hosts now finish all 23 calls, with exact blame, at a median of 2.27 times the ideal. One starved rack sets the pace of every call.
- [Fuzzing a protocol whose packets are signed](fuzzing.md). Fuzzing a protocol whose packets are signed.
- [Link health in a million seeds](health-in-a-million-seeds.md). Twenty-one seeds in which a sound link was blamed, a healed one stayed out or news came late: nine causes mended, and one left.
- [CI failed although all its tests had passed](kernel-message-fails-ci.md). A status that shares a console with the kernel is now and then cut in two.
- [The protocol in detail](protocol-in-detail.md). The transport's and the probers' exact rules, with their reasons.
- [Were the replaced fault tests as strict?](replaced-tests.md). A second reader compared each changed fault test with the old one, and tightened those that had weakened.
- [Showing the collapse under overload in simulation](simulated-overload.md). Processors that pay for every packet, and a fault that starves them, make the simulator collapse as real machines did.
- [Slices on real machines](slices-on-real-machines.md). A rack that is short of processor time loses by handing its sums to other racks, so work now stays in its rack. Slices then cost the main job no time, and gain it none.
- [Misbehaving with files in the soak](soak-of-files.md). Operators who tamper with files, and senders who share a name. One seed in 18 breaks the old code.
- [The soak on plain switches](soak-on-plain-switches.md). Why one seed in 700 failed once hosts did everything: replays taken for delay, probes that starved probes, and single lost queries.
- [The soak: what it found, and where the checkers were wrong](soak.md). What random faults in simulated time found, and what it took to make groups misbehave.
- [Survivors, checked from outside](survivors-from-outside.md). Real clients of a job that loses hosts recorded every call: no wrong answer, but votes that wait too long.
- [The last runs at full size](the-last-runs-at-full-size.md). 2,048 real hosts took a median of 1.14 in one run and 1.36 in the other. A call keeps the goal until the hypervisor withholds half of some rack's cores.
- [The manual of 0.5, and its packages](the-manual-of-0.5.md). The manual went from 41,000 words to under 30,000, which a test now holds. Following it from a fresh clone found that the bundle could not simulate.
- [The outside check, after the first mends](the-outside-check.md). All 84 promises were tried on real processes: which broke, two new bugs, and where the check is weak.
- [The second reading of what 0.5 changed in its tests](the-second-reading-of-0.5.md). Every test, limit, checker, promise and tier that was changed or removed since 0.4.1, and whether it is as strict as before.
- [Four things that the soak did not check](the-soaks-excuses.md). Three excuses were taken from the soak's checkers, and a loss of 2% is now checked.
- [Can ranks that never met give a group two successors?](votes-of-ranks-that-never-met.md). They could, in two ways that are mended. An argument and a search show that it now takes both a reused id and a host that has lost both its memory and its disk.
- [What the mends cost the main job](what-the-mends-cost.md). The main job is as fast as it was, within the spread of three runs. Hooks of PyTorch lose their overlap.
- [What the soak draws](what-the-soak-draws.md). Each family of seeds, and the exact rule of each checker.

## State and trust

- [A daemon that falls behind must be able to catch up](a-daemon-that-falls-behind.md). Holding a late packet cost more than serving it, so a slow receiver never caught up.
- [Attacks and defences](attacks-and-defences.md). Each attack that was considered, what stops it, and its test.
- [One standard tag on every packet](authentication.md). One standard tag on every packet, under a key that is new at each start, so that no nonce repeats.
- [Bounding the controller's HTTP port](bounding-http.md). A library's limits each leave something out, so we count the bytes on the wire.
- [Real cabling, and changing it under a job](cabling-versions.md). Numbers with room keep tables still while the cabling changes, and no file can undo a change.
- [Checking a network before a job depends on it](checking-a-network.md). One-way probes between daemons, and blame only where every other step is proven.
- [The fabric remembers, and the controller asks](controller-memory.md). The fabric remembers, and the controller asks.
- [Durable files: one exchange, one offset, and a power cut that really drops bytes](durable-files.md). One exchange, one offset, and a power cut that really drops bytes.
- [File transfers in detail](file-transfers-in-detail.md). The exchange, turns, what counts as progress, and the rarest cases.
- [No file call on the packet thread](files-off-the-packet-thread.md). Blocking code travels to the disk as jobs, and a slow disk holds its stream back.
- [Finding the slow link and the slow host](finding-the-slow-one.md). What `weft status` may conclude, and from what.
- [Changing the key and the release under a running job](keys-and-versions.md). Nodes follow the key file through three steps, the fabric speaks one version at a time, and a host that does not fit says so.
- [The control plane's limits, read for wrong results, losses and leaks](n-the-control-planes-limits.md). Which limits could let a wrong result, a loss or a leak pass.
- [No code for old programs](no-code-for-old-programs.md). One refusal, by the protocol's version, replaces four ways of working beside earlier releases. What they stored still opens.
- [A host's number is only an address](numbers-are-addresses.md). What must last is kept under a host's first name, since its number can change and be reused.
- [Paths are data, and switches remember nothing](paths-as-data.md). Paths are data, and switches remember nothing.
- [A receiver's places are lent, not given](places-at-a-receiver.md). A dead sender kept every place, and "busy" counted as progress.
- [Letting go of a client's memory](releasing-client-memory.md). Another thread is not enough: `munmap` holds a lock that the packet thread needs.
- [Replays](replays.md). A window over each counter, and a date in each control packet, so that strangers need no handshake unless a clock is wrong.
- ["Saved" needs proof, and a failed send must keep its place](saved-and-superseded.md). A missing file proves nothing, and a send takes its turn while its application still waits.
- [Seeing load, history and jobs](seeing-load-and-faults.md). Load without switches' counters, a cable's history, and why a job's name is not in its description.
- [Testing what remains before a path is called safe to unplug](testing-what-remains.md). Hosts loop data over each remaining cable, and an order counts only on those that pass. It replaces guessing from past losses.
- [W20: no cabling without every host](w20-no-cabling-without-every-host.md). No majority can show which cabling is the latest, so `apply` hears the whole plan first, and hosts outside it announce theirs.
- [Sends to one name took effect in any order (W31)](w31-the-order-of-sends.md). Five things reordered one client's sends to a name, so its daemon now takes their turns in order.
- [The digest is taken in the call, by a child process (W32, H51)](w32-the-digest-is-taken-in-the-call.md). No stamp shows every change, so the library reads each source; in a process, since a stuck thread keeps its own from exiting.
- [Failed sends that nobody saw (W33)](w33-failures-that-nobody-saw.md). Six ways in which a failed send went unreported.
- [A send that nobody waited for was dropped unseen (W34)](w34-sends-that-nobody-waits-for.md). They go on for a day, and a failure is kept on disk. Which other caveats on files were bugs.
- [W35: a fabric claims its disks](w35-a-fabric-claims-its-disks.md). A mark in each folder, and not an id in each record. Records that name no fabric wait for `weft adopt`.
- [W36: files as people save them](w36-files-as-people-save-them.md). What Graphviz and `getaddrinfo` misread in silence.

## The two drivers

- [A leaf that keeps up on stolen cores](a-leaf-that-keeps-up.md). A busy switch takes its ticks on several threads, late packets cross in time that their link had left idle, and links between machines send fewer datagrams. All are gains of the testbed, and none of the product.
- [A smaller simulator](a-smaller-simulator.md). Sparse tables save an eighth of a large simulation's memory. Prefetching saves no time.
- [Across machines: what limits it, and what only real ones showed](across-machines.md). The whole topology on 96 VMs: no cost grows with the fabric, and the VMs' own network gives way first.
- [TLS between the commands and the machine agents](agent-tls.md). TLS with a pre-shared key replaces a home-made authenticated channel.
- [The baseline](baseline.md). Commit `6773153`, the first that did the main job, and its figures.
- [Polling in small operations](brief-polling.md). A daemon polls just after a request, and only while that pays.
- [Bursts, batches and small operations](bursts.md). Bursts and batches as the unit of bookkeeping, and fewer messages in a small operation.
- [Fewer bytes through memory](bytes-through-memory.md). Kept hashes, operands that land past the caches, and wider sums. Lending payloads, runs and sums in frames gained nothing, since the machine's memory is the limit.
- [Cheaper packets: vector tags, and runs for one path](cheap-packets.md). Vector tags, and runs of packets for one path while the processor is the limit.
- [Checking a sum without its bytes](checking-without-payloads.md). Three billion packets, each checked.
- [Copies on AMD, and what bounds sockets](copies-on-amd.md). Pointers are checked by mapping and copies avoid 4K aliasing. What bounds two cores and run-fast.
- [Cores for lanes](cores-for-lanes.md). Why four lanes sat half idle: the scheduler stacked them on a few cores. What still limits them.
- [Where DPDK's lanes spend their time](dpdk-lanes.md). Where the time of eight lanes goes, what bounds them, and a receive queue for news.
- [A NIC that bypasses the kernel](dpdk.md). A NIC that bypasses the kernel, what stands in for its adapter, and what each change to it gained.
- [Eight fresh seeds](eight-fresh-seeds.md). What broke those seeds, five mends, and what stays open.
- [Fewer passes over the bytes](fewer-passes.md). A fair benchmark, our own GMAC loop, sums in one pass, streaming stores and jumbo packets.
- [Huge pages for tensors, and two streams for copies](huge-pages.md). Shared memory that is used again moves into huge pages, and copying in two streams gains nothing. What bounds sockets.
- [Kernel switches, and a referee that we did not write](kernel-switches.md). Namespaces that no crash can leave behind, faults that read the clock, and Debian's SRv6 as referee.
- [Lanes](lanes.md). Several whole transports in one daemon: slicing a plan, one timeout, and a lock in place of messages.
- [The last checks of 0.4](last-checks-of-0.4.md). Timings beside earlier releases, fresh seeds and worlds, and how far the scenario of 16,384 hosts got.
- [Separating the product from the lab](layout.md). What ships is in `src/`, what stands in for a datacenter is in `lab/`, and a test keeps them apart.
- [Measuring real runs without flattering them](measuring-real-runs.md). Measuring without flattering.
- [The 240 bytes for each file received](memory-for-each-file.md). A receiver grew by 240 bytes a file because its garbage collector listed whole folders.
- [How a path reaches the kernel, and the UDP checksum](native-checksum.md). The daemon sends to the segment list itself, and a filter with no table corrects the UDP checksum.
- [Keeping a link busy from a process that wakes late](native-nic.md). A short queue in the kernel keeps a real link busy, and where a daemon's time then goes.
- [News of a switch](news-of-a-switch.md). A dead spine, a dead plane and a stalled leaf, each as one event.
- [The daemon's NIC, and what stays in the lab](nic-interface.md). The daemon's NIC, and how the lab wraps the product from outside.
- [One budget for probes](one-budget.md). Probes take a sixth and are no slower. What an ablation of health showed, and why few mechanisms went.
- [One seam for ports and bursts](one-seam.md). The calls that ports and bursts share, changed first and with the same results bit for bit.
- [One watermark against late processes](one-watermark.md). One rule keeps late processes from making bursts. On slow links it costs more than it gives.
- [Overload: three causes](overload-by-fewer-rules.md). No sender can learn of a crowded link in time, so the first tell the rest. Unused windows made last hops creep.
- [Performance before 0.3](performance-before-0.3.md). The real runs of the first two releases.
- [Real hosts on an ordinary IP network](plain-ip-sockets.md). Sockets, ports and checks for a network whose switches hash, and its times beside Gloo and Open MPI.
- [Planes on real hosts, and for operators](planes-on-real-hosts.md). How a daemon finds its ports, and how plans, drains and the diagnosis treat planes.
- [Spraying over planes](planes.md). How data, control packets and verdicts choose among a host's planes.
- [The promises, as measured up to 0.3](promises-measured-up-to-0.3.md). How each promise is kept, and the runs that kept or broke it.
- [A rough world for the simulator](rough-world.md). Unequal cables, jitter, drifting clocks, background traffic, and faults that small packets hardly feel.
- [The transport's seams, and commands for lanes](seams-of-the-transport.md). One class of 85 methods became several, and the first lane posts commands to the others in place of locking them.
- [Why lanes cost the network, and windows that they share](shared-windows.md). Eight lanes took a simulated all-reduce from 1.03 of its ideal to 1.27. Divided windows were only one of four causes.
- [A simulator that can do three billion packets](simulator-speed.md). Three billion packets, each checked.
- [Receivers that are slower than their links](slow-receivers.md). Flow control for a host that is slower than its link.
- [Small tensors: a charge for packets, and a measured round trip](small-tensors.md). The cost model charges for packets, and a group's id carries a measured round trip.
- [Switches that wake less often on a busy machine](switches-follow-the-load.md). A switch sleeps longer while the hosts on its machine wait for cores, which saves a crowd much of its switches' time. It is a gain of the testbed, and none of the product.
- [Several users on one daemon](tenants.md). Users share a daemon without the key: their names are hashed apart, files go by descriptor and access list, and each may hold no more than it leaves.
- [Testing the package under systemd and Slurm](testing-the-service.md). The package runs under the real systemd and Slurm in containers made of plain namespaces.
- [The target on 16,384 hosts, to its end](the-target-to-its-end.md). Six steps of `sim-planes-full-size.toml` take 1.11 to 1.19 of the ideal, in 58 GiB and 37 minutes on 32 cores.
- [Tickets: a repeated small operation skips its handshake](tickets.md). A repeated exchange of one packet skips its handshake.
- [How often a process wakes](ticks.md). Shaping links exactly with processes that wake late, and seldom.
- [Two planes across machines](two-planes-across-machines.md). Whether a slow or dead leaf's machine still sets the pace.
- [Links in virtual time](virtual-time.md). Shaping links exactly with processes that wake late, and seldom.
- [What a wake costs](what-a-wake-costs.md). On a crowded machine a host wakes less often deep in a long call, and a first call finds its scratch ready. Prefetching gained nothing, and 256 hosts on four cores still take over three times Gloo's time.
- [What health still needs](what-health-still-needs.md). Of 34 mechanisms that were switched off, two could go. What shows the others, and what slowed `sim-crawling-links`.
- [What waiting threads gain](what-waiting-threads-gain.md). A thread that waits makes its own copies and matches its own receives: quicker rings, and the same training steps.
- [Drawn worlds with planes](worlds-with-planes.md). Why 3.4% of drawn worlds with planes missed a limit: bursts on a port, bit errors on slow ones, and equal shares for unequal hosts.
