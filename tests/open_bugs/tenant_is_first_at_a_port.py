"""A tenant binds a host's port before anything holds it, as it can while the machine starts. That host then cannot start.

See journal/bugs/tenant-takes-a-port.md. In the control the tenant binds nothing.
"""
import re, socket, sys
from pathlib import Path
from tenantlib import MALLORY, acting_as, shared_fabric


def starts(is_taken: bool) -> bool:
    with shared_fabric() as fabric:
        ip, port = re.search(r"address=(\S+):(\d+)", Path(fabric.dir, "host0/log").read_text()).groups()
        assert fabric.cli("down").returncode == 0
        with acting_as(MALLORY):
            taker = socket.socket(type=socket.SOCK_DGRAM)
        with taker:
            if is_taken:
                taker.bind((ip, int(port)))
            return fabric.cli("up").returncode == 0


assert starts(is_taken=False)
sys.exit(int(not starts(is_taken=True)))
