"""Weft's daemons on an IP network of namespaces, set up as a user would: from a list of hosts."""
import contextlib
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from namespaces import run

PATIENCE_S = 60


def hosts_in_sync(weft: list[str | Path], directory: Path) -> int:
    done = subprocess.run([*weft, "status", "--json", "--fabric", directory], capture_output=True, check=False)
    controller = json.loads(done.stdout).get("controller", {})
    return int(min(controller.get("members", 0), controller.get("hosts_in_sync", 0)))


@contextlib.contextmanager
def ip_fabric(weft: Path, directory: Path, hosts: dict[str, list[str]], *options: object) -> Iterator[list[Path]]:
    """`hosts` has the word for `weft init` of each host, and the command that enters it. Yields their sockets."""
    entrances = list(hosts.values())
    run(*entrances[0], weft, "init", "--switches", "ip", "--fabric", directory, *options, *hosts)
    commands = [[*entrances[-1], weft.with_name("weft-controller")], *([*enter, weft.with_name("weftd")] for enter in entrances)]
    sockets = [directory / f"host{host}/socket" for host in range(len(hosts))]
    with contextlib.ExitStack() as stack:
        log = stack.enter_context((directory / "log").open("w"))
        for command in commands:
            process = stack.enter_context(subprocess.Popen([*map(str, command), "--fabric", directory], stderr=log))
            stack.callback(process.kill)
        deadline = time.monotonic() + PATIENCE_S
        while hosts_in_sync([*entrances[-1], weft], directory) < len(hosts):
            if time.monotonic() > deadline:
                sys.exit(f"the daemons did not start: {(directory / 'log').read_text()[-2000:]}")
            time.sleep(0.05)
        yield sockets
