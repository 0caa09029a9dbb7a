# If every host of an ElasticJob lost a process, the rest waited to be admitted to a job that was gone

> **Bugs of 0.4.0.**

**How it showed.** An outside test of the PyTorch backend found it, with `repro_elastic_job_waits_in_its_own_lobby.py`. They waited out their timeout, and then blamed the store.

**The cause.** A rank that was left out took it that others had gone on.

**The mend.** Ranks draw a name for each group. One that is left out notes its host under that name in the store, and once all hosts are there, all that wait get `PeerLostError`.

**A host with no process left** cannot do so. Nor does it help to see that its ranks have left the old group, since survivors leave it too. So up to nine ranks write a heartbeat to the store, from the first vote on. Once most hosts have lost a rank of the old group or been left out, 10 s without a heartbeat mean that the job is gone. One that beats for longer than that is watched no more, so a later pause ends nobody's wait.
Counting the hosts that are left out would not do: five can shrink to three and then two under one name.

**The cost.** A few more looks at the store in each turn of the wait, and up to 45 writes a second. If all writers are paused or lost for the 10 s after a vote, the processes that wait get the error needlessly. The job is unharmed, and admits later ones.

**The test.** `test_an_elastic_job_with_lasting_gradients`, with `death_on_every_host`, whose third case hangs without the heartbeat. `long_step_without_a_host` is its control.
