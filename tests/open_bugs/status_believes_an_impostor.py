"""`weft status` believes whatever listens on the port of a controller that is down, though it proves nothing.

A host is stopped, and a listener without the token repeats an earlier status. In the control nothing listens."""
import json
import sys
import threading
import urllib.parse
from http.server import BaseHTTPRequestHandler, HTTPServer

import sitelib


class Impostor(BaseHTTPRequestHandler):
    def do_GET(self):
        reply = json.dumps(well["controller"] if self.path == "/api/controller" else well).encode()
        self.send_response(200)
        self.send_header("content-length", len(reply))
        self.end_headers()
        self.wfile.write(reply)


with sitelib.Site(sys.argv[1], near=0, far=3) as site:
    well = site.status() | {"problems": []}
    page = urllib.parse.urlparse(well["controller"]["page"])
    site.stop("controller")
    site.stop("far")

    def names_the_host():
        return any(problem["subject"] == "far" for problem in site.status()["problems"])

    if not names_the_host():
        sys.exit(2)
    threading.Thread(target=HTTPServer((page.hostname, page.port), Impostor).serve_forever, daemon=True).start()
    sys.exit(not names_the_host())
