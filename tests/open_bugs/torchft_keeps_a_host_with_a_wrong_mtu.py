"""Under torchft, a host whose cable drops only large packets stops all training for as long as that lasts.

Three replicas on three leaves. The roll call sends only small packets, so nobody stays away.
The control is that cable down altogether. Runs python/examples/train_torchft.py."""
import os, socket, subprocess, sys, time
import torchjob


def steps_under(fabric, *faults):
    with socket.socket() as probe: probe.bind(("127.0.0.1", 0)); address = f"127.0.0.1:{probe.getsockname()[1]}"
    logs = [f"{fabric.root}/replica{index}" for index in range(3)]
    def steps(among, since=0):
        lines = [line.split() for line in open(logs[1], errors="replace") if line.startswith("step ") and line.endswith("\n")]
        return sum(int(words[3]) == among and float(words[9]) > since for words in lines)
    lighthouse = [os.path.dirname(sys.executable) + "/torchft_lighthouse", "--min_replicas=2", f"--bind={address}", "--join_timeout_ms=1000"]
    processes = [subprocess.Popen(lighthouse, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)]
    try:
        for index, host in enumerate([0, 2, 4]):
            env = dict(os.environ, WEFT_SOCKET=fabric.sock(host), TORCHFT_LIGHTHOUSE=f"http://{address}", OMP_NUM_THREADS="1", PYTHONDONTWRITEBYTECODE="1", PYTHONPATH=fabric.root + "/site")
            with open(logs[index], "w") as log:
                processes.append(subprocess.Popen([sys.executable, sys.argv[1] + "/python/examples/train_torchft.py", f"--replica={index}", "--steps=1000000"], env=env, stdout=log, stderr=log))
        end = time.monotonic() + 90
        while steps(3) < 3: assert time.monotonic() < end, open(logs[1]).read()[-2000:]; time.sleep(.2)
        for fault in faults: fabric.fault(*fault)
        since = time.time()
        while steps(2, since) < 3 and time.time() < since + 40: time.sleep(.2)
        print(faults, f": {steps(2, since)} steps in {time.time() - since:.0f} s")
        return steps(2, since)
    finally:
        for process in processes: process.kill(); process.wait()
        fabric.fault("heal")


def is_broken(fabric):
    assert steps_under(fabric, ("down", "host4-leaf2")) >= 3, "the control failed"
    return steps_under(fabric, ("blackhole", "host4-leaf2", "--over", "1000B")) < 3


torchjob.main(is_broken, leaves=3)
