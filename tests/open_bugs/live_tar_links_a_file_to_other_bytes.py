"""Promised: a file that is restored from a live backup has its own bytes, or is missing.

tar has two paths, and so remembers every inode. Once it has read a consumer's own file, that is removed, and a new file gets its inode.
Here the old inode is kept and filled with the new file's bytes, which tar cannot tell from that, so that any file system will do.
tar reads the records first, and so has none of the new file. In the control tar has one path."""
import shutil
import subprocess
import time
from pathlib import Path

from operatorlib import Site, verdict


def trial(checkout: str, has_two_paths: bool) -> bool:
    with Site(checkout) as s:
        s.init()
        s.bring_up([f"host{n}" for n in range(4)])
        state = Path(s.state("host1"))
        for name, data in ("b/large", bytes(1 << 20)), ("c/first", b"first"):
            assert s.send("host0", "host1", name, data, name[0]).returncode == 0
        (state / "received/a").mkdir()
        (state / "received/a/old").write_bytes(b"old")
        (state.parent / "notes").touch()
        tar = subprocess.Popen(["tar", "c", "--sort=name", "-C", state.parent, *["notes"] * has_two_paths, state.name], stdout=subprocess.PIPE)
        records = set(state.glob("transfers/*/*"))
        head = tar.stdout.read(1 << 19)
        assert s.send("host0", "host1", "c/new", b"new", "new").returncode == 0
        old, new = state / "received/a/old", state / "received/c/new"
        old.write_bytes(new.read_bytes())
        old.rename(new)
        for record in set(state.glob("transfers/*/*")) - records:  # As in an order in which transfers/ comes first.
            record.unlink()
        packed = head + tar.stdout.read()
        tar.wait()
        s.stop("host1", gently=False)
        shutil.rmtree(state)
        subprocess.run(["tar", "x", "-C", state.parent], input=packed, check=True)
        s.start("host1")
        time.sleep(1)
        s.wait_in_sync(4)
        has_other_bytes = new.exists() and new.read_bytes() != b"new"
        again = s.show("send", s.root + "/source-new", "--from", "host0", "--to", "host1", "--as", "c/new", "--id", "new", on="host0")
        assert again.returncode != 0 or new.read_bytes() == b"new"
        return has_other_bytes


verdict(trial)
