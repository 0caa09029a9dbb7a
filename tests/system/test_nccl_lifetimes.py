"""The NCCL plugin while processes, clients and daemons come and go."""
import ctypes
import subprocess
import sys
from ctypes import byref, c_int, c_void_p
from pathlib import Path

import numpy as np
import pytest

from fabrics import PATIENCE, Fabric, wait_for
from nccl_driver import REMOTE_ERROR, Loader, NcclError, Plugin, loader, spin
from test_nccl_plugin import connect, exchange

SYMBOL = "ncclNetPlugin_v10"
OFFLOAD = [byref(c_void_p())]


@pytest.fixture
def load(program: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Loader:
    return loader(SYMBOL, program, tmp_path, monkeypatch)


def call(sender: Plugin, handle: ctypes.Array) -> c_void_p:
    return spin(lambda: sender.obtain("connect", 0, byref(c_int(-1)), handle, after=OFFLOAD))


@pytest.mark.parametrize("restart", ["never", "before", "between", "after"])
def test_accept_fails_once_its_sender_has_gone(fabric: Fabric, load: Loader, restart: str) -> None:
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(2))
    handle = ctypes.create_string_buffer(128)
    listener = receiver.obtain("listen", 0, handle)
    connect(sender, receiver)

    def stop_daemon_if(stage: str) -> None:
        if stage == restart:
            connect(sender, receiver)  # By now it has heard what the sender did.
            fabric.run("fault", "kill", "host2")

    stop_daemon_if("before")
    sending = call(sender, handle)
    stop_daemon_if("between")
    sender.call("closeSend", sending)
    stop_daemon_if("after")
    fabric.run("fault", "heal")
    with pytest.raises(NcclError, match=str(REMOTE_ERROR)):
        receiving = spin(lambda: receiver.obtain("accept", listener, after=OFFLOAD))
        place = np.zeros(8, np.uint8)
        request = receiver.irecv(receiving, place)
        spin(lambda: receiver.test(request))


def test_a_process_has_more_connections_than_one_client_has_room_for(fabric: Fabric, load: Loader) -> None:
    plugin = load(fabric.socket(0))
    pairs = [connect(plugin, plugin) for _ in range(1100)]  # Each has two ends here.
    for sending, receiving in pairs[::100]:
        exchange(plugin, sending, plugin, receiving, [10, 5000])


def test_a_process_connects_again_once_its_socket_is_another_hosts(fabric: Fabric, load: Loader, tmp_path: Path) -> None:
    socket = tmp_path / "moving"
    socket.symlink_to(fabric.socket(0).parent)
    moved, other = load(socket / "socket"), load(fabric.socket(3))
    connect(moved, other)
    socket.unlink()
    socket.symlink_to(fabric.socket(2).parent)
    fabric.run("fault", "kill", "host0")

    def listens_on_the_new_host() -> bool:
        handle = ctypes.create_string_buffer(128)
        try:
            moved.call("closeListen", moved.obtain("listen", 0, handle))
        except NcclError:  # Its client broke in mid-call.
            return False
        return c_int.from_buffer(handle, 16).value == 2

    wait_for(listens_on_the_new_host)
    for sender, receiver in (moved, other), (other, moved):
        sending, receiving = connect(sender, receiver)
        exchange(sender, sending, receiver, receiving, [10, 5000])


def send_and_exit(path: str, handle: str) -> None:
    plugin = Plugin(Path(path), SYMBOL)
    plugin.call("init", None, None)
    message = np.ones(8, np.uint8)
    request = plugin.isend(call(plugin, ctypes.create_string_buffer(bytes.fromhex(handle))), message)
    spin(lambda: plugin.test(request))


def test_a_process_that_exits_without_closing_has_left_and_not_died(fabric: Fabric, load: Loader, program: Path) -> None:
    receiver = load(fabric.socket(2))
    handle = ctypes.create_string_buffer(128)
    listener = receiver.obtain("listen", 0, handle)
    command = ["env", f"WEFT_SOCKET={fabric.socket(0)}", sys.executable, __file__,
               program.with_name("libnccl-net-weft.so"), handle.raw.hex()]
    place = np.zeros(8, np.uint8)
    with subprocess.Popen(command) as sender:
        receiving = spin(lambda: receiver.obtain("accept", listener, after=OFFLOAD))
        request = receiver.irecv(receiving, place)
        assert spin(lambda: receiver.test(request)) == 8
        assert sender.wait(PATIENCE) == 0
    request = receiver.irecv(receiving, place)
    with pytest.raises(NcclError, match=str(REMOTE_ERROR)):
        spin(lambda: receiver.test(request))
    assert " left" in receiver.warnings[-1] and " died" not in receiver.warnings[-1]


if __name__ == "__main__":
    send_and_exit(*sys.argv[1:])
