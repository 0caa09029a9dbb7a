# What a newcomer made of the layout

> **Proof.** What somebody who had seen only the listing and one page got wrong.

**The test.** After the product was separated from the lab, an engineer who had never seen the code was
given the folder listing and `docs/architecture.md` at `9364c79`, and nothing else. They were asked what
ships, where a path policy and a kind of NIC would go, and how one packet travels.

**What they got right.** All four: the shipped programs and their folders, the three files that a policy
touches, the folder and the interface for a NIC, and the packet's nine steps in order.

**What they could not tell, or guessed.**

| the gap | the mend |
|---|---|
| What a NIC must do: the page said "four methods" and named two. This was their weakest answer. | All four are described, with how a NIC is chosen and tested. |
| Who writes the SRv6 address, and who makes and routes the acknowledgement. | Both are now steps of the packet's journey. |
| Whether `deploy/`, `examples/` and `tools/` ship, and whether the build files need editing. | Said. |
| "It gives hosts their paths" seemed to contradict hosts choosing them. | It gives the paths to choose from. |
| "A host on each of its two leaves" read as if a host had two. | They are the path's leaves. |
| Rank, drain, segment, NCCL, management network and shaping were never defined. | Each is, where it first appears. |
| `control` beside `controller`, and `settings` beside `config`. | Each row says how it differs from the other. The names stay. |

They also asked what a customer's switch must support, which the page could not yet answer well.
