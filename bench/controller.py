#!/usr/bin/env python3
"""Measures the control plane on real processes.

  size       The controller's CPU, and how soon all hosts are back after its restart.
  telemetry  A scenario's slowdown and CPU, in turn with telemetry off and with it watched.
"""
import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Fabric:
    def __init__(self, weft, directory, options):
        self.weft, self.directory = weft, Path(directory)
        self.launcher = subprocess.Popen(
            [weft, "up", "--foreground", "--fabric", directory, *map(str, options)],
            stdout=subprocess.PIPE, text=True)
        self.page = re.search(r"http://\S+/", "".join(self.launcher.stdout.readline() for _ in "12"))[0]

    def close(self):
        self.launcher.terminate()
        self.launcher.wait()

    def run(self, *arguments):
        """Returns how many seconds the command took."""
        start = time.monotonic()
        subprocess.run([self.weft, *arguments, "--fabric", self.directory], stdout=subprocess.DEVNULL)
        return time.monotonic() - start

    def get(self, path):
        with contextlib.suppress(OSError):
            return HTTP.open(self.page + path, timeout=30).read()
        return b"{}"

    def pids(self):
        return [int(pid) for children in Path(f"/proc/{self.launcher.pid}/task").glob("*/children")
                for pid in children.read_text().split()]

    def controller(self):
        return next(pid for pid in self.pids() if b"\0controller\0" in Path(f"/proc/{pid}/cmdline").read_bytes())

    @contextlib.contextmanager
    def watched(self):
        """As by an open page and by Prometheus, each asking once a second."""
        stop = threading.Event()

        def watch():
            while not stop.wait(1):
                self.get("api/status")
                self.get("metrics")

        threading.Thread(target=watch, daemon=True).start()
        yield
        stop.set()


@contextlib.contextmanager
def running_fabric(weft, *options):
    with tempfile.TemporaryDirectory() as folder:
        with contextlib.closing(Fabric(weft, f"{folder}/fabric", options)) as fabric:
            yield fabric


def cpu_seconds(pids):
    ticks = sum(int(field) for pid in pids for field in Path(f"/proc/{pid}/stat").read_text().split()[13:15])
    return ticks / os.sysconf("SC_CLK_TCK")


def cores_used(pids, seconds=10):
    before = cpu_seconds(pids)
    time.sleep(seconds)
    return (cpu_seconds(pids) - before) / seconds


def measure_size(arguments):
    with running_fabric(arguments.weft, "--scenario", arguments.scenario) as fabric:
        hosts = json.loads(fabric.get("api/controller"))["members"]
        controller = [fabric.controller()]
        print(f"{hosts} hosts; bringing them in cost the controller {cpu_seconds(controller):.2f} CPU-s")
        print(f"controller cores: {cores_used(controller):.3f} gathering telemetry", end="")
        with fabric.watched():
            print(f", {cores_used(controller):.3f} watched as well")
        memory = re.search(r"VmHWM:\s*(.*)", Path(f"/proc/{controller[0]}/status").read_text())[1]
        print(f"memory {memory}; status {fabric.run('status'):.2f} s; undrain after a drain of "
              f"{fabric.run('drain', 'spine0'):.2f} s: {fabric.run('undrain', 'spine0'):.2f} s")
        for disk in ([], ["--disk", "empty"]):
            fabric.run("fault", "kill", "controller", *disk)
            start = time.monotonic()
            fabric.run("fault", "heal")
            while json.loads(fabric.get("api/controller")).get("hosts_in_sync") != hosts:
                time.sleep(0.01)
            print(f"restart with {'an empty' if disk else 'its'} disk: all back in "
                  f"{time.monotonic() - start:.2f} s, {cpu_seconds([fabric.controller()]):.2f} CPU-s")


def measure_telemetry(arguments):
    for period in ["0s", "1s"] * arguments.repeats:
        with running_fabric(arguments.weft, "--scenario", arguments.scenario, "--telemetry", period) as fabric:
            path, nodes = fabric.directory / "result.json", fabric.pids()
            with fabric.watched() if period != "0s" else contextlib.nullcontext():
                fabric.run("run", arguments.scenario, "--json", path)
            job = json.loads(path.read_text())["jobs"][0]
            print(f"telemetry {'off' if period == '0s' else 'on '}: slowdown p50 {job['p50_slowdown']:.3f}, "
                  f"p99 {job['p99_slowdown']:.3f}; nodes used {cpu_seconds(nodes):.1f} CPU-s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["size", "telemetry"])
    parser.add_argument("weft", type=Path)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--repeats", type=int, default=1, help="of each setting of telemetry")
    arguments = parser.parse_args()
    (measure_size if arguments.what == "size" else measure_telemetry)(arguments)


if __name__ == "__main__":
    main()
