"""Linux passes no descriptor while its user, unless that is root, has more in flight than `ulimit -n`."""
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from fabrics import PATIENCE, wait_for
from test_departures import is_listening, stop_daemon
from test_tenants import fabric, folder  # Fixtures.

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")

# The kernel counts by real user, so this takes a process and a user of its own.
CLIENT = """
import array, os, resource, socket, sys, threading
from pathlib import Path
from c_api import Library

library, path, is_first_hello = Library(Path(sys.argv[1])), sys.argv[2], sys.argv[3] == "connect"
os.setuid(100_000 + os.getpid())
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
client = None if is_first_hello else library.connect(path)
near, far = socket.socketpair()
socket.send_fds(near, [b"x"], [0] * 100)
print("refused", flush=True)
relief = threading.Thread(target=lambda: (sys.stdin.read(), far.close()))
relief.start()
client = client or library.connect(path)
relief.join()
client.ask_file("none", 2)
"""


@pytest.mark.parametrize("when", ["connect", "reconnect"])
def test_a_hello_that_the_kernel_puts_off_is_sent_later(fabric, program, when):
    client = fabric.spawn(sys.executable, "-c", CLIENT, program.with_name("libweft.so"), fabric.socket(1), when,
                          stdin=subprocess.PIPE, cwd=Path(__file__).parent)
    assert client.stdout.readline() == "refused\n", client.stderr.read()
    if when == "reconnect":
        stop_daemon(fabric, 1)
        fabric.run("fault", "heal")
        wait_for(lambda: is_listening(fabric.socket(1)))
    time.sleep(0.5)  # For the library to try.
    _, errors = client.communicate("\n", timeout=PATIENCE)
    assert client.returncode == 0, errors
