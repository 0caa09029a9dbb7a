"""Whoever lacks the token gets nothing from the controller's port, even by listening there."""
import contextlib
import http.client
import json
import shutil
import threading
import time
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from fabrics import PATIENCE, Fabric
from operating import free_address, page_of, request, status_of, wait_for_status


def address_of(fabric):
    page = urllib.parse.urlparse(page_of(fabric))
    return page.hostname, page.port


def send(address, method, path, headers, body):
    with contextlib.closing(http.client.HTTPConnection(*address, timeout=PATIENCE)) as connection:
        connection.request(method, path, body, headers)
        reply = connection.getresponse()
        return reply.status, dict(reply.headers), reply.read()


@contextlib.contextmanager
def listening(address, answer):
    """Gives the list of requests, each as the arguments of send() and of `answer`."""
    heard = []

    class Listener(BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            heard.append((self.command, self.path, dict(self.headers), body))
            status, headers, reply = answer(*heard[-1])
            self.send_response(status)
            for name, value in (headers | {"content-length": len(reply)}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply)

        do_POST = do_GET

        def log_message(self, *_):
            pass

    class BesideTheHolder(ThreadingHTTPServer):
        allow_reuse_port = True

    with BesideTheHolder(address, Listener) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield heard
        finally:
            server.shutdown()


def test_an_impostor_gets_neither_the_token_nor_an_order(fabric):
    address, token = address_of(fabric), (fabric.directory / "token").read_text().strip()
    fabric.run("fault", "kill", "controller")
    wait_for_status(fabric, lambda status: not status["controller"]["serving"], "its death")
    with listening(address, lambda *_: (200, {}, b'{"serving": true, "confirmed": true}')) as heard:
        drain = fabric.run("drain", "spine0", "--timeout", "0s", "--json", status=None)
    assert heard and token not in repr(heard)
    assert {method for method, *_ in heard} == {"GET"}
    assert drain.returncode == 1 and "has not shown" in drain.stderr


def test_an_impostor_is_named_and_not_believed(fabric):
    address, well = address_of(fabric), status_of(fabric) | {"problems": []}
    for node in "controller", "host3":
        fabric.run("fault", "kill", node)
    wait_for_status(fabric, lambda status: not status["controller"]["serving"], "its death")

    def repeat(_, path, *__):
        return 200, {}, json.dumps(well["controller"] if path == "/api/controller" else well).encode()

    with listening(address, repeat):
        status = json.loads(fabric.run("status", "--json", status=1).stdout)
        holders = json.loads(fabric.run("key", "--json", status=1).stdout)["holders"]
    assert not status["controller"]["serving"]
    kinds = {problem["subject"]: problem["kind"] for problem in status["problems"]}
    assert "host3" in kinds and kinds["controller"] == "unproven_controller"
    assert "controller" in holders["unknown"]


@pytest.mark.needs_switches("it drains one")
def test_an_order_that_is_overheard_is_good_once_and_for_nothing_else(fabric, tmp_path):
    address = address_of(fabric)
    # An operator whose file gives the controller the address of a relay.
    relay = free_address().split(":")[0], address[1]
    operator = Fabric(fabric.program, tmp_path / "operator")
    operator.directory.mkdir(0o700)
    for name in "key", "token":
        shutil.copy2(fabric.directory / name, operator.directory)
    (operator.directory / "cluster.toml").write_text(
        (fabric.directory / "cluster.toml").read_text().replace(address[0], relay[0]))

    def hold_back_orders(method, *rest):
        return send(address, method, *rest) if method == "GET" else (200, {}, b'{"confirmed": true}')

    with listening(relay, hold_back_orders) as heard:
        for _ in range(2):
            assert "gave no answer" in operator.run("drain", "spine0", "--json", status=1).stderr
    (method, path, headers, body), spare = [order for order in heard if order[0] == "POST"]
    assert send(address, method, "/api/undrain", headers, body)[0] == 401
    assert send(address, method, path, headers, body.replace(b"spine0", b"spine1"))[0] == 401
    assert send(address, method, path, headers, body)[0] == 200
    fabric.run("undrain", "spine0")
    assert send(address, method, path, headers, body)[0] == 401

    epoch = status_of(fabric)["controller"]["epoch"]
    fabric.run("fault", "kill", "controller")
    fabric.run("fault", "heal", "controller")
    wait_for_status(fabric, lambda status: status["controller"]["epoch"] > epoch, "the restart")
    assert send(address, *spare)[0] == 401
    assert status_of(fabric)["drains"] == []


def test_a_shared_fabric_takes_no_order_that_bears_the_token(make_fabric):
    """So no script that works there can hand the token to a tenant who listens on the port."""
    fabric = make_fabric("--shared")
    bearer = {"Authorization": "Bearer " + (fabric.directory / "token").read_text().strip()}
    assert send(address_of(fabric), "POST", "/api/drain", bearer, b'{"target": "spine0"}')[0] == 401
    assert status_of(fabric)["drains"] == []
    fabric.run("drain", "spine0")


def test_strangers_have_the_hosts_asked_at_most_once_a_second(fabric):
    page, began = page_of(fabric), time.monotonic()
    for _ in range(3):
        assert request(page + "api/status?fresh=1")[0] == 200
    assert time.monotonic() - began >= 2
