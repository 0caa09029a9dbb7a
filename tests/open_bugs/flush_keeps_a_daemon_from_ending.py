"""A tenant passes a file of its own FUSE file system, which never answers the flush that every close makes. The killed daemon cannot end.

Broken: P353, no tenant can hold up the daemon's end, or the start of the next. In the control the flush is answered.
"""
import contextlib, os, socket, struct, subprocess, sys, tempfile
from pathlib import Path
import small_disk
from tenantlib import comes_true, is_replaced, protocol, raw_client, shared_fabric


def comes_back(hung: str) -> bool:
    with shared_fabric() as fabric, contextlib.ExitStack() as cleanup:
        folder, daemon, client = Path(tempfile.mkdtemp(dir=fabric.root)), fabric.pid("host0"), raw_client(fabric)
        (folder / "content").write_text("x")
        (folder / "hung").write_text("")
        server = subprocess.Popen([sys.executable, Path(protocol.__file__).with_name("fuse_disk.py"), folder], stdout=subprocess.PIPE)
        cleanup.callback(server.wait)
        cleanup.callback(server.kill)
        assert server.stdout.readline()
        fabric.mounts.append(folder / "mounted")
        file = os.open(folder / "mounted/file", os.O_RDONLY)
        (folder / "hung").write_text(hung)
        socket.send_fds(client.socket, [struct.pack("I", protocol.PING)], [file])
        assert not hung or comes_true((folder / "waiting").exists)
        fabric.signal("host0", 9)
        return is_replaced(fabric, daemon)


small_disk.begin()
assert comes_back(hung="")
sys.exit(int(not comes_back(hung="flush")))
