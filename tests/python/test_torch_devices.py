"""The backend with tensors on a GPU, or on a device that stands in for one."""
import subprocess
from pathlib import Path

import pytest
import torch

from fabrics import Fabric
from jobs import Job
from weft.torch_backend.extension import compiler_options

HERE = Path(__file__).parent

pytestmark = pytest.mark.timeout(900)


def start(fabric: Fabric, directory: Path, device: str | Path) -> Job:
    return Job(fabric, directory).start_ranks([0, 2], HERE / "ranks/on_a_device.py", device)


@pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")
def test_tensors_on_a_real_gpu(fabric: Fabric, tmp_path: Path) -> None:
    assert "all well" in start(fabric, tmp_path / "job", "cuda").succeed().output(0)


def test_tensors_on_a_stand_in_which_notices_missing_waits(fabric: Fabric, tmp_path: Path,
                                                           monkeypatch: pytest.MonkeyPatch) -> None:
    stand_in = tmp_path / "stand_in.so"
    subprocess.run(["c++", *compiler_options(), "-O0", "-shared", HERE / "stand_in_device.cpp", "-o", stand_in,
                    "-Wl,-soname,libcuda.so.1", f"-L{Path(torch.__file__).parent / 'lib'}", "-lc10", "-ltorch_cpu"], check=True)
    assert "all well" in start(fabric, tmp_path / "job", stand_in).succeed().output(0)

    for wait in "events", "synchronize":
        monkeypatch.setenv("STAND_IN_IGNORES", wait)
        job = start(fabric, tmp_path / wait, stand_in)
        assert all([process.wait() == 1 for process in job.processes])
        assert "AssertionError: wrong answer" in job.output(0) + job.output(1)
