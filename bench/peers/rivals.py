"""Times Gloo and Open MPI over kernel TCP, Weft over the same ECMP, and PyTorch over Gloo or Weft."""
import contextlib
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

from ip_fabric import ip_fabric
from measures import Outcome, busy_cpu_seconds, floor_seconds
from namespaces import Fabric, run

HERE = Path(__file__).resolve().parent

MPI_RING = {"coll_tuned_use_dynamic_rules": 1, "coll_tuned_allreduce_algorithm": 4}
MPI_EAGER = {"btl_tcp_eager_limit": 512 << 10, "btl_tcp_max_send_size": 512 << 10}
MPI_STRIPED = {"btl_tcp_links": 8, "btl_tcp_flags": "send,inplace,need-ack,need-csum",
               "btl_tcp_eager_limit": 32 << 10, "btl_tcp_rndv_eager_limit": 32 << 10,
               "btl_tcp_max_send_size": 32 << 10, "pml_ob1_send_pipeline_depth": 16,
               "pml_ob1_max_send_per_range": 8}
GLOO = {"gloo-ring": "ring", "gloo-hd": "hd"}
MPI = {"mpi-default": {}, "mpi-ring": MPI_RING, "mpi-ring-eager": MPI_RING | MPI_EAGER,
       "mpi-ring-striped": MPI_RING | MPI_STRIPED}
NAMES = [*GLOO, *MPI]
TORCH = {"torch-gloo": "gloo", "torch-weft": "weft"}
WEFT_ON_IP = {"weft-ip-ring": "ring", "weft-ip-auto": "auto"}
WITH_LANES = ["gloo-ring", "torch-weft"]

# What mpirun uses in place of ssh: it enters the host's namespace, under a host name of its own.
# Beside it lies a link to each namespace, named by the host's address.
ENTER_HOST = """#!/bin/sh
host=$1; shift
exec nsenter --net="$(dirname "$0")/$host" unshare --uts sh -c "hostname h$(echo $host | tr . -); $*"
"""


def compile_rank(folder: Path, name: str, *flags: str, compiler: str = "g++") -> None:
    run(compiler, "-std=c++17", "-O3", "-pthread", HERE / f"{name}.cc", *flags, "-o", folder / name)


def compile_weft_rank(folder: Path, weft: Path) -> None:
    library = weft.resolve().parent
    compile_rank(folder, "weft_rank", f"-I{HERE.parents[1]}/include", f"-L{library}", f"-Wl,-rpath,{library}", "-lweft")


def compile_ranks(folder, weft):
    compile_weft_rank(folder, weft)
    compile_rank(folder, "gloo_rank", "-lgloo")
    compile_rank(folder, "mpi_rank", "-DOMPI_SKIP_MPICXX", compiler="mpicxx")


def torch_command(name, fabric, host, arguments):
    command = ["env", "OMP_NUM_THREADS=1", f"WEFT_SOCKET={fabric.directory}/host{host}/socket",
               f"GLOO_SOCKET_IFNAME=leaf{host // fabric.options.hosts_per_leaf}",
               fabric.options.python, HERE / "torch_rank.py", *arguments, TORCH[name]]
    return fabric.inside(f"host{host}", *command)


def commands(name, fabric, hosts, programs, work, arguments):
    if name in TORCH:
        return [torch_command(name, fabric, host, [*arguments, rank, len(hosts)])
                for rank, host in enumerate(hosts)]
    if name in WEFT_ON_IP:
        return [fabric.inside(f"host{host}", programs / "weft_rank", *arguments, rank, "shared",
                              work / f"ip/host{host}/socket", WEFT_ON_IP[name], *hosts)
                for rank, host in enumerate(hosts)]
    if name in GLOO:
        return [fabric.inside(f"host{host}", programs / "gloo_rank", *arguments, rank, len(hosts),
                              GLOO[name], fabric.addresses[host], fabric.lanes or 1)
                for rank, host in enumerate(hosts)]
    for host in hosts:
        (work / fabric.addresses[host]).symlink_to(fabric.directory / f"host{host}" / "netns")
    (work / "enter").write_text(ENTER_HOST)
    (work / "enter").chmod(0o755)
    (work / "hosts").write_text("".join(f"{fabric.addresses[host]} slots=1\n" for host in hosts))
    settings = {"plm_rsh_agent": work / "enter", "plm_rsh_no_tree_spawn": 1, "routed": "direct",
                "orte_tmpdir_base": work, "rtc": "^hwloc", "pml": "ob1", "btl": "tcp,self",
                "oob_tcp_if_include": "10.0.0.0/9", "btl_tcp_if_include": "10.0.0.0/9",
                "mpi_yield_when_idle": 1, **MPI[name]}
    words = [word for setting in settings.items() for word in ("--mca", *setting)]
    return [fabric.inside("leaf0", "mpirun", "--allow-run-as-root", "--bind-to", "none", "--hostfile",
                          work / "hosts", "-n", len(hosts), *words, programs / "mpi_rank", *arguments)]


def finished_steps(work, ranks):
    """(the slowest rank's seconds, all correct) for each step that every rank has reported."""
    files = [work / f"rank{rank}" for rank in range(ranks)]
    reports = [file.read_text().split("\n")[:-1] if file.exists() else [] for file in files]
    return [(max(float(line.split()[0]) for line in step), all(line[-1] == "1" for line in step))
            for step in zip(*reports)]


def follow(options, size, fabric, processes, work):
    """Watches the ranks' reports until they end, and injects the fault on the way."""
    outcome, steps, fault = Outcome(), [], options.fault
    deadline = time.monotonic() + 60 + options.patience
    while len(steps) <= options.steps and outcome.status == "ok":
        time.sleep(0.05)
        failed = any(process.poll() for process in processes)
        before = len(steps)
        steps = finished_steps(work, len(fabric.addresses) * options.ranks_per_host)
        if len(steps) > before:
            if before == 0:
                cpu_after_warm_up = busy_cpu_seconds()
            if fault and (fault == "loss" or len(steps) > 2):
                time.sleep(0 if fault == "loss" else floor_seconds(options, size) / 2)
                fabric.inject(fault)
                fault = None
            deadline = time.monotonic() + options.patience
        elif failed or time.monotonic() > deadline:
            outcome.status = "failed" if failed else "hung"
            print((work / "log").read_text()[-2000:], end="", file=sys.stderr)
    if outcome.status == "ok":
        outcome.cpu_s = busy_cpu_seconds() - cpu_after_warm_up
    if not all(correct for _, correct in steps):
        outcome.status = "wrong"
    outcome.steps_s = [seconds for seconds, _ in steps[1:]]
    return outcome


def start_weft_on_ip(fabric: Fabric, directory: Path) -> contextlib.AbstractContextManager[list[Path]]:
    options = fabric.options
    hosts = {address + ("" if options.bare_list else f"@rack{host // options.hosts_per_leaf}"): fabric.inside(f"host{host}")
             for host, address in enumerate(fabric.addresses)}
    rate = [] if options.unshaped or options.bare_list else ["--link-rate", f"{options.mbps}Mbps"]
    # Hosts and switches share this machine's cores, so packets cross in runs as long as `weft up` chose for it.
    run_length = tomllib.loads((fabric.directory / "cluster.toml").read_text())["network"]["run_length"]
    return ip_fabric(options.weft, directory, hosts, *rate, "--lanes", 1, "--run-length", run_length)


def measure(name, options, size, ranks, programs, lanes):
    """One run, with new connections and so new hashes. `ranks` lists host numbers in rank order."""
    with tempfile.TemporaryDirectory() as folder, Fabric(options, lanes=lanes) as fabric, contextlib.ExitStack() as stack:
        work = Path(folder)
        fabric.add_ecmp()
        if name in WEFT_ON_IP:
            stack.enter_context(start_weft_on_ip(fabric, work / "ip"))
        ranks = [host for host in ranks for _ in range(options.ranks_per_host)]
        with open(work / "log", "w") as log:
            processes = [
                subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
                for command in commands(name, fabric, ranks, programs, work, [work, size, options.steps])]
        outcome = follow(options, size, fabric, processes, work)
        fabric.stop_processes()
        for process in processes:
            process.wait()
        return outcome
