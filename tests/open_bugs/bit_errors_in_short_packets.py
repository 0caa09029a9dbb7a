"""Bit errors take 2% of full packets, which hold only 512 bytes. Small probes then lose enough to pass for the whole fault,
so full-size ones are not hurried. Exit 1 if such a link is still in use after a long message has crossed it."""
import subprocess, sys
done = subprocess.run([sys.argv[1] + "/build/weft", "soak", "--lossy", "--first", "300", "--seeds", "200"], capture_output=True, text=True)
broken = [line for line in (done.stdout + done.stderr).splitlines() if line.startswith("seed ")]
print("\n".join(broken))
sys.exit(1 if any("packets of data, and is held to be healthy" in line for line in broken) else 2 if done.returncode else 0)
