"""Several users share a fabric. Mallory tries to reach what is Alice's, and to leave her no room.

A daemon knows a client by the effective user that connected, so most tests only change theirs for a
moment. tests/service repeats the essentials with whole processes, and a daemon without privilege.
"""
import contextlib
import os
import resource
import shutil
import socket
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import local_protocol as protocol
from c_api import (FILE_CANCELLED, FILE_SAVED, FILE_UNKNOWN, INVALID, OK, PENDING, TIMED_OUT, Failure, Library, check_sum,
                   failure_of, wait_all)
from fabrics import PATIENCE, Fabric, wait_for
from local_protocol import INPUT, OUTPUT, SUCCEEDED, RawClient

ALICE, MALLORY = 2001, 2002
PING = struct.pack("I", protocol.PING)

pytestmark = [pytest.mark.sanitized,
              pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")]


@contextlib.contextmanager
def acting_as(user):
    os.setegid(user)
    os.seteuid(user)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)


def succeeds_as(user, *command):
    return subprocess.run(command, user=user, group=user, extra_groups=[],
                          capture_output=True).returncode == 0


@pytest.fixture
def folder():
    """Unlike tmp_path, other users can enter it."""
    path = Path(tempfile.mkdtemp())
    path.chmod(0o755)
    yield path
    shutil.rmtree(path)


@pytest.fixture
def fabric(program, folder, request):
    shared = Fabric(program, folder / "fabric")
    try:
        shared.up("--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 2, *getattr(request, "param", ()))
        daemons = [shared.pid("host0"), shared.pid("host2")]
        yield shared
        assert [shared.pid("host0"), shared.pid("host2")] == daemons
    finally:
        shared.close()


@pytest.fixture
def connect(fabric, library):
    def connect_as(user, host):
        with acting_as(user):
            return library.connect(fabric.socket(host))
    return connect_as


def raw_client(fabric, user=MALLORY, host=0):
    memory = protocol.make_memory()
    with acting_as(user):
        return RawClient(fabric.socket(host), memory)


def file_of(user, folder, content):
    path = folder / os.urandom(8).hex()
    path.write_bytes(content)
    os.chown(path, user, user)
    path.chmod(0o600)
    return path


def received(fabric, user, name, host=2):
    return fabric.directory / f"host{host}/state/users/{user}/{name}"


def check_alice_is_served(fabric, connect, folder):
    clients = [connect(ALICE, 0), connect(ALICE, 2)]
    key = clients[0].draw_id()
    check_sum([client.join(key, rank, [0, 2]) for rank, client in enumerate(clients)])
    name = key.hex()
    assert clients[0].send_file(name, 2, file_of(ALICE, folder, b"hers"), name).wait() == OK
    assert received(fabric, ALICE, name).read_bytes() == b"hers"


def test_secrets_stay_out_of_reach(fabric):
    for name in "key", "token", "salt", "host0/memberships":
        assert (fabric.directory / name).exists()
        assert not succeeds_as(MALLORY, "cat", fabric.directory / name)


def test_knowing_a_groups_id_admits_no_other_user_on_any_host(fabric, connect, library):
    hosts, key = [0, 2], os.urandom(16)

    def enter(user, rank, value):
        client = raw_client(fabric, user, hosts[rank])
        assert client.request(protocol.join(key, rank, hosts), 0) == SUCCEEDED
        struct.pack_into("i", client.memory.bytes, protocol.INPUT, value)
        client.socket.send(protocol.submit(1))
        return client

    def total(client):
        assert wait_for(lambda: client.memory.outcome(1)) == SUCCEEDED
        return struct.unpack_from("i", client.memory.bytes, protocol.OUTPUT)[0]

    alice = enter(ALICE, 0, 1)
    caller = np.full(1, -1, np.int32)
    listener = connect(ALICE, 2)
    # The call does not wait for the other host, whose first packet may still be on its way.
    wait_for(lambda: library.call("find_caller", listener.handle, key, 100.0, caller) != PENDING)
    assert library.call("find_caller", listener.handle, key, 100.0, caller) == OK and caller[0] == 0
    for user in MALLORY, 0:
        assert library.call("find_caller", connect(user, 2).handle, key, 0.1, caller) == PENDING
        # First the rank that Alice is waiting for, then her own. They make a group by themselves.
        intruders = [enter(user, 1, 100), enter(user, 0, 200)]
        assert [total(intruder) for intruder in intruders] == [300, 300]
        for intruder in intruders:
            intruder.socket.send(struct.pack("IBQ", protocol.ABORT, 5, 1) + b"spite")
    assert [total(enter(ALICE, 1, 2)), total(alice)] == [3, 3]


def test_a_received_file_is_its_senders_alone(fabric, connect, folder):
    for user, name in (ALICE, "run/weights"), (0, "weights"):
        assert connect(user, 0).send_file("id", 2, file_of(user, folder, b"secret"), name).wait() == OK
    hers = received(fabric, ALICE, "run/weights")
    assert succeeds_as(ALICE, "grep", "secret", hers)
    for path in hers, fabric.received(2, "weights"):
        assert not succeeds_as(MALLORY, "cat", path) and not succeeds_as(MALLORY, "rm", "-f", path)
    for private in "transfers", "transfers/records", "received", "users", f"users/{ALICE}":
        assert not succeeds_as(MALLORY, "ls", fabric.directory / "host2/state" / private)
    assert succeeds_as(ALICE, "rm", "-r", hers.parent)


def test_the_same_identity_and_name_are_another_transfer_for_another_user(fabric, connect, folder):
    alice, mallory = connect(ALICE, 0), connect(MALLORY, 0)
    assert mallory.cancel_file("next", 2).state == FILE_CANCELLED
    assert alice.send_file("next", 2, file_of(ALICE, folder, b"true"), "weights").wait() == OK
    assert alice.send_file("hers", 2, file_of(ALICE, folder, b"more"), "other").wait() == OK
    assert mallory.ask_file("hers", 2).state == FILE_UNKNOWN
    assert mallory.send_file("hers", 2, file_of(MALLORY, folder, b"false"), "weights").wait() == OK
    assert alice.ask_file("hers", 2).state == FILE_SAVED
    assert received(fabric, ALICE, "weights").read_bytes() == b"true"
    assert received(fabric, MALLORY, "weights").read_bytes() == b"false"


def test_no_name_leads_into_another_users_folder(fabric, connect, folder):
    check_alice_is_served(fabric, connect, folder)
    source = file_of(MALLORY, folder, b"false")
    for user in MALLORY, 0:
        for name in f"../{ALICE}/x", f"/{ALICE}/x", f"../users/{ALICE}/x":
            assert failure_of(lambda: connect(user, 0).send_file(name, 2, source, name).wait()).status == INVALID
    mallory = connect(MALLORY, 0)
    assert mallory.send_file("first", 2, source, "first").wait() == OK
    assert succeeds_as(MALLORY, "ln", "-s", f"../{ALICE}", received(fabric, MALLORY, "link"))
    assert "links are not followed" in str(failure_of(mallory.send_file("id", 2, source, "link/x").wait))
    assert not received(fabric, ALICE, "x").exists()


def test_only_the_descriptor_that_was_passed_is_read(fabric, folder):
    """The daemon could open whatever now has the path that the descriptor seems to have."""
    path = file_of(MALLORY, folder, b"her own")
    with open(path, "rb") as own:
        path.unlink()
        Path(f"{path} (deleted)").symlink_to(fabric.directory / "key")
        client = raw_client(fabric)
        assert client.request(protocol.file_order(2, b"without a digest"), 1, [own]) > SUCCEEDED
        client.memory.describe_source(1, b"her own")
        assert client.request(protocol.file_order(2, b"loot"), 1, [own]) == SUCCEEDED
    assert received(fabric, MALLORY, "loot").read_bytes() == b"her own"

    with os.fdopen(os.open(fabric.directory / "key", os.O_PATH), "rb", buffering=0) as unopened:
        client = raw_client(fabric)
        client.memory.describe_source(1, (fabric.directory / "key").read_bytes())
        assert client.request(protocol.file_order(2, b"key"), 1, [unopened]) > SUCCEEDED
        assert "open for reading" in client.memory.message(1)


@pytest.mark.parametrize("change", ["none", "mode", "link"])
def test_a_source_of_another_owner_resumes_only_as_the_file_that_was_passed(program: Path, library: Library, folder: Path, change: str) -> None:
    with contextlib.closing(Fabric(program, folder / "fabric")) as fabric:
        fabric.up("--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 2)
        (inner := folder / "inner").mkdir()
        (source := file_of(0, inner, b"for all")).chmod(0o644)
        fabric.run("fault", "kill", "host2")
        with acting_as(ALICE):
            client = library.connect(fabric.socket(0))
        client.send_file("id", 2, source, "weights", 6.0)  # After the restart it waits this long for its application.
        client.close()
        wait_for(lambda: any(fabric.directory.glob("host0/state/transfers/sending/*")), "its journal")
        fabric.run("fault", "kill", "host0")
        if change == "mode":
            source.chmod(0o600)
        if change == "link":
            inner.rename(folder / "moved")
            inner.mkdir()
            source.symlink_to(file_of(0, folder, b"for all"))
        fabric.run("fault", "heal")
        saved = received(fabric, ALICE, "weights")
        wait_for(lambda: saved.exists() or "send_failed" in (fabric.directory / "host0/log").read_text(), "its end")
        assert saved.exists() == (change == "none")
        assert change == "none" or "may not open the file by itself" in (fabric.directory / "host0/log").read_text()


def test_one_user_gets_half_of_the_clients(fabric, connect, folder):
    def refusal():
        try:
            connect(MALLORY, 0)
            return ""
        except Failure as failure:
            return str(failure)

    clients = [raw_client(fabric) for _ in range(128)]
    assert not any(client.refusal for client in clients) and "its share" in refusal()
    check_alice_is_served(fabric, connect, folder)
    clients.clear()
    wait_for(lambda: not refusal(), "Mallory's places to be given back")


def test_a_users_clients_share_one_budget(fabric, connect, folder):
    clients = [raw_client(fabric) for _ in range(3)]
    for client in clients[:2]:
        for number in range(4095):
            client.socket.send(protocol.join(os.urandom(16), 0, [0], protocol.NO_SLOT, number))
        assert client.request(protocol.join(os.urandom(16), 0, [0], member=4095), 0) == SUCCEEDED
    assert clients[2].request(protocol.join(os.urandom(16), 0, [0]), 0) > SUCCEEDED
    assert "this user is in too many groups" in clients[2].memory.message(0)
    check_alice_is_served(fabric, connect, folder)
    clients[0].socket.close()
    wait_for(lambda: clients[2].request(protocol.join(os.urandom(16), 0, [0]), 0) == SUCCEEDED)


def test_operations_that_only_wait_are_bounded_for_each_user(fabric, connect, folder):
    def fill(groups, operations):
        """Returns a client whose operations wait for ranks that do not exist."""
        client = raw_client(fabric)
        for member in range(groups):
            client.socket.send(protocol.join(os.urandom(16), 0, [0, 1, 2, 3], protocol.NO_SLOT, member))
            for number in range(operations):
                client.socket.send(protocol.submit(1000, 2 + member * operations + number, member, number))
        assert client.request(protocol.join(os.urandom(16), 0, [0], member=groups), 0) == SUCCEEDED
        return client

    # Long queues leave room for the first operations of others, and those take the rest.
    clients = [fill(1, 1000), fill(1, 1000), fill(600, 1)]
    assert sum(each.memory.has_started(2 + slot) for each in clients for slot in range(1000)) == 2048
    check_alice_is_served(fabric, connect, folder)
    # One within the host waits for nobody, and goes on. It leaves no room for one that would wait.
    assert clients[2].request(protocol.submit(4, 1010, member=600, extents=(INPUT, 16, OUTPUT, 16, 16 << 20, 1 << 20)), 1010) == SUCCEEDED
    assert clients[2].request(protocol.join(os.urandom(16), 0, [0, 1, 2, 3], member=601), 0) == SUCCEEDED
    clients[2].socket.send(protocol.submit(1000, member=601))
    check_alice_is_served(fabric, connect, folder)
    assert not clients[2].memory.has_started(1)
    assert clients[2].memory.outcome(1) == clients[0].memory.outcome(2) == protocol.PENDING
    assert sum(each.memory.has_started(2 + slot) for each in clients for slot in range(1000)) == 2048
    clients[0].socket.close()
    wait_for(lambda: clients[2].memory.has_started(1), "the operation to get room")


@pytest.mark.parametrize("full_hosts", [[0], [0, 2]], ids=["one host is full", "both are"])
def test_what_two_hosts_have_goes_on_while_a_users_share_only_waits(fabric, connect, full_hosts):
    key = os.urandom(16)
    ranks = [connect(MALLORY, host).join(key, rank, [0, 2]) for rank, host in enumerate([0, 2])]
    wait_all([rank.barrier() for rank in ranks])
    clients = [raw_client(fabric, host=host) for host in full_hosts for _ in range(3)]
    for number, client in enumerate(clients):
        for member in range(700):
            client.socket.send(protocol.join(os.urandom(16), 0, [full_hosts[number // 3], 3], protocol.NO_SLOT, member))
            client.socket.send(protocol.submit(1000, 2 + member, member, 0))
    wait_for(lambda: sum(each.memory.has_started(2 + slot) for each in clients for slot in range(700))
             == 2048 * len(full_hosts), "the share to be full")
    check_sum(ranks)
    for sender in 0, 1:
        arrived = np.zeros(1, np.int64)
        wait_all([ranks[sender].send(np.ones(1, np.int64), 1 - sender), ranks[1 - sender].receive(arrived, sender)])
        assert arrived[0] == 1
    assert all(each.memory.outcome(2 + slot) == protocol.PENDING for each in clients for slot in range(700))


def test_held_sends_that_fill_a_users_share_leave_no_call_waiting_for_ever(fabric, connect, library):
    clients = [connect(MALLORY, 0) for _ in range(3)]
    key = os.urandom(16)
    ranks = [connect(MALLORY, 0).join(key, rank, [0, 0]) for rank in range(2)]
    groups = [clients[number % 3].join(os.urandom(16), 0, [0, 3]) for number in range(2100)]
    for group in groups:
        library.call("group_set_timeout", group.handle, 3.0)
        library.call("hold_timeout", group.send(np.ones(1), 1).handle, 1)
    time.sleep(1)  # For the daemon to start them. If it has not, the barrier simply finds room.
    assert [request.wait(PATIENCE) for request in [rank.barrier() for rank in ranks]] == [OK, OK]
    # That barrier needs no room. This call does, before its timeout can run. It is not made through the library,
    # which would take a daemon that is busy for that second to be frozen.
    lonely = raw_client(fabric)
    assert lonely.request(protocol.join(os.urandom(16), 0, [0, 3]), 0) == SUCCEEDED
    assert lonely.request(protocol.submit(4, timeout_ms=1000), 1) == protocol.TIMED_OUT


def test_held_sends_give_way_to_a_call_that_waits_for_room(fabric, connect, library):
    holder = connect(MALLORY, 0).join(os.urandom(16), 0, [0, 3], 1800)
    fill_share_with_receives(connect, 2047)
    library.call("group_set_timeout", holder.handle, 5.0)
    library.call("hold_timeout", (held := holder.send(np.ones(1), 1)).handle, 1)
    holder.client.find_host("host0")  # The send has now taken the last of the share.
    connect(MALLORY, 0).join(os.urandom(16), 0, [0, 3], 1800).barrier()
    assert failure_of(lambda: held.wait(PATIENCE)).status == TIMED_OUT


def fill_share_with_receives(connect, count=2048):
    """With patient ones, whose sends never come."""
    clients = [connect(MALLORY, 0) for _ in range(3)]
    groups = [clients[number % 3].join(os.urandom(16), 0, [0, 3], 1800) for number in range(count)]
    for group in groups:
        group.receive(np.ones(1), 1)
    for client in clients:
        client.find_host("host0")  # Its answer comes after the receives have started.


@pytest.mark.parametrize("case", ["first in its queue", "behind a patient call", "passed by others"])
def test_a_call_that_waits_for_room_keeps_its_timeout(fabric, connect, library, case):
    keys = os.urandom(16), os.urandom(16)
    lone = connect(MALLORY, 0).join(keys[0], 0, [0, 3], 1800)
    pair = [connect(MALLORY, host).join(keys[1], rank, [0, 2]) for rank, host in enumerate([0, 2])]
    fill_share_with_receives(connect)
    if case == "behind a patient call":
        lone.send(np.ones(1), 1)
    library.call("group_set_timeout", lone.handle, 2.0)
    request = lone.send(np.ones(1), 1)

    def has_ended():
        if case == "passed by others":
            wait_all([rank.barrier() for rank in pair])
        return request.wait(0) != PENDING

    failure = failure_of(lambda: wait_for(has_ended, "the timeout"))
    assert failure.status == TIMED_OUT and "share" in str(failure), failure


def test_a_call_waits_for_room_while_those_that_have_it_advance(fabric, connect):
    keys = os.urandom(16), os.urandom(16)
    pair = [connect(MALLORY, host).join(keys[0], rank, [0, 2]) for rank, host in enumerate([0, 2])]
    sender, receiver = [connect(MALLORY, host).join(keys[1], host, [0, 1], 3) for host in range(2)]
    fill_share_with_receives(connect, 2047)
    fabric.run("fault", "degrade", "leaf1>host2", "--share", 0.1)
    message = np.ones(2 << 20)
    requests = [pair[0].send(message, 1), pair[1].receive(np.zeros_like(message), 0)]
    pair[0].client.find_host("host0")
    requests.append(sender.send(np.ones(1), 1))
    assert requests[-1].wait(4.5) == PENDING
    requests.append(receiver.receive(np.ones(1), 0))
    fabric.run("fault", "heal")
    wait_all(requests)


def test_one_user_gets_half_of_the_transfers(fabric, connect, folder):
    fabric.run("fault", "pause", "host3")
    source = file_of(MALLORY, folder, b"never arrives")
    sends, questions = [raw_client(fabric) for _ in range(2)]
    with open(source, "rb") as file:
        for number in range(1024):
            order = struct.pack("IIQII", protocol.FILE, number, number, 3, 100_000) + b"name"
            sends.memory.describe_source(number, b"never arrives")
            socket.send_fds(sends.socket, [order], [file.fileno()])
            questions.socket.send(order)
    wait_for(lambda: sum(map(sends.memory.awaits_place, range(1024))) >= 512)
    wait_for(lambda: sum(questions.memory.outcome(slot) > SUCCEEDED for slot in range(1024)) >= 512)
    check_alice_is_served(fabric, connect, folder)
    assert connect(ALICE, 0).ask_file("any", 2).state == FILE_UNKNOWN


def test_one_user_gets_half_of_a_receivers_places_from_however_many_hosts(fabric, connect, folder):
    source = file_of(MALLORY, folder, bytes(1 << 19))
    fabric.run("fault", "pause", "host2")  # Or on a slow disk the first files would be saved before the last are sent.
    for host in 0, 1, 3:
        client = connect(MALLORY, host)
        for number in range(400):
            # A transfer that stalls for a quarter of this gives up its place, but keeps its partial file.
            client.send_file(str(number), 2, source, f"{host}-{number}", timeout=3600)
    fabric.run("fault", "heal")
    partial = fabric.directory / "host2/state/transfers/partial"
    wait_for(lambda: partial.exists() and len(os.listdir(partial)) >= 500, "Mallory's files to begin")
    check_alice_is_served(fabric, connect, folder)
    # One listing may hold both a file that was saved meanwhile and the one that took its place.
    assert len(set(os.listdir(partial)) & set(os.listdir(partial))) <= 512


def test_deep_names_use_up_none_of_a_receivers_descriptors(fabric, connect, folder):
    """Every new folder must be synced, and these names make 4,800."""
    resource.prlimit(fabric.pid("host2"), resource.RLIMIT_NOFILE, (700, 700))
    mallory, source = connect(MALLORY, 0), file_of(MALLORY, folder, b"deep")
    sends = [mallory.send_file(str(number), 2, source, f"{number}/{'a/' * 120}file") for number in range(40)]
    check_alice_is_served(fabric, connect, folder)
    wait_all(sends)


def test_a_client_does_not_come_back_as_another_user(fabric, connect, folder):
    """This process is root again by the time that the library finds the new daemon."""
    alice, source = connect(ALICE, 1), file_of(ALICE, folder, b"hers")
    killed = fabric.pid("host1")
    fabric.run("fault", "kill", "host1", "--for", "20ms")
    wait_for(lambda: fabric.pid("host1") not in (None, killed), "a new daemon")
    with pytest.raises(Failure, match="changed its user"):
        alice.send_file("hers", 2, source, "hers", timeout=5).wait()
    assert not fabric.received(2, "hers").exists()


def test_users_who_have_gone_leave_no_threads(fabric):
    """Whoever may run rootless containers has 65,536 ids, and a large group is planned on a thread."""
    for user in range(3000, 3060):
        client = raw_client(fabric, user)
        assert client.request(protocol.join(os.urandom(16), 0, [0] + [1, 2] * 600), 0) == SUCCEEDED
        client.socket.send(protocol.submit(1))
        client.socket.close()
    wait_for(lambda: len(os.listdir(f"/proc/{fabric.pid('host0')}/task")) < 30, "the threads to end")


def lingering_socket(listener):
    """Closing it waits for an hour, since its peer never reads."""
    sender = socket.create_connection(listener.getsockname())
    sender.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while True:
            sender.send(bytes(1 << 16))
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
    return sender


def test_descriptors_that_take_for_ever_to_close_keep_nobody_out(fabric, connect, folder):
    daemon = fabric.pid("host0")
    with socket.create_server(("127.0.0.1", 0), backlog=1000) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
        clients = [raw_client(fabric) for _ in range(100)]
        # The daemon is stopped meanwhile, so that it holds the last reference to each.
        fabric.run("fault", "pause", "host0")
        for client in clients:
            for message in PING, protocol.file_order(2, b"name"), b"nonsense", PING:
                with lingering_socket(listener) as lingering:
                    socket.send_fds(client.socket, [message], [lingering.fileno()])
        fabric.run("fault", "heal")
        assert all(client.is_dropped() for client in clients)
        check_alice_is_served(fabric, connect, folder)
        wait_for(lambda: len(os.listdir(f"/proc/{daemon}/fd")) < 50, "the daemon to close them")
        wait_for(lambda: len(os.listdir(f"/proc/{daemon}/task")) < 30, "its threads to end")


def test_a_flood_takes_at_most_half_of_the_packet_thread(fabric, connect, folder):
    def seconds_run():
        return int(Path(f"/proc/{fabric.pid('host0')}/schedstat").read_text().split()[0]) / 1e9

    client = raw_client(fabric)
    costly = protocol.join(os.urandom(16), 0, [0] + [1] * 60_000, protocol.NO_SLOT)
    done = threading.Event()

    def flood():
        while not done.is_set():
            client.socket.send(costly)

    flooder = threading.Thread(target=flood)
    start, before = time.monotonic(), seconds_run()
    flooder.start()
    try:
        time.sleep(2)
        assert seconds_run() - before < 0.75 * (time.monotonic() - start)
        check_alice_is_served(fabric, connect, folder)
    finally:
        done.set()
        flooder.join()


def test_many_heavy_groups_win_no_more_of_the_link(fabric, connect, library):
    def pair(clients):
        key = os.urandom(16)
        return [client.join(key, rank, [0, 2]) for rank, client in enumerate(clients)]

    def start(ranks):
        tensor = np.zeros(1 << 20, np.uint8)
        return [ranks[1].receive(tensor.copy(), 0), ranks[0].send(tensor, 1)]

    greedy = [connect(MALLORY, 0), connect(MALLORY, 2)]
    modest = pair([connect(ALICE, 0), connect(ALICE, 2)])
    groups = [pair(greedy) for _ in range(32)]
    for ranks in groups:
        library.call("group_set_weight", ranks[0].handle, 256)
    # Once the receiver is back, all begin at once. Alice's megabyte should take the time of two.
    fabric.run("fault", "pause", "host2")
    requests = [start(ranks) for ranks in groups]
    hers = start(modest)
    fabric.run("fault", "heal")
    wait_all(hers)
    assert sum(receive.wait(0) == PENDING for receive, _ in requests) > 16


def test_one_user_cannot_fill_a_receivers_disk(program, library, folder):
    fabric = Fabric(program, folder / "fabric")
    small = fabric.directory / "host2/state"
    small.mkdir(parents=True)
    try:
        launcher = fabric.spawn(
            "unshare", "--mount", "sh", "-c", f'mount -t tmpfs -o size=8m small {small} && exec "$@"', "sh",
            program, "up", "--foreground", "--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 2)
        assert " is up" in launcher.stdout.readline()

        def sends_until_refused(user):
            with acting_as(user):
                client = library.connect(fabric.socket(0))
            source = file_of(user, folder, bytes(500_000))
            for number in range(20):
                try:
                    client.send_file(str(number), 2, source, str(number)).wait()
                except Failure as failure:
                    assert "more of the disk than it leaves free" in str(failure)
                    return number, client, source

        count, mallory, source = sends_until_refused(MALLORY)
        assert 4 <= count <= 8
        assert sends_until_refused(ALICE)[0] >= 2
        shutil.rmtree(f"/proc/{launcher.pid}/root{small}/users/{MALLORY}")

        def is_saved():
            with contextlib.suppress(Failure):
                return mallory.send_file("after", 2, source, "after").wait() == OK
        wait_for(is_saved, "room for Mallory, who has removed her files")
    finally:
        fabric.close()


def test_no_tenant_can_open_the_daemons_own_files_whatever_made_them(fabric: Fabric) -> None:
    state = fabric.directory / "host1/state"
    (saved, *_) = wait_for(lambda: list(state.glob("path-set.*")), "the path set")
    assert not succeeds_as(MALLORY, "cat", saved)
    fabric.run("fault", "kill", "host1")
    saved.chmod(0o666)
    fabric.run("fault", "heal")
    wait_for(lambda: not succeeds_as(MALLORY, "cat", saved), "the next daemon to mend its mode")


def test_a_file_of_another_user_stops_no_daemon(program, folder):
    """Without CAP_FOWNER, root too may change the modes of its own files only."""
    shared = Fabric(program, folder / "fabric")
    try:
        shared.up("--shared", "--leaves", 2, "--spines", 2, "--hosts-per-leaf", 2)
        send = ("send", __file__, "--from", "host0", "--to", "host2")
        shared.run(*send)
        old = shared.pid("host2")
        shared.run("fault", "kill", "host2")
        wait_for(lambda: shared.pid("host2") != old, "the daemon to end")
        file_of(ALICE, shared.directory / "host2/state", b"a note").chmod(0o644)
        daemon = shared.spawn("setpriv", "--bounding-set=-fowner", "--inh-caps=-fowner", program.with_name("weftd"), "host2",
                              "--fabric", shared.directory)
        send = ("send", protocol.__file__, *send[2:])
        wait_for(lambda: daemon.poll() is not None or shared.run(*send, status=None).returncode == 0, "the daemon")
        assert daemon.poll() is None
    finally:
        shared.close()


def test_a_tenants_intent_is_its_own_and_goes_with_its_send(fabric, connect, folder):
    alice = connect(ALICE, 0)
    source = file_of(ALICE, folder, b"weights")
    alice.send_file("first", 2, source, "first").wait()
    fabric.run("fault", "pause", "host0")
    with acting_as(ALICE):
        send = alice.send_file("second", 2, source, "second", PATIENCE)
    (intent,) = fabric.directory.glob(f"host0/state/intents/{ALICE}/*")
    assert intent.read_text() == "second" and not succeeds_as(MALLORY, "cat", intent)
    fabric.run("fault", "heal")
    send.wait()
    wait_for(lambda: not intent.exists(), "the intent to go")
