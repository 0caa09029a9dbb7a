"""Promised: a machine with a wrong `salt` moves no file.

A fabric of host0 and host2 has grown by host1 and host3. The controller, host0 and host2 restart with a salt that was never used,
while the other two run with the right one. The controller alone has its cabling.toml from before the growth. In the control it has the new one."""
import secrets
import time

from operatorlib import FILES, Site, dot, verdict

HOSTS = [f"host{n}" for n in range(4)]
MISTAKEN = ["controller", "host0", "host2"]


def plan(hosts: list[int]) -> str:
    return dot([(f"host{h}", f"leaf{h // 2}") for h in hosts] + [(f"leaf{leaf}", f"spine{spine}") for leaf in (0, 1) for spine in (0, 1)])


def trial(checkout: str, is_stale: bool) -> bool:
    with Site(checkout) as s:
        s.init(plan=plan([0, 2]))
        s.bring_up(MISTAKEN[1:])
        smaller = open(s.dir() + "/cabling.toml").read()
        s.update(plan([0, 1, 2, 3]))
        for host in HOSTS:
            s.install(host, ["cabling.toml"] if host in MISTAKEN else FILES)
        s.cli("cabling", "apply", "--timeout", "1s")
        s.start("host1")
        s.start("host3")
        s.wait_in_sync(4)
        s.must("send", s.write("weights", b"saved"), "--from", "host0", "--to", "host2", "--as", "weights", on="host0")
        if is_stale:
            s.write("controller/cabling.toml", smaller)
        salt = secrets.token_hex(32)
        for machine in MISTAKEN:
            s.write(machine + "/salt", salt)
            s.restart(machine)
        time.sleep(5)
        held, sent = s.received("host2", "weights"), s.send("host0", "host2", "new", b"n", "new", "--timeout", "2s").returncode
        print(f"  weights on host2: {held}; a send exits with {sent}")
        return held != b"saved" or sent == 0


verdict(trial)
