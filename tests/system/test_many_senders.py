"""Many hosts send a file each to one, in simulated time."""
import subprocess

from scenarios import write_scenario


def test_many_senders_offers_leave_room_for_their_files(program, tmp_path):
    job = {"kind": "transfers", "durable": True, "count": 200, "zipf": 30, "size": "64KiB", "min_size": "64KiB"}
    scenario = write_scenario(tmp_path, [job], [], leaves=8, spines=8, hosts_per_leaf=32, link_rate="10Mbps")
    done = subprocess.run([program, "sim", scenario], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
