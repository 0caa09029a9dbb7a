"""A tenant fills a receiver's disk by writing into its own folder, and another user's file is refused.

Broken: docs/threat-model.md, a tenant is kept from "more than its share". In the control it writes less than a share.
"""
import contextlib, sys
from pathlib import Path
import small_disk
from tenantlib import MALLORY, acting_as


def leaves_room(written: int) -> bool:
    with small_disk.make_fabric() as fabric:
        assert small_disk.takes(fabric, MALLORY, "first", 1)
        with acting_as(MALLORY), contextlib.suppress(OSError):
            Path(f"{fabric.state(1)}/users/{MALLORY}/own").write_bytes(bytes(written))
        return small_disk.takes(fabric, small_disk.ALICE, "hers", 1_000_000)


small_disk.begin()
assert leaves_room(small_disk.DISK // 3)
sys.exit(int(not leaves_room(small_disk.DISK)))
