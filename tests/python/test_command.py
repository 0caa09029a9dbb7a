"""pip installs the weft command beside the package."""
from pathlib import Path

import numpy as np

import weft
from fabrics import Fabric


def test_what_pip_installed_is_enough_for_an_all_reduce(tmp_path):
    fabric = Fabric(Path(weft.__file__).parents[1] / "bin/weft", tmp_path / "fabric")
    try:
        fabric.up()
        with weft.connect(fabric.socket(0)) as client, client.join(client.draw_group_id(), 0, [0]) as group:
            assert group.allreduce(np.ones(4, np.float32)).wait().sum() == 4
        fabric.run("bench", "allreduce", "-b", "16KiB", "-e", "16KiB", "-n", "2")
    finally:
        fabric.close()
