"""Promised: a new fabric believes no record of an earlier one on the same disks.

Disks that release 0.1 wrote get a new key, token and salt, and a cluster.toml with no `id`. That fabric obeys the earlier one's drains,
and calls a file saved that it never sent. The control has an `id`. See journal/w35-a-fabric-claims-its-disks.md."""
import json
import os
import random
import re
import subprocess
import sys
from pathlib import Path

import wlib
from sitelib import until

STATE = Path(__file__).resolve().parents[1] / "system/releases/0.1-state.tar.xz"


def inherits(first_line: str) -> bool:
    fabric = wlib.Fabric(sys.argv[1])
    fabric.dir = fabric.root + "/fabric"
    fabric.args = []  # With options, `weft up` would write a cluster.toml of its own.
    subprocess.run(["tar", "-xpmf", STATE, "--no-same-owner", "-C", fabric.root], check=True)
    for secret in "key", "token", "salt":
        Path(fabric.dir, secret).touch(0o600)
        Path(fabric.dir, secret).write_text(os.urandom(32).hex())
    cluster, address = Path(fabric.dir, "cluster.toml"), "127.{}.{}.{}".format(*random.sample(range(1, 255), 3))
    cluster.write_text(first_line + "\n" + re.sub(r"127(\.\d+){3}", address, cluster.read_text()))
    with fabric:
        until(lambda: fabric.cli("status").returncode == 0, 20, "the controller")
        drains = json.loads(fabric.cli("status", "--json").stdout)["drains"]
        answer = fabric.cli("send", "--ask", "--id", "consumed", "--from", "host0", "--to", "host1").stdout.strip()
    print(f"{first_line or 'no id'}: drains {drains}; {answer}")
    return bool(drains) or answer.startswith("saved")


sys.exit(2 if inherits('id = "5be1c0a97d3f2e48"') else int(inherits("")))
