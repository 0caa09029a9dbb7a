# A controller with a smaller cabling takes a wrong `salt` for everyone's

**Open.** An outside test of the operator's tools found it. It breaks P41. A fabric of two hosts had grown to four. The controller and the first two then restarted with a wrong salt: a new one, while the controller had its old `cabling.toml`, or the one from before the growth.
Saved files left `received/`, and a send exited with 0 whose file was gone once the salt was mended.

**Cause.** A host that doubts its salt [waits only for the hosts of the cabling in force](new-salt-waits-for-a-removed-host.md), and takes that cabling from the very controller that it doubts.

**No mend has been tried.** A host could also wait for those that its own file lists and that run with another salt.

**Test.** `tests/open_bugs/smaller_cabling_excuses_a_wrong_salt.py` is expected to fail.
