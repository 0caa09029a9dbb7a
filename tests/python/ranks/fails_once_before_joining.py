"""A worker whose agent does not know its socket, which is the second argument. Rank 1 fails once before it joins, and once after."""
import os
import signal
import sys
import time
from pathlib import Path

import torch.distributed as dist

from weft.torch_backend.torchrun import tell_agent_of

told, failed = Path(sys.argv[1], "told"), Path(sys.argv[1], "failed")
os.environ["WEFT_SOCKET"] = sys.argv[2]
if os.environ["RANK"] == "0":
    tell_agent_of(sys.argv[2])  # As forming the group does first.
    told.touch()
elif not failed.exists():
    while not told.exists():
        time.sleep(0.01)
    failed.touch()
    for note in "WEFT_TORCHRUN_SOCKETS", "WEFT_TORCHRUN_HOSTS":
        os.remove(os.environ[note])  # As a cleaner of old temporary files would.
    sys.exit("on purpose")
dist.init_process_group("weft")
store, failed_again = dist.distributed_c10d._get_default_store(), Path(sys.argv[1], "failed again")
is_last_round = failed_again.exists()
assert not store.check(["old key"]), "other backends would take such a key for their peer's"
dist.all_gather_object(rounds := [None, None], int(os.environ["WEFT_TORCHRUN_ROUND"]))
assert rounds[0] == rounds[1] > is_last_round
dist.barrier()
if not is_last_round:
    if dist.get_rank() == 0:
        signal.pause()
    store.set("old key", "")
    failed_again.touch()
    sys.exit("on purpose")
print("all have joined the group", flush=True)
signal.pause()  # Agents that are stopped in their last barrier take long to end.
