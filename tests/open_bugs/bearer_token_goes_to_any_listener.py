"""A script that sends `Authorization: Bearer` gives the token to whatever listens on a stopped controller's port, and the
header works when the controller is back.

See journal/s3-the-token-went-to-any-listener.md. In the control it is `weft drain` that reaches the listener.
"""
import http.server, json, threading, urllib.parse, urllib.request
from operatorlib import Site, verdict


def drain(page, authorization):
    request = urllib.request.Request(page + "api/drain", json.dumps({"target": "spine0"}).encode(), {"Authorization": authorization})
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20).status == 200
    except OSError:
        return False


def trial(checkout, sends_bearer):
    heard = []

    class Listener(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(self.headers["Authorization"])
        do_POST = do_GET

    with Site(checkout) as site:
        site.init()
        site.bring_up([f"host{number}" for number in range(4)])
        page = json.loads(site.cli("status", "--json").stdout)["controller"]["page"]
        site.stop("controller")
        address = urllib.parse.urlparse(page)
        with http.server.HTTPServer((address.hostname, address.port), Listener) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            if sends_bearer:
                drain(page, "Bearer " + open(site.dir() + "/token").read().strip())
            else:
                site.cli("drain", "spine0", "--timeout", "1s")
            server.shutdown()
        site.start("controller")
        site.wait_in_sync(4)
        return drain(page, heard[0])


verdict(trial)
