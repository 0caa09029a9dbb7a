# The token went to whoever listened

**How it showed.** A tenant listened on the controller's port during a restart, was sent the token by `weft drain`, and later drained a spine with it.

**The fix.** The commands sign requests with the token and check signed replies (`controller/signatures.h`). An order is sent only to a listener that has proved itself,
and is good once, for 30 s, in one run of one controller. An impostor gets one signed request for the public summary, and cannot fake a confirmation.
`weft key` asks the hosts directly unless the leader has proved itself. `Authorization: Bearer` still works, for curl.

**Tests.** `test_token.py`.

**What it cost.** This release's `weft` cannot give orders to a controller of 0.2.0, since falling back to the token would be the hole again. The old command works with both.

**What is left.** A script that sends the token itself is exposed as before. `weft status` believes a leader that proves nothing, and so does `weft key` about that controller's own keys.

**A second reader** tried the old command against both releases' controllers and the new one against the new, which held. A listener without the token hid a dead host from `weft status` (`tests/open_bugs/status_believes_an_impostor.py`).
