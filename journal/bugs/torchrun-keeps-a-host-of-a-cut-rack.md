# A host whose rack was cut off joined every round of an elastic torchrun

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_torchrun_keeps_a_host_of_a_cut_rack.py`. The job used up its restarts.

**Cause:** The agent checked only a small echo from its leaf.

**Mend:** Workers tell their agent the job's hosts. An agent that cannot exchange full packets with most of them stays away. Those hosts may instead be dead, so it joins after all if nobody goes on without it.

**Cost:** A job that has really lost most of its hosts restarts later, by the rendezvous's last call and 15 s.

**Test:** `test_a_host_that_is_cut_off_stays_out_of_torchruns_rendezvous` in `tests/python/test_torch_survivors.py`.
