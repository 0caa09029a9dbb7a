# Under NCCL, a host with no path gave an error only after 30 minutes

> **Bugs of 0.4.0.**

**Found by** a reading of the guide (B14).

**How it showed.** With a host's only cable down, the other end of each connection polled for 30 minutes. Under PyTorch the watchdog fired first, and named no host.

**Cause.** NCCL posts receives long before their sends, so the plugin's timeout is long. It set no limit for a host that cannot be reached, which the library tells from a late rank.

**Mend.** All of the plugin's groups are formed by one function, which sets that limit: two minutes, or `WEFT_UNREACHABLE_TIMEOUT`. That is twice the restart for which the plugin waits elsewhere, and a fifth of PyTorch's watchdog.

**Cost.** By default a job no longer outlasts an outage of over two minutes. The changelog has the step that keeps the old wait.

**Reproducer and test.** `test_a_host_without_a_path_is_given_up_but_a_late_sender_is_not`, in `tests/system/test_nccl_plugin.py`. Without the mend no error comes.
