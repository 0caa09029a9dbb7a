# A host's number is only an address

> **State and trust.** What must last is kept under a host's first name, since its number can change and be reused.

## The problem

Once [the cabling could change](cabling-versions.md), a host that moved got a new number, and its old one could go to another host. An audit found that a
receiver kept its records of files under the sender's number. A search for all that outlives a change of cabling found more of the kind.

| kept under a number | what went wrong | now |
|---|---|---|
| A receiver's journals and archive | A host that had moved delivered its retry twice. A new host was told "saved" for a file that it had never sent | Kept under the sender's key |
| A sender's journal, and a transfer under way | The file went to whichever host had the receiver's number by then, and was called saved | Bound to the receiver's key |
| A call that waited in the library for a daemon | The next daemon sent the file to the number's new owner | A lookup gives the library the host's key, which goes with later calls to that number |
| `cabling.toml`, which need not be copied to running hosts | `weft send --to store` saved the file on another host, and said "saved on store" | The daemon looks the name up in the plan in force |
| The log of operations that succeeded | A host that had moved could vouch for its new number's last owner. Found by reading | Entries hold only for the number that wrote them |
| The controller's members, and who has answered | A new host counted as joined before it had started, so `weft cabling apply` waited for it and failed | Forgotten when the number's key changes |
| A host's route and addresses | After a move, `weft setup` left the old route in place, and the kernel preferred it | Removed by `weft setup` |
| Drains | A new spine was drained from the start | They go with their spine or cable |

Groups need nothing: the library gives up on a daemon that returns with another number, and a newcomer lacks a group's secret. Nor do the dates that keep out replays, since a peer
whose clock disagrees is challenged, or the states of links, which probes correct.

## What stands for a host

| option | |
|---|---|
| Never reuse a number | The room is fixed, so it would run out. A host that moves still delivers twice. |
| A random value on the host's disk | A host that loses its disk, or gets an old one, becomes another, and its retry is delivered twice. Numbers got that case right. |
| A random value in the plan | It is lost when a host leaves the plan and returns, and two operators who `update` from the same file get different ones. |
| The host's first name | Chosen. It needs no state but the plan, and a host's state directory already goes by its name. |

The **key** is a hash of that name. `formerly` carries it through a renaming, which Weft cannot tell from a replacement by itself. For the same reason a new machine under an old name is the old host
with an empty disk. The name `hostN` has the key N, so a fabric without a plan keeps its records and sends the same bytes as before, and may be given a plan later.

At first the plan forgot a first name when its host left, so a renamed host that returned without `formerly` was new, and its retry was delivered again. Keeping the key on the host's disk would have mended that only
while the disk lasted, and other hosts would still have worked out another key from the plan. So `cabling.toml` keeps `past_names`, which only `weft cabling update` reads. Nothing new goes over the wire.

A host takes its own key from its own copy of the plan, and other hosts' from the plan in force. If it took its own from there too, a daemon that was started with an old copy would pass for whichever host has that number now.

The offer does not name its receiver. The answer that brings the cookie does, and a receiver acts on no offer without its cookie, so the sender's check is enough.

The archive's entries have 16 bits for a sender. A key is folded into those and the identity's 64, so that entries stay at 32 bytes and old ones stay readable.

## What was left

A transfer does not follow its receiver to a new number: it fails, and the next call resumes it. `tests/system/test_renumbering.py` has a case for each of the first four rows, which failed before this change.
