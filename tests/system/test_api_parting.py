"""Files that a client has begun to send go on after it disconnects, whatever its daemon is doing."""
import pytest

from fabrics import wait_for

FILES = 400  # More than the daemon's socket holds.


def await_files(fabric, count):
    wait_for(lambda: all(fabric.received(2, str(index)).exists() for index in range(count)),
             "the files")


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_disconnecting_waits_until_the_daemon_has_the_sends(fabric, library, tmp_path, fault):
    (source := tmp_path / "source").write_bytes(b"x")
    client = library.connect(fabric.socket(0))
    fabric.run("fault", fault, "host0", "--for", "3s")
    for index in range(FILES):
        client.send_file(str(index), 2, source, str(index))
    client.close()
    await_files(fabric, FILES)


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_it_waits_no_longer_than_their_timeout(fabric, library, tmp_path, fault):
    (source := tmp_path / "source").write_bytes(b"x")
    client = library.connect(fabric.socket(0))
    fabric.run("fault", fault, "host0")
    for index in range(FILES):
        client.send_file(str(index), 2, source, str(index), timeout=0.5)
    client.close()
    fabric.run("fault", "heal")
