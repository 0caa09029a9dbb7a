# If every host of an ElasticJob lost a process, the rest waited to be admitted to a job that was gone

**How it showed.** An outside test of the PyTorch backend found it, with `repro_elastic_job_waits_in_its_own_lobby.py`. They waited out their timeout, and then blamed the store.

**The cause.** A rank that was left out took it that others had gone on.

**The mend.** Ranks draw a name for each group. One that is left out notes its host under that name in the store, and once all hosts are there, all that wait get `PeerLostError`. A host with no process left cannot do so, and the others then still wait out their timeout.

**The cost.** One more look at the store in each turn of the wait.

**The test.** `test_an_elastic_job_with_lasting_gradients`, with `death_on_every_host`.
