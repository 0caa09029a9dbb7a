"""A live `tar` reads users/, a tenant removes a file, and `tar` reads the rest. After the restore that tenant's sends fail.

In the control nothing is removed.
"""
import glob
import os
import subprocess

import fileslib
from tenantlib import MALLORY, acting_as


def send(fabric: fileslib.Fabric, name: str) -> None:
    source = fabric.source("source", name.encode())
    fabric.connect(0).close()  # Loads the library, which the tenant may not read.
    with acting_as(MALLORY):
        client = fabric.connect(0)
    with client:
        client.send_file(name, 2, source, name).wait()


def is_locked_out(removes: bool) -> bool:
    with fileslib.Fabric("--shared") as fabric:
        def shell(command: str) -> None:
            subprocess.run(command, shell=True, check=True, cwd=f"{fabric.dir}/host2")

        os.chmod(fabric.root, 0o755)
        send(fabric, "run/1")
        send(fabric, "run/2")
        if removes:  # This name stands for what `tar` has read already.
            shell(f"cp -p state/users/{MALLORY}/run/1 read && rm state/users/{MALLORY}/run/1")
            assert fileslib.until(lambda: len(glob.glob(fabric.state(2) + "/transfers/held/*/*")) == 1, 20)
        fabric.must("fault", "kill", "host2")
        if removes:
            shell(f"mv read state/users/{MALLORY}/run/1")
        shell("tar -cf backup state && rm -r state && tar -xf backup")
        fabric.must("fault", "heal")
        try:
            send(fabric, "other")
        except fileslib.package().Error as error:
            assert "lost its access control list" in str(error)
            return True
        return False


def test() -> bool:
    assert os.geteuid() == 0, "only root can act as another user"
    assert not is_locked_out(removes=False), "the control failed"
    return is_locked_out(removes=True)


fileslib.main(test)
