# A torchrun that started while its daemon was down stopped a running job

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_torchrun_takes_in_a_host_without_a_daemon.py`. Its workers failed in every round.

**Cause:** The agent took a socket that no worker had used for a wrong setting.

**Mend:** It stays away, and says why. Such an agent misses the first round, after which PyTorch never told it the address of the workers' store, so it hung. Agents of a job on Weft now exchange that address in every round, and the test uses PyTorch's default store again.

**Cost:** A wrong `WEFT_SOCKET` is printed at once, but ends the agent only after the rendezvous's timeout.

**Test:** `test_a_host_that_is_cut_off_stays_out_of_torchruns_rendezvous` in `tests/python/test_torch_survivors.py`.
