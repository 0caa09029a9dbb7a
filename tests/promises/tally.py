"""The score of a run."""

import collections


class Tally:
    """How often each promise was put to the test, and how it was broken."""

    def __init__(self):
        self.tried, self.broken, self.notes = collections.Counter(), collections.defaultdict(list), []

    def hold(self, promises, is_kept, text=""):
        for number in [promises] if isinstance(promises, int) else promises:
            self.tried[number] += 1
            if not is_kept:
                self.broken[number].append(text() if callable(text) else text)
        return is_kept

    def note(self, text):
        self.notes.append(text)
