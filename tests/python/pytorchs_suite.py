"""PyTorch's own tests of a backend, run on the CPU for the one that $BACKEND names.

    BACKEND=weft WEFT_SOCKETS=FABRIC/host0/socket:FABRIC/host2/socket pytest pytorchs_suite.py

Ranks take the sockets in turn. The tests are unchanged, except that those which ask for Gloo by
name are opened to Weft.
"""
import importlib.util
import multiprocessing
import os
import sys
import types
from pathlib import Path

os.environ.setdefault("WORLD_SIZE", "3")  # As in PyTorch's own CI.
os.environ["CUDA_VISIBLE_DEVICES"] = ""

import torch.distributed  # noqa: E402, F401
from torch.testing._internal.common_distributed import DistTestCases  # noqa: E402

BACKEND = os.environ["BACKEND"]
MODULE = "torch.testing._internal.distributed.distributed_test"


def load_suite():
    for feature in "plugin", "ddp", "subgroup", "gpu":  # Some under "gpu" need none.
        DistTestCases.backend_feature[feature].add(BACKEND)
    spec = importlib.util.find_spec(MODULE)
    source = Path(spec.origin).read_text()
    for old in ['BACKEND != "gloo"', 'BACKEND == "gloo"', '_is_available({"gloo"})']:
        assert old in source, f"the suite no longer says {old}"
        source = source.replace(old, old.replace("gloo", BACKEND))
    suite = sys.modules[MODULE] = types.ModuleType(MODULE)
    exec(compile(source, spec.origin, "exec"), vars(suite))
    # So that the tests also check the profiler's events.
    suite.PROFILING_SUPPORTED_BACKENDS.append(BACKEND)
    suite.SEND_RECV_PROFILING_SUPPORTED_BACKENDS.append(BACKEND)
    return suite


suite = load_suite()


class TestBackend(suite.TestDistBackend, suite.DistributedTest._DistTestBase):
    def setUp(self):
        super().setUp()
        # Forked, since importing PyTorch again for each rank takes far longer than most tests.
        self._start_processes(multiprocessing.get_context("fork").Process)

    @classmethod
    def _run(cls, rank, *arguments, **options):
        sockets = os.environ.get("WEFT_SOCKETS", "").split(":")
        os.environ["WEFT_SOCKET"] = sockets[rank % len(sockets)]
        super()._run(rank, *arguments, **options)
