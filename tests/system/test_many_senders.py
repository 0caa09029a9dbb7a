"""Many files are sent to one host, in simulated time."""
import subprocess
from pathlib import Path

from scenarios import write_scenario


def test_many_senders_offers_leave_room_for_their_files(program, tmp_path):
    job = {"kind": "transfers", "durable": True, "count": 200, "zipf": 30, "size": "64KiB", "min_size": "64KiB"}
    scenario = write_scenario(tmp_path, [job], [], leaves=8, spines=8, hosts_per_leaf=32, link_rate="10Mbps")
    done = subprocess.run([program, "sim", scenario], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_files_wait_for_one_link_for_as_long_as_others_advance(program: Path, tmp_path: Path) -> None:
    """Each gets the link less than once in its timeout."""
    job = {"kind": "transfers", "durable": True, "count": 300, "zipf": 30, "size": "32KiB", "min_size": "32KiB", "timeout": "1s"}
    scenario = write_scenario(tmp_path, [job], [], leaves=2, spines=2, hosts_per_leaf=1, link_rate="10Mbps")
    done = subprocess.run([program, "sim", scenario], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
