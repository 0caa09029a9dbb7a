"""A tenant binds a daemon's UDP port while that is down, and so keeps it from starting.

Broken: no tenant can stop another's job. In the control the tenant binds another port.
"""
import re, socket, sys
from pathlib import Path
from tenantlib import MALLORY, acting_as, comes_true, is_replaced, shared_fabric


def comes_back(takes_its_port: bool) -> bool:
    with shared_fabric() as fabric, socket.socket(type=socket.SOCK_DGRAM) as taker:
        daemon = fabric.pid("host0")
        address, port = re.search(r"address=(\S+):(\d+)", Path(fabric.dir, "host0/log").read_text()).groups()
        fabric.fault("kill", "host0")
        with acting_as(MALLORY):
            assert comes_true(lambda: taker.bind((address, int(port) if takes_its_port else 0)) is None)
        fabric.cli("fault", "heal")
        return is_replaced(fabric, daemon)


assert comes_back(takes_its_port=False)
sys.exit(int(not comes_back(takes_its_port=True)))
