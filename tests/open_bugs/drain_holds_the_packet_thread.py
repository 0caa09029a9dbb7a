"""With 256 leaves, 64 spines and four planes, a drain holds the packet thread of a host with four lanes for over 5 ms.

Promise: P123. Cause: PathTable::install reviews every leaf's paths in every lane. See journal/bugs/control-at-size.md.
The cost goes by the paths, so two hosts on each leaf often show it. It needs the target `stand_in_hosts`.
"""
import re, subprocess, sys

checkout = sys.argv[1]
output = subprocess.run([sys.executable, f"{checkout}/bench/control/control_plane.py", "256x64x2:short", "--build", f"{checkout}/build"],
                        stdout=subprocess.PIPE, text=True).stdout
print(output)
held = re.findall(r"held by a (?:spine|plane) +([\d.]+) ms", output)
sys.exit(int(max(map(float, held)) > 5) if held else 2)
