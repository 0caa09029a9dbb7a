# Were the replaced fault tests as strict?

**The problem.** The new layout and the move to plain switches changed many fault tests together with the
code that they judge. Somebody who had written none of it compared each with its form at `fcc8199`.
"Tightened" means that it had become weaker without cause, and no longer is.

| test or checker | verdict |
|---|---|
| soak: completion | **Tightened.** Causes are matched more closely than before, and either end of a cut is fair, since neither can tell. But it read only `Error::culprit`: the message must again name that host. |
| soak: nothing hangs | Sound. [Files](../docs/files.md) count delivered bytes as progress, and the count is a high-water mark, so repeats earn no time. |
| soak: just blame | **Tightened.** Stricter about directions, and a link at a tenth of its rate may be blamed. But two slowdowns that never overlapped were multiplied into that excuse. |
| soak: detection | Sound. A packet no larger than `over` is not swallowed; a planted bug shows that larger ones still count. |
| soak: healing | Sound. Its one new excuse is a cable that still crawls. |
| soak: reaction | Unchanged but for names. |
| soak: partitions | Stricter. A link that is merely held to be dark no longer excuses a timeout. |
| planted bugs of failure detection | As strict. Each old one has a successor, one is new, and all seven are caught within 87 seeds. |
| `fault_test`: a dark link | **Tightened.** Detection within 100 us relied on a switch's word, and now takes 118 us. Data must leave within the 100 us, but a time of `null` would have passed. |
| `health_test` | New. It covers the old warden's cases but a link's return, which the soak's *healing* checks. |
| channel fuzzer | Stricter. It fails at once if the channel ignores its key. |
| audit: `external_faults.py` | As strict. All eleven old promises have a checker, there or in `files.py` and `groups.py`. |
| `test_audit.py` | **Tightened.** A false verdict must again be caught by the checker of blame, and not just by any. |
| `power_cut_test`, `watermark_test` | Stricter: every old assertion, and a few more. |
| `test_intruders.py`: forgeries | The old expectation was wrong, as switches hold no key. More bytes are forged, and no host may answer. |
| `test_intruders.py`: hop limit | The old expectation was wrong, as a stock switch accepts 255. The loop shows that six segments bound the journey. |
| `codec_test` | Stricter: segments can no longer change unnoticed, and every splice is tried. Damage within a bundle is left to `ports_test`. |
| codec fuzzer | **Tightened.** It no longer compared the accepted bytes, so it missed a tag that was checked only in part. |
| outsider and insider fuzzers | As strict. Stamps and trimming are gone; the traffic class, any hop limit and the time of sending are new. |
| `ports_test` | As strict. The same bounds hold at the host in place of the switch. |
| `ABlackholeDropsEveryPacket…` | The old expectation was wrong: a blackhole spares nothing. |
| `WithTheControllerDownAHostCatchesUp…` | The old expectation was wrong: a peer can be behind, and trusting it refused a true member. The paths must still be equal. |
| `AnAbsentHostIsNoMember…` | **Tightened.** Silence became one poll a second, since no switch remembers the members now. Those polls must all go to the absent host. |
| the controller tests' new-fabric store | Sound. The tests of a lost disk, and the random restarts, still use an empty store. |
| two diagnosis tests | As strict. Only the source of the evidence changed. |
| `FileTransfer`, matching by id | Stricter. Another request's success no longer passes for this one's, and any failure still shows. |
| `ADrainedSpineIsRepaired…` | Stricter: no retransmission at all. |
| `Paths.SettleOnTheShares…` | As strict: the same load and bounds. |
| scoreboard: a trimmed header | **Tightened.** Trimming is gone, but this was also the only unit test of a receipt for an earlier attempt, which has its own now. |
| `test_layers.py` | Sound. `OSSL_PARAM_*` and `CRYPTO_memcmp` touch only memory. |
| `hold_out_the_link_of` | **Tightened.** With one failure the cable was back in use after 1.1 s, before the 3 s timeout, so two tests showed nothing. It fails five times, and must still be held out at the end. |

## Changed since that review

| test or checker | change |
|---|---|
| audit: the reading of captures (`cluster.py`) | It still read the old header, and so found no data. That failed `hosts_leave_a_failed_link`, and left `resumes_from_the_acknowledged_offset` with nothing to object to. It reads the new one, and takes the spine from the address. The second checker now also fails if no acknowledgement was captured. |
| audit: `blame_is_exact` | Hosts now also call links slow, and the checker would have objected when a degraded link was rightly so called. That verdict is now explained by a `degrade` of that cable and by nothing else. A `degrade` still excuses no other verdict. |
| codec fuzzer | Stricter. It varies every field under the tag, the key number and the size, splices two genuine packets, and demands that a genuine packet is accepted and one meant for another host is not. Its one seed is the same change in the new input's layout. |
| `background` on a degraded link, or twice on a host's link | The model took its share of the nominal rate, so 0.7 on a host's cable at a tenth queued seven times what the cable carried, without bound, and cut the host off until long after the fault. The ideal, ours and the judge's, multiplies the shares, and now the model does too. Sources on a switch's link still add up. |
| the simulator's wait for a fabric to come up | It allowed 100 ms and 100 round trips whatever the `stall_allowance`, though a fabric with an absent host waits out three stalls by design (seed 12017069). The 100 ms are now three stalls if that is longer. Without a stall allowance over 33 ms nothing changes. |
| soak: `patience` and `completion` | It demanded that a host hear of progress elsewhere through a cable that three faults had left five packets in a timeout (seed 37747), while `nothing_hangs` forbids it to wait any longer. A host whose cable carries fewer than ten full packets in the whole timeout now counts as cut off: its operation may time out, and name any of its hosts. No single fault comes near that. |

`neighbour_test` went with the switches' notices. `gossip_test` has taken its place, with lost and replayed notices,
dead relays, digests, and catching up after a restart. Each of twelve rules taken out of `gossip.cc` in turn fails it.
