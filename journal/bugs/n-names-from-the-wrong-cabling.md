# Commands went by a cabling that was not in force

> **Bugs of 9d21989: the controller and keys.** `trace` followed another host, `drain` refused a spine, and a renamed host could not send.

A tester of the operator's tools found all three. The tests are the last three of `tests/system/test_renumbering.py`.

| how it showed | the cause | the mend |
|---|---|---|
| With the controller down and an old `cabling.toml`, `weft trace a b` gave the paths to whoever had b's former number, and exited 0. | The names were read before the hosts had told of the later cabling. | They are read again under the term's lock, as a drain's are. |
| After an `update` that was not applied, `weft drain` refused a spine that still carried data. | The command checked the name against its own file. | If a controller serves, it has the last word. |
| After a rename, and until that daemon restarted, `weft send --from` and `weft bench` found no daemon, and "saved on" gave a path that did not exist. | The link from the new name is made as the daemon starts. | Clients look under the earlier names if the new one has no folder. |

**The cost:** none.
A second tester ran all three cases again, and they held.
