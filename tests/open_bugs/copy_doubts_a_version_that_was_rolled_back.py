"""Promised: a delivered file is still called saved after a consumer has replaced it.

host1 gets two versions of one name and size, and a consumer puts the first back. The daemon is stopped, and its state directory is
copied. In the control the consumer writes the second's bytes again."""
import shutil
import subprocess
import time
from pathlib import Path

from operatorlib import Site, verdict


def trial(checkout: str, rolls_back: bool) -> bool:
    with Site(checkout) as s:
        def send(version: str) -> int:
            (source := Path(s.root, version)).write_text(version)
            return s.show("send", str(source), "--from", "host0", "--to", "host1", "--as", "latest", "--id", version, on="host0").returncode

        s.init()
        s.bring_up([f"host{n}" for n in range(4)])
        state = s.state("host1")
        assert send("one") == 0 and send("two") == 0
        Path(state, "received/latest").write_text("one" if rolls_back else "two")
        s.stop("host1")
        subprocess.run(["cp", "-a", shutil.move(state, s.root + "/old-disk"), state], check=True)
        s.start("host1")
        time.sleep(1)
        s.wait_in_sync(4)
        return send("two") != 0


verdict(trial)
