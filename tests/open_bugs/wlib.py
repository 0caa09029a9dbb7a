"""For the scripts: a ctypes binding of weft.h and a disposable fabric."""
import ctypes as C, os, re, shutil, subprocess, tempfile, time
NAMES = "OK PENDING INVALID REFUSED MISMATCH TIMED_OUT PEER_LOST ABORTED UNAVAILABLE STORAGE EXCLUDED".split()
F32, F64, BF16, F16, I32, I64, BYTES = range(7)
P, Z, I, D, S = C.c_void_p, C.c_size_t, C.c_int, C.c_double, C.c_char_p
L = None
def load(checkout):
    global L
    L = C.CDLL(os.path.join(checkout, "build/libweft.so"))
    for n, a in dict(connect=[S,P], disconnect=[P], alloc=[P,Z,P], free=[P,P], group_create=[P,S,I,I,P,D,P],
        group_destroy=[P], group_abort=[P,S], wait=[P,D], allreduce=[P,P,P,Z,I,I,I,P], reduce_scatter=[P,P,P,Z,I,I,P],
        allgather=[P,P,P,Z,I,P], broadcast=[P,P,Z,I,I,P], alltoall=[P,P,P,Z,I,P], barrier=[P,P],
        send=[P,P,Z,I,I,P], receive=[P,P,Z,I,I,P], send_file=[P,S,I,S,S,D,P], ask_file=[P,S,I,D,P]).items():
        getattr(L, "weft_" + n).argtypes = a
    L.weft_last_error.restype = S
    return L
class Err(Exception):
    def __init__(s, rc): s.name = NAMES[rc]; super().__init__(s.name + ": " + L.weft_last_error().decode(errors="replace"))
def ck(rc):
    if rc: raise Err(rc)
def ptr(a): return None if a is None else a.ctypes.data
class Req:
    def __init__(s, h, keep): s.h, s.keep = h, keep
    def wait(s, t=-1.0):
        rc = L.weft_wait(s.h, t); s.msg = "" if rc < 2 else L.weft_last_error().decode(errors="replace"); return NAMES[rc]
def start(fn, *args, keep=None):
    r = P(); ck(fn(*args, C.byref(r))); return Req(r, keep)
class Client:
    def __init__(s, sock, patience=0):
        s.h = P(); end = time.monotonic() + patience
        while (rc := L.weft_connect(sock.encode(), C.byref(s.h))) and time.monotonic() < end: time.sleep(.02)
        ck(rc)
    def alloc(s, n, dtype):
        import numpy as np
        p = P(); size = n * np.dtype(dtype).itemsize; ck(L.weft_alloc(s.h, size, C.byref(p)))
        return np.frombuffer((C.c_char * max(size, 8)).from_address(p.value), dtype, n)
    def free(s, a): ck(L.weft_free(s.h, a.ctypes.data))
    def join(s, gid, rank, hosts, timeout):
        g = P(); ck(L.weft_group_create(s.h, gid, rank, len(hosts), (I * len(hosts))(*hosts), timeout, C.byref(g))); return Group(g)
    def send_file(s, ident, to, path, name, timeout): return start(L.weft_send_file, s.h, ident.encode(), to, path.encode(), name.encode(), timeout)
    def ask(s, ident, to, timeout=5):
        o = (C.c_uint64 * 3)(); ck(L.weft_ask_file(s.h, ident.encode(), to, timeout, o))
        return ("UNKNOWN", "PARTIAL", "SAVED")[o[0] & 0xffffffff], o[1], o[2]
    def close(s): L.weft_disconnect(s.h)
def ty(a): return {"float32": F32, "float64": F64, "float16": F16, "int32": I32, "int64": I64, "uint8": BYTES}[a.dtype.name]
class Group:
    def __init__(s, h): s.h = h
    def allreduce(s, a, b, red=0, alg=0): return start(L.weft_allreduce, s.h, ptr(a), ptr(b), a.size, ty(a), red, alg, keep=(a, b))
    def reduce_scatter(s, a, b, red=0): return start(L.weft_reduce_scatter, s.h, ptr(a), ptr(b), b.size, ty(a), red, keep=(a, b))
    def allgather(s, a, b): return start(L.weft_allgather, s.h, ptr(a), ptr(b), a.size, ty(a), keep=(a, b))
    def alltoall(s, a, b, n): return start(L.weft_alltoall, s.h, ptr(a), ptr(b), n, ty(a), keep=(a, b))
    def broadcast(s, a, root): return start(L.weft_broadcast, s.h, ptr(a), a.size, ty(a), root, keep=a)
    def barrier(s): return start(L.weft_barrier, s.h)
    def send(s, a, to): return start(L.weft_send, s.h, ptr(a), a.size, ty(a), to, keep=a)
    def receive(s, a, frm): return start(L.weft_receive, s.h, ptr(a), a.size, ty(a), frm, keep=a)
    def close(s): L.weft_group_destroy(s.h)
class Fabric:
    """Its own directory, its own loopback address. Signals go only to pids whose command line names this directory."""
    def __init__(s, checkout, leaves=4, spines=4, per_leaf=2, rate="200Mbps", extra=(), prepare=None):
        s.weft = os.path.join(checkout, "build/weft"); s.leaves, s.spines, s.per_leaf = leaves, spines, per_leaf
        s.hosts = leaves * per_leaf; s.root = tempfile.mkdtemp(prefix="f", dir=os.environ.get("WEFT_TMP")); s.dir = s.root + "/fab"; s.mounts = []
        s.args = ["--leaves", leaves, "--spines", spines, "--hosts-per-leaf", per_leaf, "--link-rate", rate, "--cores", len(os.sched_getaffinity(0)), *extra]
    def __enter__(s):
        r = s.cli("up", *s.args); assert r.returncode == 0, r.stderr; return s
    def __exit__(s, *a):
        s.cli("down")
        for m in s.mounts: subprocess.run(["umount", "-l", m])
        if os.environ.get("WEFT_KEEP"): print("kept", s.root)
        else: shutil.rmtree(s.root, ignore_errors=True)
    def cli(s, *a): return subprocess.run([s.weft, *map(str, a), "--fabric", s.dir], capture_output=True, text=True)
    def fault(s, *a):
        r = s.cli("fault", *a); assert r.returncode == 0, (a, r.stdout, r.stderr); return r.stdout
    def sock(s, h): return f"{s.dir}/host{h}/socket"
    def state(s, h): return f"{s.dir}/host{h}/state"
    def client(s, h): return Client(s.sock(h), 10)
    def pid(s, node):
        pids = re.findall(r"event=started pid=(\d+)", open(f"{s.dir}/{node}/log", errors="replace").read())
        try:
            argv = open(f"/proc/{pids[-1]}/cmdline").read().split("\0")
            return int(pids[-1]) if s.dir in argv and node in argv else None
        except (OSError, IndexError): return None
    def signal(s, node, sig):
        p = s.pid(node)
        try:
            if p: os.kill(p, sig)
        except ProcessLookupError: return None
        return p
    def crashes(s): return [l for l in open(s.dir + "/launcher.log") if "ended with status" in l and "status 137" not in l]
def wait_all(reqs, t=-1.0): return [r.wait(t) for r in reqs]
