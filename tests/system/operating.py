"""What the tests of the controller and of the operators' tools share."""
import json
import random
import re
import subprocess
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

import numpy as np

from c_api import OK, RING, SUM, Library
from fabrics import PATIENCE, wait_for

PROMETHEUS = Path(__file__).resolve().parents[2] / "deploy/prometheus"


class Job:
    """Ranks that repeat a checked all-reduce through the C API. Rank r is on hosts[r]."""

    def __init__(self, fabric, hosts, count=1 << 18):
        self.library = Library(fabric.program.with_name("libweft.so"))
        self.count = count
        self.steps = 0
        self.lateness = {}  # By rank: how long it dawdles before each step.
        self._stopping = False
        self._error = None
        self._groups = self.library.form(fabric, hosts, PATIENCE)
        self._thread = threading.Thread(target=self._repeat, daemon=True)

    def enter(self, rank):
        """Starts one rank's next step, and returns a function that finishes and checks it."""
        ranks, step = len(self._groups), self.steps
        tensor = np.full(self.count, step + rank, np.float32)
        reduction = self._groups[rank].allreduce(tensor, tensor, SUM, RING)

        def finish():
            assert reduction.wait(PATIENCE) == OK
            assert (tensor == step * ranks + sum(range(ranks))).all()

        return finish

    def step(self):
        entered = []
        for rank in sorted(range(len(self._groups)), key=lambda rank: rank in self.lateness):
            time.sleep(self.lateness.get(rank, 0))
            entered.append(self.enter(rank))
        for finish in entered:
            finish()
        self.steps += 1

    def _repeat(self):
        try:
            while not self._stopping:
                self.step()
        except Exception as error:
            self._error = error

    def advance(self, steps=2):
        """Waits until that many more steps have succeeded."""
        goal = self.steps + steps
        wait_for(lambda: self.steps >= goal or self._error, "the job's steps")
        if self._error:
            raise self._error

    def close(self):
        self.library.close()

    def __enter__(self):
        self._thread.start()
        self.advance(1)
        return self

    def __exit__(self, *_):
        self._stopping = True
        self._thread.join()
        self.close()
        if self._error:
            raise self._error


def status_of(fabric):
    return json.loads(fabric.run("status", "--json", status=None).stdout)


def wait_for_status(fabric, condition, what):
    """Returns the first status that meets the condition."""
    return wait_for(lambda: condition(status := status_of(fabric)) and status, what)


def path_states(fabric, source, destination):
    """By spine: the state of the path between two hosts, as the sender sees it."""
    trace = json.loads(fabric.run("trace", source, destination, "--json", status=None).stdout)
    return {path["segments"][1]: path["state"] for path in trace.get("paths", [])}


def page_of(fabric):
    """The address of the leading controller's page, ending in a slash."""
    return wait_for(lambda: status_of(fabric)["controller"].get("page"), "a controller")


def request(url, body=None, headers=None):
    """Returns the HTTP status and the text of the reply; None and "" if nobody listens."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, body, headers or {}), timeout=PATIENCE) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return None, ""


def free_address():
    """A port on a loopback address drawn at random, so that tests can run side by side."""
    return f"127.{random.randrange(1, 255)}.{random.randrange(255)}.{random.randrange(1, 255)}:12379"


def start_prometheus(fabric, tmp_path):
    """Has it scrape the fabric's controller. Returns a function that gives a query's results."""
    page, address = page_of(fabric), free_address()
    configuration = (PROMETHEUS / "prometheus.yml").read_text().replace("15s", "500ms")
    configuration = configuration.replace("alerts.yml", str(PROMETHEUS / "alerts.yml"))
    configuration = re.sub(r"127\.0\.0\.1:\d+", urllib.parse.urlparse(page).netloc, configuration)
    (tmp_path / "prometheus.yml").write_text(configuration)
    fabric.spawn("prometheus", f"--config.file={tmp_path}/prometheus.yml",
                 f"--storage.tsdb.path={tmp_path}/series", f"--web.listen-address={address}",
                 stderr=subprocess.DEVNULL)

    def query(expression):
        code, text = request(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}")
        return code == 200 and json.loads(text)["data"]["result"]

    return query
