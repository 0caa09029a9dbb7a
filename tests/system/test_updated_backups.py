"""A backup that is updated as docs/files.md says holds what the state directory does."""
import re
import shutil
import subprocess
from pathlib import Path

from fabrics import Fabric
from test_live_backups import send, stop_receiver

GUIDE = Path(__file__).parents[2] / "docs/files.md"


def test_an_updated_backup_brings_back_no_consumed_or_replaced_file(fabric: Fabric, tmp_path: Path) -> None:
    state, backup = fabric.directory / "host1/state", tmp_path / "backup"
    (options,) = re.findall(r"To update an earlier copy, give `rsync` `([^`]+)`", GUIDE.read_text())
    names = {"first": "consumed", "older": "latest", "step1": "replaced"}
    for step, name in names.items():
        send(fabric, step, name)
    subprocess.run(["rsync", "-aAH", f"{state}/", backup], check=True)
    send(fabric, "the-newer", "latest")
    send(fabric, "step2", "replaced")
    for name in "consumed", "latest":
        fabric.received(1, name).unlink()
    stop_receiver(fabric)
    fabric.run("down")
    subprocess.run(["rsync", "-aAH", *options.split(), f"{state}/", backup], check=True)

    shutil.rmtree(state)
    subprocess.run(["rsync", "-aAH", f"{backup}/", state], check=True)
    fabric.up()
    send(fabric, "the-newer", "latest")
    assert {file.name: file.read_text() for file in (state / "received").iterdir()} == {"replaced": "step2"}
