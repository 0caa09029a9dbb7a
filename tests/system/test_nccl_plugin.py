"""The NCCL plugin's connections and messages."""
import ctypes
import mmap
import platform
import struct
import subprocess
import threading
import time
from ctypes import byref, c_int, c_size_t, c_void_p
from pathlib import Path

import numpy as np
import pytest

from fabrics import Fabric, wait_for
from nccl_driver import INVALID_USAGE, REMOTE_ERROR, SYSTEM_ERROR, Loader, NcclError, loader, spin

HOST_MEMORY = 1
ROOM = 600_000


@pytest.fixture
def load(program, tmp_path, monkeypatch):
    return loader("ncclNetPlugin_v10", program, tmp_path, monkeypatch)


def connect(sender, receiver):
    handle, offload = ctypes.create_string_buffer(128), [byref(c_void_p())]
    listener = receiver.obtain("listen", 0, handle)
    assert receiver.obtain("accept", listener, after=offload) is None
    sending = spin(lambda: sender.obtain("connect", 0, byref(c_int(-1)), handle, after=offload))
    receiving = spin(lambda: receiver.obtain("accept", listener, after=offload))
    receiver.call("closeListen", listener)
    return sending, receiving


def exchange(sender, sending, receiver, receiving, sizes, midway=lambda: None):
    """Keeps as many messages in flight as the plugin takes, testing only the oldest."""
    random = np.random.default_rng(len(sizes))
    messages = [random.integers(0, 256, size, dtype=np.uint8) for size in sizes]
    places = [np.zeros(ROOM, np.uint8) for _ in sizes]
    sends, receives, sent, received = [], [], [], []

    def progress():
        for plugin, post, connection, arrays, requests, done in (
                (receiver, receiver.irecv, receiving, places, receives, received),
                (sender, sender.isend, sending, messages, sends, sent)):
            while len(requests) < len(sizes) and (request := post(connection, arrays[len(requests)])):
                requests.append(request)
            assert len(requests) >= min(len(sizes), len(done) + 32)
            if len(done) < len(requests) and (size := plugin.test(requests[len(done)])) is not None:
                done.append(size)
                if done is received and len(done) == len(sizes) // 2:
                    midway()
        return True if len(sent) == len(received) == len(sizes) else None

    spin(progress)
    assert sent == received == sizes
    for message, place in zip(messages, places):
        assert np.array_equal(place[:message.size], message) and not place[message.size:].any()


def test_it_describes_one_device_for_host_memory(fabric, load):
    plugin = load(fabric.socket(0))
    count, properties = c_int(), ctypes.create_string_buffer(256)
    plugin.call("devices", byref(count))
    plugin.call("getProperties", 0, properties)
    layout = "PPQii4xiifii"
    name, _, _, kinds, _, speed, _, latency, connections, grouped = struct.unpack_from(layout, properties)
    assert (plugin.name, count.value, ctypes.string_at(name)) == ("Weft", 1, b"weft0")
    assert (kinds, speed, grouped) == (HOST_MEMORY, 100, 8) and connections > 100
    assert 1 < latency < 1e6
    assert struct.unpack_from("NN", properties, 88) == (2**31 - 1,) * 2


def test_each_daemons_adapter_is_a_chip_of_its_own(fabric, load):
    guids = set()
    for host in 0, 1:
        load(fabric.socket(host)).call("getProperties", 0, properties := ctypes.create_string_buffer(256))
        guids.add(struct.unpack_from("PPQ", properties)[2])
    assert len(guids) == 2


def test_without_a_daemon_it_declines(load, tmp_path):
    with pytest.raises(NcclError, match=str(SYSTEM_ERROR)):
        load(tmp_path / "nothing")


def test_being_unloaded_does_not_take_its_threads_code_away(program):
    path = program.with_name("libnccl-net-weft.so")
    ctypes.CDLL(None).dlclose(c_void_p(ctypes.CDLL(str(path))._handle))
    assert str(path) in Path("/proc/self/maps").read_text()


@pytest.mark.parametrize("other_host", [0, 3])
def test_messages_arrive_whole_and_in_order_across_a_restart(fabric, load, other_host):
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(other_host))
    sending, receiving = connect(sender, receiver)
    buffer = np.zeros(ROOM, np.uint8)
    token = sender.obtain("regMr", sending, c_void_p(buffer.ctypes.data), c_size_t(ROOM), HOST_MEMORY)
    exchange(sender, sending, receiver, receiving, [0, 1, 2040, 2041, ROOM, 8, 70_000, 16] * 10,
             lambda: fabric.run("fault", "kill", f"host{other_host}", "--for", "20ms"))
    sender.call("deregMr", sending, token)
    sender.call("closeSend", sending)
    receiver.call("closeRecv", receiving)


def test_receives_posted_early_on_many_connections_keep_nothing_out(fabric, load):
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(2))
    connections = [connect(sender, receiver) for _ in range(130)]
    place = np.zeros(8, np.uint8)
    for _, receiving in connections[:-1]:
        assert all(receiver.irecv(receiving, place) for _ in range(8))
    exchange(sender, connections[-1][0], receiver, connections[-1][1], [5000] * 8)
    for sending, receiving in connections:
        receiver.call("closeRecv", receiving)
        sender.call("closeSend", sending)


def test_a_message_too_large_for_its_receive_fails_both_ends(fabric, load):
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(2))
    sending, receiving = connect(sender, receiver)
    message, place = np.ones(5000, np.uint8), np.zeros(5000, np.uint8)
    send, receive = sender.isend(sending, message), receiver.irecv(receiving, place[:4999])
    for plugin, request, outcome in [(receiver, receive, INVALID_USAGE),
                                     (sender, send, REMOTE_ERROR)] * 2:
        with pytest.raises(NcclError, match=str(outcome)):
            spin(lambda: plugin.test(request))
    assert not place.any()
    sender.call("closeSend", sending)
    receiver.call("closeRecv", receiving)


def dial(sender, handle):
    """One call of connect."""
    return sender.obtain("connect", 0, byref(c_int(-1)), handle, after=[byref(c_void_p())])


def test_a_receive_fails_when_the_other_end_closes(fabric, load):
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(2))
    sending, receiving = connect(sender, receiver)
    exchange(sender, sending, receiver, receiving, [8])
    place = np.zeros(8, np.uint8)
    request = receiver.irecv(receiving, place)
    sender.call("closeSend", sending)
    with pytest.raises(NcclError, match=str(REMOTE_ERROR)):
        spin(lambda: receiver.test(request))


@pytest.mark.parametrize("other_host", [0, 3])
def test_a_send_fails_when_the_listener_goes_without_accepting(fabric, load, other_host):
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(other_host))
    handle, message = ctypes.create_string_buffer(128), np.ones(8, np.uint8)
    listener = receiver.obtain("listen", 0, handle)
    request = sender.isend(spin(lambda: dial(sender, handle)), message)
    receiver.call("closeListen", listener)
    with pytest.raises(NcclError, match=str(REMOTE_ERROR)):
        spin(lambda: sender.test(request))


def test_no_call_waits_for_a_daemon_that_is_down(fabric, load):
    """Each would wait for half an hour, since the daemons return only afterwards."""
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(2))
    for host in "host0", "host2":
        fabric.run("fault", "kill", host)
        wait_for(lambda: fabric.pid(host) is None)
    handles = [ctypes.create_string_buffer(128) for _ in range(2)]
    listeners = [receiver.obtain("listen", 0, handle) for handle in handles]
    offload = [byref(c_void_p())]
    for handle, listener in zip(handles, listeners):
        assert dial(sender, handle) is None
        assert receiver.obtain("accept", listener, after=offload) is None

    fabric.run("fault", "heal")
    for handle, listener in zip(handles, listeners):
        sending = spin(lambda: dial(sender, handle))
        receiving = spin(lambda: receiver.obtain("accept", listener, after=offload))
        exchange(sender, sending, receiver, receiving, [5000])


def test_further_connections_wait_for_a_restart(fabric, load):
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(2))
    for _ in range(52):
        connect(sender, receiver)
    handles = [ctypes.create_string_buffer(128) for _ in range(8)]
    listeners = [receiver.obtain("listen", 0, handle) for handle in handles]
    fabric.run("fault", "kill", "host0")
    wait_for(lambda: fabric.pid("host0") is None)
    assert not any(dial(sender, handle) for handle in handles)
    fabric.run("fault", "heal")
    for handle, listener in zip(handles, listeners):
        sending = spin(lambda: dial(sender, handle))
        receiving = spin(lambda: receiver.obtain("accept", listener, after=[byref(c_void_p())]))
        exchange(sender, sending, receiver, receiving, [5000])


def test_sends_on_many_connections_may_all_come_before_the_accepts(fabric, load):
    """Each connection then has all the requests that it can have."""
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(2))
    message, place = np.ones(5000, np.uint8), np.zeros(5000, np.uint8)
    handles = [ctypes.create_string_buffer(128) for _ in range(60)]
    listeners = [receiver.obtain("listen", 0, handle) for handle in handles]
    connections = [spin(lambda: dial(sender, handle)) for handle in handles]
    sends = [[sender.isend(sending, message) for _ in range(8)] for sending in connections]
    for listener, requests in zip(listeners, sends):
        receiving = spin(lambda: receiver.obtain("accept", listener, after=[byref(c_void_p())]))
        for send in requests:
            receive = receiver.irecv(receiving, place)
            assert spin(lambda: receiver.test(receive)) == spin(lambda: sender.test(send)) == 5000


def test_a_message_that_has_arrived_is_delivered_though_the_next_never_comes(fabric, load):
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(2))
    sending, receiving = connect(sender, receiver)
    exchange(sender, sending, receiver, receiving, [8])
    message, places = np.ones(8, np.uint8), np.zeros((2, 8), np.uint8)
    first, second = [receiver.irecv(receiving, place) for place in places]
    send = sender.isend(sending, message)
    spin(lambda: sender.test(send))
    sender.call("closeSend", sending)
    time.sleep(2)  # For the second to fail. If that takes longer, the test only proves less.
    assert spin(lambda: receiver.test(first)) == 8 and places[0].all()
    with pytest.raises(NcclError, match=str(REMOTE_ERROR)):
        spin(lambda: receiver.test(second))


def test_grouped_receives_meet_the_sends_of_their_tags(fabric: Fabric, load: Loader) -> None:
    """Ranks that share a connection send in any order among themselves, and one may be far ahead."""
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(2))
    sending, receiving = connect(sender, receiver)
    random = np.random.default_rng(1)
    tags, rounds = [0, 1, 2, 3, 8, 9, 70, 131_071], 11
    messages = {tag: [random.integers(0, 256, size, dtype=np.uint8)
                      for size in random.choice([0, 7, 600, 2040, 30_000], rounds)] for tag in tags}
    sends = [(sender.isend(sending, message, tag), message.size) for tag in tags for message in messages[tag]]
    for step in range(rounds):
        order = random.permutation(tags).tolist()
        for group in order[:step % 8], order[step % 8:]:
            places = np.zeros((len(group), 30_000), np.uint8)
            request = receiver.irecv(receiving, *places, tags=group) if group else None

            def progress() -> list[int] | None:
                if sends and (size := sender.test(sends[0][0])) is not None:
                    assert size == sends.pop(0)[1]
                return receiver.test_group(request, len(group)) if group else []

            for tag, place, size in zip(group, places, spin(progress), strict=True):
                assert np.array_equal(place[:size], messages[tag][step]) and not place[size:].any()
    assert all(spin(lambda: sender.test(send)) == size for send, size in sends)


def test_an_error_names_the_senders_rank_in_nccl(fabric: Fabric, load: Loader) -> None:
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(2))
    sending, receiving = connect(sender, receiver)
    place = np.zeros(8, np.uint8)
    request = receiver.irecv(receiving, place, tags=[37])
    sender.call("closeSend", sending)
    with pytest.raises(NcclError, match=str(REMOTE_ERROR)):
        spin(lambda: receiver.test(request))
    assert "from NCCL's rank 37 on host0 to host2" in receiver.warnings[0]


def test_a_host_without_a_path_is_given_up_but_a_late_sender_is_not(
        fabric: Fabric, load: Loader, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("WEFT_UNREACHABLE_TIMEOUT", "8")
    cut_off, late, receiver = (load(fabric.socket(host)) for host in range(3))
    (_, from_cut_off), (sending, from_late) = connect(cut_off, receiver), connect(late, receiver)
    message, places = np.ones(8, np.uint8), np.zeros((2, 8), np.uint8)
    patient, doomed = receiver.irecv(from_late, places[0]), receiver.irecv(from_cut_off, places[1])
    fabric.run("fault", "down", "host0-leaf0")
    with pytest.raises(NcclError):
        spin(lambda: receiver.test(doomed))
    assert "host0" in receiver.warnings[0]
    sent = late.isend(sending, message)
    assert [spin(lambda: receiver.test(patient)), spin(lambda: late.test(sent))] == [8, 8] and places[0].all()


def test_it_declines_a_wrong_unreachable_timeout(fabric: Fabric, load: Loader, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("WEFT_UNREACHABLE_TIMEOUT", "30s")
    with pytest.raises(NcclError):
        load(fabric.socket(0))


def test_the_first_communicator_waits_for_a_restart(fabric: Fabric, load: Loader) -> None:
    fabric.run("fault", "kill", "host0")
    wait_for(lambda: fabric.pid("host0") is None)
    healer = threading.Timer(0.3, fabric.run, ["fault", "heal"])
    healer.start()
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(2))
    healer.join()
    sending, receiving = connect(sender, receiver)
    exchange(sender, sending, receiver, receiving, [5000])


@pytest.mark.skipif(platform.machine() != "x86_64", reason="needs the trap flag")
def test_a_gpu_that_polls_a_lines_flag_never_reads_old_data(fabric: Fabric, load: Loader, tmp_path: Path) -> None:
    path = tmp_path / "polling_gpu.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("polling_gpu.c"), "-o", path], check=True)
    gpu = ctypes.CDLL(str(path))
    sender, receiver = load(fabric.socket(0)), load(fabric.socket(2))
    sending, receiving = connect(sender, receiver)
    place = np.frombuffer(mmap.mmap(-1, 8192), np.uint8)

    def has_arrived(request: c_void_p | None, size: int) -> bool:
        outcome = gpu.test_while_polling(c_void_p(receiver.functions["test"]), request, c_void_p(place.ctypes.data),
                                         c_size_t(size // 8))
        assert outcome >= 0
        return bool(outcome)

    for number, size in enumerate([1920, 2048, 3840, place.size], 1):
        message = np.full(size // 8, number, np.uint64).view(np.uint8)
        receive, send = receiver.irecv(receiving, place), sender.isend(sending, message)
        wait_for(lambda: has_arrived(receive, size))
        assert spin(lambda: sender.test(send)) == size and np.array_equal(place[:size], message)
    assert c_size_t.in_dll(gpu, "looks").value > 0 and c_size_t.in_dll(gpu, "stale_reads").value == 0
