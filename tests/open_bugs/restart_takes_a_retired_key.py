"""A node that restarts takes a retired key, if a file with it was copied into its directory by hand.

The key is rotated, the old file is put back, and the controller is restarted. In the control it runs on."""
import json
import pathlib
import sys
import time

import sitelib

with sitelib.Site(sys.argv[1], near=0, far=3) as site:
    def holders():
        return json.loads(site.cli("key", "--json").stdout or "{}").get("holders", {})

    key = pathlib.Path(site.dir, "key")
    old_file, [retired] = key.read_text(), holders()
    site.must("key", "rotate", "--timeout", "30s")
    key.write_text(old_file)
    time.sleep(3)
    if retired in holders():
        sys.exit(2)
    site.stop("controller")
    site.start("controller")
    time.sleep(3)
    sys.exit("controller" in holders().get(retired, []))
