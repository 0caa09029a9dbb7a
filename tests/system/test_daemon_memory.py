"""A daemon's memory does not grow with the number of files that it has received."""
import os
from pathlib import Path

from fabrics import wait_for

RECORDS = 30_000


def peak_kibibytes(process):
    """Without the pages of its program and libraries, which differ by 1.5 MB between equal daemons."""
    status = Path(f"/proc/{process}/status").read_text()
    peak, code = (int(status.split(key)[1].split()[0]) for key in ("VmHWM:", "RssFile:"))
    return peak - code


def test_collecting_a_days_records_takes_no_memory(fabric):
    fabric.run("fault", "kill", "host0")
    records = fabric.directory / "host0/state/transfers/records"
    records.mkdir(parents=True, exist_ok=True)
    # Empty records count as torn. The old ones go at the first sweep, wherever they are listed.
    for number in range(RECORDS):
        (records / f"host1-{number:016x}.0").touch()
    old = [records / f"host1-{number:016x}.0" for number in range(0, RECORDS, 100)]
    for path in old:
        os.utime(path, (1, 1))
    fabric.run("fault", "heal")
    daemon = wait_for(lambda: fabric.pid("host0"))
    wait_for(lambda: not any(path.exists() for path in old), "the sweep")
    assert len(os.listdir(records)) == RECORDS - len(old)
    # Listing them all at once takes over 2 MB.
    assert peak_kibibytes(daemon) - peak_kibibytes(fabric.pid("host1")) < 1000
