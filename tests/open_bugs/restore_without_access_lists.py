"""A shared host's state is restored by plain `tar`, which keeps no access lists. A tenant's NEW file, into a subfolder that it had before, is called saved, but the tenant
can neither read nor remove it. Control: restored by `cp -a`. Needs root."""
import os, shutil, subprocess, sys
sys.path.insert(0, sys.argv[1] + "/tests/open_bugs")
from wlib import Fabric
def case(restore):
    with Fabric(sys.argv[1], 2, 2, 1, extra=["--shared"]) as f:
        os.chmod(f.root, 0o755); shutil.copy(f.weft, f.root + "/weft")
        tenant = lambda *a: subprocess.run(a, user=4242, group=4242, extra_groups=[], env={"WEFT_SOCKET": f.sock(0)}, capture_output=True).returncode
        send = lambda name: tenant(f.root + "/weft", "send", "/etc/passwd", "--to", "host1", "--as", name)
        assert send("run/step1") == 0; f.cli("down")
        subprocess.run(f"mv state old && {restore} && rm -r old", shell=True, check=True, cwd=f.dir + "/host1"); f.cli("up")
        sent = send("run/step2"); path = f.state(1) + "/users/4242/run/step2"; read, removed = tenant("/bin/cat", path), tenant("/bin/rm", "-f", path)
        print(restore, "-> send exits", sent, "cat", read, "rm", removed); return sent == 0 and read != 0
sys.exit(2 if case("cp -a old state") else int(case("mkdir state && tar -C old -c . | tar -C state -x")))
