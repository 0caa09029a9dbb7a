"""A fabric of external switches that was made without a cabling plan can be given one. The controller then loses every host.

It looks for them on the port of a planned host, and they still listen on their machine's. This runs the episode `first_plan` of
the outside check, which needs root. Its control is that the fabric comes up."""
import os
import subprocess
import sys

os.environ["PATH"] += ":/usr/sbin:/sbin"
done = subprocess.run([sys.executable, sys.argv[1] + "/tests/promises/check.py", "1", "--only", "first_plan"],
                      capture_output=True, text=True)
print(done.stdout, done.stderr)
sys.exit(0 if done.returncode == 0 else 1 if "P68 BROKEN" in done.stdout else 2)
