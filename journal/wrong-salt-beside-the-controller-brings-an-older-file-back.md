# A wrong salt on the controller's machine hid a confirmed file, and brought an older one back

An outside test of the operator's tools found it, with `repro_wrong_salt_beside_the_controller_brings_an_older_file_back.py`.

**The cause.** A daemon's doubt ended once it was given paths, and a controller that had read the same wrong file gave them.

**The mend.** A controller that has found its fabric's config neither in its store nor on a host publishes nothing while any host of its plan answers for another fabric, and says so in `weft status`. With a `new-fabric` file, its own hosts need only outnumber those.
If no sound host runs, a wrong salt still cannot be told from a new one.

**The cost.** After a deliberate change of `salt` or `id`, the new fabric starts only once the last daemon of the old one has restarted, or 5 s after it has stopped.

**The test.** `test_a_controller_and_hosts_with_one_wrong_salt_start_no_fabric_of_their_own`, in `tests/system/test_wrong_files.py`.
