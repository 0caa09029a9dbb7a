"""What is measured of every contender, and in the same way."""
import dataclasses
import os
import time
from pathlib import Path


@dataclasses.dataclass
class Outcome:
    status: str = "ok"  # Or: wrong, failed, hung.
    steps_s: list = dataclasses.field(default_factory=list)  # Without the warm-up.
    cpu_s: float | None = None  # The whole machine's, during those steps.


def payload_bytes(options, size):
    """What each host sends in one all-reduce."""
    hosts = options.leaves * options.hosts_per_leaf
    return 2 * (hosts - 1) / hosts * size


def floor_seconds(options, size):
    """The time that the payload takes on a host's own link."""
    return payload_bytes(options, size) * 8 / (options.mbps * 1e6)


def busy_cpu_seconds():
    """The kernel's switches belong to no process, so CPU is counted for the whole machine."""
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def stolen_seconds(cores: list[int]) -> float:
    """For how long these cores of a virtual machine have waited for its host's."""
    lines = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    names = {f"cpu{core}" for core in cores}
    return sum(int(words[8]) for words in lines if words[0] in names) / os.sysconf("SC_CLK_TCK")


def busy_cores():
    start = busy_cpu_seconds()
    time.sleep(0.5)
    return (busy_cpu_seconds() - start) / 0.5
