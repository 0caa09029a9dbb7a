"""A daemon that was frozen while a link was condemned sends data on that link when it wakes.

Promise broken: "Within 5 ms of a failure being detected, no sending host puts new packets on the failed link".
It lasts about a round trip, and the packets are sent again. A daemon that *starts* sends no data until a peer has told it the
state of the links, and the control shows that. One that wakes sends at once.

The capture is of host0's own cable, by docs/wire-format.md."""
import glob, os, signal, struct, subprocess, sys, time
import numpy as np
import wlib as W


def late_packets(kind):
    with W.Fabric(sys.argv[1], 3, 3, 2, "100Mbps") as f:
        requests = []
        for hosts in [0, 2], [1, 4]:
            gid, (a, b) = os.urandom(16), (f.client(h) for h in hosts)
            requests += [a.join(gid, 0, hosts, 20).send(a.alloc(16 << 20, np.int32), 1), b.join(gid, 1, hosts, 20).receive(b.alloc(16 << 20, np.int32), 0)]
        time.sleep(.5)
        f.fault(kind, "host0")
        f.fault("blackhole", "leaf0>spine1")
        time.sleep(2)
        assert any("link=leaf0>spine1 condition=blackholed" in open(log).read() for log in glob.glob(f.dir + "/host*/log"))
        capture = subprocess.Popen([f.weft, "capture", "host0>leaf0", "-s", "96", "-w", f.root + "/c", "--fabric", f.dir], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        capture.stderr.readline()
        f.fault("heal", "host0")
        time.sleep(2)
        capture.send_signal(signal.SIGINT); capture.communicate()
        blocks, at, by_spine = open(f.root + "/c", "rb").read(), 0, [0, 0, 0]
        while at + 12 <= len(blocks):
            kind_of_block, size = struct.unpack_from("<II", blocks, at)
            packet, at = blocks[at + 28:at + size], at + size
            if kind_of_block == 6 and packet[60] & 31 == 0 and packet[30] == 0x20: by_spine[packet[31]] += 1
        print(f"after {kind}: data packets by spine {by_spine}, of which spine1's link had been condemned over a second before")
        assert by_spine[0] > 100
        return by_spine[1]


try:
    W.load(sys.argv[1])
    assert late_packets("kill") == 0, "the control failed"
    verdict = 1 if any(late_packets("pause") for _ in range(3)) else 0
except Exception as error:
    print("set-up failed:", repr(error)); verdict = 2
sys.stdout.flush(); os._exit(verdict)
