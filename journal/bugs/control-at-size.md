# The control plane at 16,384 hosts

> **Bugs of 9d21989: the controller and keys.** Plans in parts, polls paced by answers, and reports in shares and samples, for 16,384 hosts.

**The problem.** With one plane the first plan took 103 s and 12.6 GB, one removed cable 87 s, and a drain could time out. `weft status` lost 2,000 live hosts, the controller had 1.9 GB,
and each config held a packet thread for up to 40 ms. With four planes and long names the plan had 1.6 MB, which was refused, and each command spent 1.4 s on reading `cabling.toml`.

**The roofline.** A datagram costs the controller about 10 us, so a round of polls takes 0.2 to 0.3 s, and each further packet for every host 0.16 s. A change must therefore fit a page or two,
a first plan about 20, and the answer for a status one packet.

## The plan

| option | |
|---|---|
| Take names out of the plan | A controller with an empty disk gets them back from hosts, and hosts need keys and addresses. They would need a second protocol |
| Byte differences from the last plan | A spine more or less renumbers every leaf's square: 160 KB. And the controller would need every plan that a host might hold |
| Hosts pass it down a tree | More ways to fail, for the same bytes |
| Compressed parts, of which a host names those that it has | Chosen. Squares follow from the cables, so a regular fabric's cables fit one page |

Names that do not compress take 850 KB whatever is done. But every host has them in its own file, so the plan that this gives counts as the one that it holds. It is used only if a config names its digest.
Old records are read as before, and keep their bytes and digests. The same cabling can now have two digests, so a rival is judged by its content.

`PathSet` had 786 KB of paths for each lane of each host. It now shares one map for each plane, and lists a leaf's paths when asked. Hosts on one thread share the parsed plan, which is for the simulator.
A new config touches only the groups and paths that it changes. Reading the plan in slices over several turns was designed and dropped: once nothing is spelt out, there is too little left to slice.

## Reports

| | before | now |
|---|---|---|
| states of links | the same 256 from every host, and the rest cut | a share, which the controller gives out among the hosts that answer |
| traffic | the busiest 3,072 of up to 65,536 links, as running totals, kept twice | differences, sent again if lost; a systematic sample if there are too many |
| settings | 20 pairs of strings | nothing if their digest agrees |
| losses | found by making a group of paths for every leaf | from the groups that exist |

A digest of the states in place of shares fails as soon as they do not fit one datagram, and a dead plane has 32,768. Shares that hosts choose by their numbers leave links unreported when hosts die.
Traffic as uplinks times destinations would be small, but would show load on a dead downlink.

## The controller

Polls were 50 us apart, which is 0.8 s a round. They now have a window. Three things were quadratic or nearly: the choice of protocol looked at every host for each answer, `std::vector<bool>` is compared bit by bit,
and addresses were compared as text. The history of loads would have grown to 940 MB.

## What failed, and what is left

Deflate alone left names that count upwards at several bytes each, and `is_in_sync` looked up a name for every host. On four busy cores the first plan took 32 s, and 6.4 with differences between names and that answer kept.
The stand-ins first sampled 65,000 links for each report and greeted each other, which starved them, so that they really were silent.

**Missed:** a drain of a spine or a plane holds a packet thread for 5 to 14 ms, against a limit of 5. A plane took 30 while its links' states were read again.
What remains, by reading, is `PathGroup::review` and `select` in each lane's group for every leaf. A group could instead take in drains at its next use, since that needs no link table.
One pass in `select` showed no gain above the noise of a crowded machine, in one run each: a spine 3.3 ms before and 4.2 after, a plane 6.2 and 5.3.
`weft init` and `cabling update` take 7 s or more at this size, much of it in `LineFinder::find`. With 64 leaves and 256 spines the timed runs were cut off at 75 s, before they printed their figures.
One whole run of that shape on four busy cores gave right answers, and missed only that limit: first plan 7.0 s, restart 3.4, drain 2.1, cable 4.1, status 1.3, 465 MB.

## The two mistakes that go unnoticed

Neither is mended. Disks of 0.1 with new secrets and no `id` are byte for byte those of a fabric of 0.1 whose secrets were replaced, which must keep its records.
After a restore of everything that knew of a later host, only that host knows of itself, and the script has it paused.
