"""One checker for each promise. Each reads a history, and yields what breaks its promise."""
from . import changes, external_faults, files, groups, injected_faults  # noqa: F401
from .registry import CHECKERS  # noqa: F401
