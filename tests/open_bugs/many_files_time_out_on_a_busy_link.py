"""Of 1,000 files that share a sound, busy link, many time out while the others advance. No fault.

One client sends 1,000 files of 120 kB to one host at 50 Mbit/s, with a timeout of 4 s. That is 20 s of
work, and a fair share would give each file 25 kB within each timeout.

Promise (P49, P52): a host sends and receives 1,024 files at once; one that advances does not fail.

The control has a timeout of 60 s.
"""
import collections, re, time
import fileslib
from fileslib import Fabric


def steal():
    with open("/proc/stat") as file:
        return int(file.readline().split()[8]) / 100


def episode(timeout, size):
    weft = fileslib.package()
    with Fabric(rate="50Mbps") as fabric, fabric.connect(0) as client:
        source, began, stolen = fabric.source("source", b"", size), time.monotonic(), steal()
        outcomes = collections.Counter()
        for send in [client.send_file(f"f{n}", 2, source, f"f{n}", timeout=timeout) for n in range(1000)]:
            try:
                outcomes[send.wait() or "saved"] += 1
            except weft.Error as error:
                outcomes[re.sub(r"\bf\d+", "NAME", str(error))] += 1
        print(f"timeout {timeout}: {time.monotonic() - began:.0f} s, steal {steal() - stolen:.0f} s:", outcomes.most_common(3))
        return outcomes["saved"] < 1000


def test():
    assert not episode(60, 120_000), "the control failed"
    return episode(4, 120_000)


fileslib.main(test)
