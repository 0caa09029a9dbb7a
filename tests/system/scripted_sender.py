"""An application that follows a script of sends to host3, and prints what it does and is told as it goes."""
import json
import os
import sys
import time
from pathlib import Path

from c_api import FILE_CANCELLED, OK, Failure, Library, Request


def say(event: str, identity: str) -> None:
    os.write(1, f"{identity} {event} {time.monotonic()}\n".encode())


def look_at(identity: str, request: Request, seconds: float) -> None:
    try:
        if request.wait(seconds) == OK:
            say("saved", identity)
    except Failure:
        say("raised", identity)


def main(library: Library, sources: Path, timeout: float, script: list[list[str]]) -> None:
    client = library.connect(os.environ["WEFT_SOCKET"])
    requests: dict[str, Request] = {}
    print(flush=True)
    input()
    for step, identity, name in script:
        try:
            if step == "send":
                say("called", identity)
                requests[identity] = client.send_file(identity, 3, sources / identity, name, timeout)
                say("sent", identity)
            elif step == "wait" and identity in requests:
                look_at(identity, requests.pop(identity), -1.0)
            elif step == "cancel":
                say("unwanted", identity)
                say("cancelled" if client.cancel_file(identity, 3, timeout).state == FILE_CANCELLED else "saved", identity)
            elif step == "flush" and library.raw.weft_flush_files(client.handle, -1.0) != OK:
                while requests:
                    look_at(*requests.popitem(), 0.0)
            elif step == "close":
                client.close()
        except Failure:
            say("raised", identity)


main(Library(sys.argv[1]), Path(sys.argv[2]), float(sys.argv[3]), json.loads(sys.argv[4]))
