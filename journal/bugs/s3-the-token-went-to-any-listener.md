# The token went to whoever listened

> **Bugs of 9d21989: the controller and keys.** The commands handed the operator's token to whoever listened on the controller's port.

**How it showed.** A tenant listened on the controller's port during a restart, was sent the token by `weft drain`, and later drained a spine with it.

**The fix.** The commands sign requests with the token and check signed replies (`controller/signatures.h`). An order is sent only to a listener that has proved itself,
and is good once, for 30 s, in one run of one controller. An impostor gets one signed request for the public summary, and cannot fake a confirmation.
`weft key` asks the hosts directly unless the leader has proved itself. `Authorization: Bearer` still works, for curl.

**Tests.** `test_token.py`.

**What it cost.** This release's `weft` cannot give orders to a controller of 0.2.0, since falling back to the token would be the hole again. The old command works with both.

**Since 0.3.1** a shared fabric refuses `Bearer`, so no script that works there sends the token (`test_a_shared_fabric_takes_no_order_that_bears_the_token`). Such scripts must call `weft drain --json`.

**What is left.** A user who can read neither the token nor the key can check no answer.

**A second reader** tried the old command against both releases' controllers and the new one against the new, which held. A listener without the token hid a dead host from `weft status`.
Now `weft status`, `weft trace` and `weft key` ask the nodes unless the leader has proved itself, `weft status` names the listener, and its keys count as unknown (`test_an_impostor_is_named_and_not_believed`).
A controller of 0.2.0 cannot be told from an impostor, so this release's `weft status` exits with 1 while one leads, and a standby of 0.2.0 holds up a rotation.

## `Bearer` on a fabric that is not shared

A script sends the header before it has heard anything, and no controller runs at that moment. To refuse the header would break scripts that follow 0.4's documents, and a monitor would go on sending it all the same.

**Mend.** The documents and the controller's refusal no longer offer the header. For the scripts that have it, [the holder of ports](tenant-takes-a-port.md) now holds the controller's HTTP port on every fabric, so no other user can listen there.

**Test.** `test_no_other_user_can_listen_for_the_token_of_a_fabric_that_is_not_shared`. It replaces the script of the open bug, whose listener was the fabric's own user, who can read the token anyway.

**Cost.** An idle process on the controller's machine. The impostors in `test_token.py` and in the audit now bind beside the holder.

**Left.** Whoever can read the network sees such a script's header, as it sees payloads and the traffic to etcd, which holds neither key nor token. That needs encryption.
