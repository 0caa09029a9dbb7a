"""What is in etcd is not lost to a late request or to an upgrade."""
import base64
import hmac
import json
import shutil
import signal
import subprocess
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from fabrics import Fabric, make_like_an_old_release, wait_for
from operating import free_address, page_of, request, status_of
from test_controller import etcd  # noqa: F401
from test_hung_disks import disks, shim  # noqa: F401


def encode(text):
    return base64.b64encode(text.encode()).decode()


def call(etcd, method, **fields):
    return json.loads(request(f"{etcd.url}/v3/{method}", json.dumps(fields).encode())[1])


def entries(etcd):
    found = call(etcd, "kv/range", key=encode("weft/"), range_end=encode("weft0")).get("kvs", [])
    return {base64.b64decode(entry["key"]).decode(): entry for entry in found}


@pytest.fixture
def recorder(etcd):
    """Passes requests on to etcd, and keeps the transactions."""
    class Relay(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["content-length"]))
            if self.path.endswith("txn"):
                server.transactions.append(body)
            status, reply = request(etcd.url + self.path, body)
            if b'"LEASE"' in body and server.loses_replies:
                return
            self.send_response(status or 503)
            self.send_header("content-length", len(reply))
            self.end_headers()
            self.wfile.write(reply.encode())

        def log_message(self, *_):
            pass

    host, port = free_address().split(":")
    with ThreadingHTTPServer((host, int(port)), Relay) as server:
        server.url, server.transactions, server.loses_replies = f"http://{host}:{port}", [], False
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_a_save_that_arrives_late_replaces_nothing(etcd, recorder, make_fabric):
    fabric = make_fabric("--etcd", recorder.url, spines=3)
    fabric.run("drain", "spine0")
    late = [body for body in recorder.transactions if b'"LEASE"' in body]
    fabric.run("drain", "spine1")
    assert late
    for body in late:
        assert not json.loads(request(etcd.url + "/v3/kv/txn", body)[1]).get("succeeded")


def test_an_apply_whose_save_is_unanswered_is_unconfirmed_and_can_be_repeated(
        recorder: ThreadingHTTPServer, make_fabric: Callable[..., Fabric], tmp_path: Path) -> None:
    fabric = make_fabric("--etcd", recorder.url)
    (tmp_path / "plan.dot").write_text(fabric.run("cabling", "show").stdout)
    fabric.run("cabling", "update", tmp_path / "plan.dot")

    def is_unconfirmed() -> bool:
        """A controller that is starved of its lease refuses before it saves."""
        page_of(fabric)
        recorder.loses_replies = True
        outcome = fabric.run("cabling", "apply", "--timeout", "100s", status=None)
        recorder.loses_replies = False
        assert outcome.returncode in (1, 4)
        return outcome.returncode == 4

    assert any(is_unconfirmed() for _ in range(5))
    wait_for(lambda: fabric.run("cabling", "apply", status=None).returncode == 0, "the second run")


def test_status_names_an_etcd_that_hangs(etcd, make_fabric):
    """With three endpoints, each try takes longer than `weft status` waits for a controller."""
    fabric = make_fabric("--etcd", ",".join([etcd.url] * 3))
    etcd.send_signal(signal.SIGSTOP)
    try:
        wait_for(lambda: "cannot use etcd" in json.dumps(status_of(fabric)), "etcd to be named")
        for _ in range(4):
            assert "cannot use etcd" in json.dumps(status_of(fabric))
    finally:
        etcd.send_signal(signal.SIGCONT)


def test_a_new_fabric_that_is_given_the_last_ones_key_has_its_own_record(etcd: subprocess.Popen,
                                                                        make_fabric: Callable[..., Fabric]) -> None:
    earlier = make_fabric("--etcd", etcd.url)
    earlier.run("drain", "spine1")
    earlier.run("down")
    fabric = make_fabric("--etcd", etcd.url)
    fabric.run("down")
    shutil.copy(earlier.directory / "key", fabric.directory)
    fabric.up()
    assert status_of(fabric)["drains"] == []


def test_the_record_is_taken_over_from_the_first_release(etcd, make_fabric):
    fabric = make_fabric("--etcd", etcd.url)
    fabric.run("drain", "spine1")
    fabric.run("down")
    make_like_an_old_release(fabric.directory)
    key = bytes.fromhex((fabric.directory / "key").read_text())
    former = "weft/" + hmac.digest(key, b"name in etcd", "sha256").hex()[:16]
    [record] = [entry for name, entry in entries(etcd).items() if name.endswith("/config")]
    call(etcd, "kv/deleterange", key=record["key"])
    call(etcd, "kv/put", key=encode(former + "/config"), value=record["value"])
    for state in fabric.directory.glob("host*/state"):
        shutil.rmtree(state)

    fabric.up()
    assert status_of(fabric)["drains"] == ["spine1"]


def test_a_leader_does_not_need_the_fabrics_directory(etcd, shim, disks, make_fabric, monkeypatch):
    """It may be on a shared disk that hangs."""
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(shim))
        environment.setenv("HANGING_DISK", str(disks.folder))
        fabric = make_fabric("--etcd", etcd.url)
    (disks.folder / "controllers").touch()
    disks.hang(fabric.directory / "new-fabric")
    try:
        fabric.run("drain", "spine1", "--timeout", "100s")
    finally:
        disks.mend()
    assert not disks.lines("waiting")
