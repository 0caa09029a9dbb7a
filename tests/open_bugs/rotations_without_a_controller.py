"""With no controller to keep them apart, a rotation whose copying is slow brings back the key that another has retired.

The slow one's copying waits until the other has ended, and it is then stopped. In the control the controller runs."""
import os
import pathlib
import subprocess
import sys

import sitelib


def is_undone(has_controller):
    with sitelib.Site(sys.argv[1], near=0, far=3) as site:
        if not has_controller:
            site.stop("controller")
        slow, key = site.copy_for_operator("slow"), pathlib.Path(site.dir, "key")
        retired = key.read_text().strip()
        copy = f"cd {slow}; touch begun; until [ -e resume ]; do sleep 0.1; done; cp -p key {key}; false"
        with subprocess.Popen([site.build + "/weft", "key", "rotate", "--ignore-silent", "--copy-with", copy, "--fabric", slow]):
            try:
                sitelib.until(lambda: os.path.exists(slow + "/begun"), 30, "the copying")
                is_confirmed = site.cli("key", "rotate", "--ignore-silent").returncode == 0
            finally:
                pathlib.Path(slow, "resume").touch()
        return is_confirmed and retired in key.read_text()


sys.exit(2 if is_undone(True) else is_undone(False))
