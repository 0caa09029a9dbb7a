"""Which checkers apply to which kind of run."""
from collections import defaultdict

CHECKERS = defaultdict(list)  # By History.mode.


def checker(*modes):
    def register(function):
        for mode in modes:
            CHECKERS[mode].append(function)
        return function
    return register
