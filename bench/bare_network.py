#!/usr/bin/env python3
"""Loads the network between machines as a fabric would, with plain UDP and nothing of Weft, and
prints how much it lost and how long it held datagrams. That tells which link rate it can carry.

    bench/bare_network.py echo                      # on each spine's machine
    bench/bare_network.py send 1800 SPINE...        # then on each leaf's, at once: Mb/s in all
"""
import argparse
import select
import socket
import struct
import time

STAMP = struct.Struct("d")
TICK = 0.0005  # About how often a switch process sends to each neighbour.
LONGEST_ECHO = 1.0
SO_SNDBUFFORCE, SO_RCVBUFFORCE = 32, 33


def open_socket(port):
    """Its buffers are large, as far as we are allowed, so that any loss is the network's."""
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    for forced, plain in (SO_SNDBUFFORCE, socket.SO_SNDBUF), (SO_RCVBUFFORCE, socket.SO_RCVBUF):
        try:
            udp.setsockopt(socket.SOL_SOCKET, forced, 32 << 20)
        except PermissionError:
            udp.setsockopt(socket.SOL_SOCKET, plain, 32 << 20)
    udp.bind(("", port))
    return udp


def echo(options):
    udp = open_socket(options.port)
    while True:
        udp.sendto(*udp.recvfrom(65536))


def send(options):
    udp = open_socket(0)
    padding = bytes(int(options.megabits * 1e6 / 8 * TICK / len(options.machines)))
    due = time.monotonic()
    last_send = due + options.seconds
    sent, round_trips = 0, []
    while (now := time.monotonic()) < last_send + LONGEST_ECHO:
        if due <= min(now, last_send):
            for machine in options.machines:
                udp.sendto(STAMP.pack(now) + padding, (machine, options.port))
            sent += len(options.machines)
            due += TICK
        pause = max(due - time.monotonic(), 0) if due <= last_send else TICK
        while select.select([udp], [], [], pause)[0]:
            round_trips.append(time.monotonic() - STAMP.unpack_from(udp.recv(65536))[0])
            pause = 0
    if not round_trips:
        raise SystemExit("nothing came back: run `echo` on those machines first")
    round_trips.sort()
    median, p99, longest = (1e3 * round_trips[int(part * (len(round_trips) - 1))] for part in (0.5, 0.99, 1))
    print(f"{options.megabits:g} Mb/s: lost {1 - len(round_trips) / sent:.1%}; round trip {median:.1f} ms, "
          f"p99 {p99:.1f}, longest {longest:.0f}; used {time.process_time() / options.seconds:.0%} of a core")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--port", type=int, default=9100)
    roles = parser.add_subparsers(required=True)
    roles.add_parser("echo").set_defaults(role=echo)
    sender = roles.add_parser("send")
    sender.add_argument("megabits", type=float)
    sender.add_argument("machines", nargs="+")
    sender.add_argument("--seconds", type=float, default=10)
    sender.set_defaults(role=send)
    options = parser.parse_args()
    options.role(options)


if __name__ == "__main__":
    main()
