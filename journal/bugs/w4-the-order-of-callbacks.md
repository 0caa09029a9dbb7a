# W4, H11: callbacks that start collectives, or wait for them

> **Bugs of 9d21989: PyTorch and Python.** A thread that has taken a future starts its next collective after that future's callbacks, which have threads of their own.

**How it showed.** PowerSGD with several buckets left every replica with other weights, and no error. A callback that waited for a second future hung for ever.

**The cause.** One thread ended work and ran callbacks. What they started raced with what `backward()` started, and ranks match collectives by order alone.

**The fix.** Callbacks get a thread of their own. A thread that has taken a collective's future waits for its callbacks before it starts another collective or takes another future.
The order is then the one that the script would have if every future were finished when it was taken.

**The option that lost.** Queueing the next collective, so that the caller goes on, is unsound. The script can add a callback *after* that call; the callback's collective then comes first on a rank
whose future was unfinished, and second on the others, and PyTorch does not tell a backend when a callback is added. It also deadlocks a callback that waits for the queued collective.

**Tests.** `test_torch_cases.py`: `power_sgd`, `callbacks_in_any_timing` and `callback_that_waits_for_a_future`. `all_buckets_in_flight` shows that DistributedDataParallel without a hook is not held back:
its futures are taken by C++, whose callbacks start nothing.

**The cost.** Under a hook, and under torchft, only one bucket is in flight; the time was not measured. A script that takes a future and then starts a collective which its peers need first now times out.
Callbacks that are added by turns to two branches of one future can still run in different orders, as in any backend.

**A second reader** tried PowerSGD on three ranks with random delays: in the fp16 wrapper, with unused parameters, a static graph and `Join`, beside models without a hook, between models under `fully_shard`,
and with collectives inside `backward()`. Replicas stayed equal, and two trainings gave the same bits. Twelve threads with a group and a hook each got right sums, and the profiler holds no collective back.
