# A wrong salt on the controller's machine hid a confirmed file, and brought an older one back

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_wrong_salt_beside_the_controller_brings_an_older_file_back.py`.

**The cause.** A daemon's doubt ended once it was given paths, and a controller that had read the same wrong file gave them.

**The mend.** A controller that has found its fabric's config neither in its store nor on a host publishes nothing while any host of its plan answers for another fabric, and says so in `weft status`. With a `new-fabric` file, its own hosts need only outnumber those.

**The cost.** After a deliberate change of `salt` or `id`, the new fabric starts only once the last daemon of the old one has restarted, or 5 s after it has stopped.

**The test.** `test_a_controller_and_hosts_with_one_wrong_salt_start_no_fabric_of_their_own`, in `tests/system/test_wrong_files.py`.

## With no sound host running, or a stale `new-fabric`

The wrong salt still passed for a new one. Any number of nodes can share a machine, so no majority tells the two apart. Every host of the plan does.

**The mend.** A daemon moves nothing until all hosts are members under a controller that names its fabric, unless its salt and `id` were drawn together. That covers folders of 0.4.0 and 0.3, which noted no key, and nodes of 0.4.0, which admit anybody: an outside test of the operator's tools found both.
A controller starts no fabric before all hosts have answered if its folder was last used with this key under another name, or if its salt is not its `id`'s. `new-fabric` now says which salt it was made for.

**The cost.** A deliberate new salt needs every host, or a new key. A controller with no disk and an empty `new-fabric` still serves the hosts that answer, but those move nothing.

**The tests.** `test_a_wrong_salt_beside_the_controller_and_most_hosts_moves_no_file`, and `tests/system/test_operator_histories.py`. `test_a_daemon_whose_folder_is_refused_late_exits_and_says_why` relied on the bug to end its daemon's wait, and now gives every node the new salt.
