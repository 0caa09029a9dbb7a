"""The benchmark of the control plane, at the least size that has brief reports and parts of the metrics."""
import subprocess
from pathlib import Path

BENCHMARK = Path(__file__).resolve().parents[2] / "bench/control/control_plane.py"


def test_every_answer_is_right_among_thousands_of_hosts(program: Path) -> None:
    done = subprocess.run([BENCHMARK, "33x8x64:long", "--failed-cables", "20", "--untimed", "--build", program.parent],
                          capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "packet thread held by a cabling" in done.stdout
