# Two options were not checked

> **Bugs of 9d21989: the controller and keys.** `--payload 4GiB` crashed `weft init`, and an empty `--id` was called cancelled.

A tester of the operator's tools noticed both.

- `weft init --payload 4GiB --unshaped` died of SIGFPE. The size was cut to 32 bits, and divided by, before the cluster file's check saw it. The option now has that check. Test: `test_a_payload_that_no_packet_can_have_is_refused`.
- `weft send --cancel --id ""`, as from a shell variable that is not set, said "cancelled", of an identity that the command had just made up. It is now refused. Test: `test_an_empty_identity_is_not_called_cancelled`.
