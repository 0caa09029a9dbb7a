"""The PyTorch backend's sharing of a client's memory, with requests that only stand for real ones."""
from types import SimpleNamespace

from weft import Request, UnavailableError
from weft.torch_backend import calls


class FakeRequest(Request):
    def __init__(self, name, ended, delivered):
        self.name, self.ended, self.delivered = name, ended, delivered

    def done(self, timeout=0):
        if self.name in self.ended and self.name not in self.delivered:
            self.delivered.append(self.name)
        return self.name in self.ended


def test_making_room_delivers_results_in_the_order_of_their_calls():
    """They may all go to one tensor."""
    room = calls.Room(lambda: [room])
    channel = SimpleNamespace(timeout=600, is_closed=False, room=room, group=SimpleNamespace(set_timeout=lambda _: None))
    queue, other = (calls.Queue(None, calls.Kind.COLLECTIVE, False) for _ in range(2))
    ended, delivered = set(range(20)) - {15}, []
    for number in range(20):
        call = calls.Call(channel, queue, lambda number=number: FakeRequest(number, ended, delivered))
        call.bytes = number % 2
        call.start()

    def refuse():
        raise UnavailableError("no room")

    huge = calls.Call(channel, other, refuse)
    huge.bytes = calls.SHARED_BYTES
    huge.start()
    assert delivered == list(range(15))
