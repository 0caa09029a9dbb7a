"""The C API of include/weft/weft.h. ctypes releases the GIL for every call."""

import array
import ctypes
import functools
import operator
from ctypes import c_char_p, c_double, c_int, c_size_t, c_uint64, c_void_p
from pathlib import Path
from typing import Iterable

from ._errors import BY_STATUS, OK, Error, InvalidError

GROUP_ID_BYTES = 16
TICKET_BYTES = 16
MOST_REQUESTS = 1024
SHARED_BYTES = 64 << 30


class RawFileOutcome(ctypes.Structure):
    _fields_ = [("state", c_int), ("bytes_saved", c_uint64), ("bytes_in_all", c_uint64)]


GoOn = ctypes.CFUNCTYPE(c_int, c_void_p)

_HANDLE = _OUT = _ARRAY = c_void_p
_ELEMENTS = [c_size_t, c_int]  # A count and a type.

# The result, then the arguments.
_SIGNATURES: dict[str, list] = {
    "weft_last_error": [c_char_p],
    "weft_connect": [c_int, c_char_p, _OUT],
    "weft_disconnect": [None, _HANDLE],
    "weft_prepare_exit": [c_int, _HANDLE],
    "weft_name_job": [c_int, _HANDLE, c_char_p],
    "weft_host": [c_int, _HANDLE],
    "weft_find_host": [c_int, _HANDLE, c_char_p, c_double, _OUT],
    "weft_alloc": [c_int, _HANDLE, c_size_t, _OUT],
    "weft_alloc_uninitialized": [c_int, _HANDLE, c_size_t, _OUT],
    "weft_free": [c_int, _HANDLE, _ARRAY],
    "weft_draw_group_id": [c_int, _HANDLE, _OUT],
    "weft_group_create": [c_int, _HANDLE, c_char_p, c_int, c_int, _ARRAY, c_double, _OUT],
    "weft_group_subset": [c_int, _HANDLE, _ARRAY, c_int, _OUT],
    "weft_find_caller": [c_int, _HANDLE, c_char_p, c_double, _OUT],
    "weft_group_rank": [c_int, _HANDLE],
    "weft_group_size": [c_int, _HANDLE],
    "weft_group_set_weight": [c_int, _HANDLE, c_int],
    "weft_group_set_timeout": [c_int, _HANDLE, c_double],
    "weft_group_set_unreachable_timeout": [c_int, _HANDLE, c_double],
    "weft_is_cut_off": [c_int, _HANDLE, c_double, _OUT],
    "weft_is_cut_off_from": [c_int, _HANDLE, c_int, c_double, _OUT],
    "weft_offer_send": [c_int, _HANDLE, c_int, c_int, _OUT],
    "weft_group_has_left": [c_int, _HANDLE, c_int, _OUT],
    "weft_group_abort": [None, _HANDLE, c_char_p],
    "weft_group_destroy": [None, _HANDLE],
    "weft_step": [c_int, _HANDLE, _ARRAY, c_size_t, _OUT, _ARRAY],
    "weft_group_shrink": [c_int, _HANDLE, c_uint64, c_double, _OUT, _OUT],
    "weft_group_drop": [c_int, _HANDLE, _ARRAY, c_int, _OUT],
    "weft_draw_ticket": [c_int, _HANDLE, _OUT],
    "weft_group_admit": [c_int, _HANDLE, c_char_p, c_size_t],
    "weft_group_invitation_bytes": [c_size_t, _HANDLE],
    "weft_group_invitation": [c_int, _HANDLE, _ARRAY, c_size_t],
    "weft_group_accept": [c_int, _HANDLE, c_char_p, c_size_t, _OUT],
    "weft_group_host": [c_int, _HANDLE, c_int],
    "weft_group_former_rank": [c_int, _HANDLE, c_int],
    "weft_wait": [c_int, _HANDLE, c_double],
    "weft_reap": [c_int, _HANDLE, c_double],
    "weft_reap_success": [c_int, _HANDLE, c_double],
    "weft_forget_failed_output": [c_int, _HANDLE, _ARRAY, c_size_t],
    "weft_peek": [c_int, _HANDLE],
    "weft_hold_timeout": [c_int, _HANDLE, c_int],
    "weft_post_receive": [c_int, _HANDLE, _ARRAY, _OUT],
    "weft_is_dormant": [c_int, _HANDLE, _OUT],
    "weft_name_type": [c_int, _HANDLE, c_int, c_char_p, _OUT],
    "weft_allreduce": [c_int, _HANDLE, _ARRAY, _ARRAY, *_ELEMENTS, c_int, c_int, _OUT],
    "weft_reduce_scatter": [c_int, _HANDLE, _ARRAY, _ARRAY, *_ELEMENTS, c_int, _OUT],
    "weft_allgather": [c_int, _HANDLE, _ARRAY, _ARRAY, *_ELEMENTS, _OUT],
    "weft_broadcast": [c_int, _HANDLE, _ARRAY, *_ELEMENTS, c_int, _OUT],
    "weft_alltoall": [c_int, _HANDLE, _ARRAY, _ARRAY, *_ELEMENTS, _OUT],
    "weft_barrier": [c_int, _HANDLE, _OUT],
    "weft_send": [c_int, _HANDLE, _ARRAY, *_ELEMENTS, c_int, _OUT],
    "weft_receive": [c_int, _HANDLE, _ARRAY, *_ELEMENTS, c_int, _OUT],
    "weft_start": [c_int, _HANDLE, _ARRAY, _OUT],
    "weft_start_awaited": [c_int, _HANDLE, _ARRAY, _ARRAY, _ARRAY, _OUT],
    "weft_start_with_accessors": [c_int, _HANDLE, _ARRAY, _ARRAY, _ARRAY, _OUT],
    "weft_start_polled": [c_int, _HANDLE, _ARRAY, _ARRAY, _ARRAY, c_int, _OUT],
    "weft_set_pinning": [c_int, _HANDLE, _ARRAY],
    "weft_reduce": [c_int, _HANDLE, _ARRAY, _ARRAY, *_ELEMENTS, c_int, c_int, _OUT],
    "weft_gather": [c_int, _HANDLE, _ARRAY, _ARRAY, *_ELEMENTS, c_int, _OUT],
    "weft_scatter": [c_int, _HANDLE, _ARRAY, _ARRAY, *_ELEMENTS, c_int, _OUT],
    "weft_find_sender_with_tag": [c_int, _HANDLE, c_int, _OUT],
    "weft_find_sender_within": [c_int, _HANDLE, c_int, c_double, _OUT],
    "weft_find_sender": [c_int, _HANDLE, _OUT],
    "weft_send_file": [c_int, _HANDLE, c_char_p, c_int, c_char_p, c_char_p, c_double, _OUT],
    "weft_send_file_while": [c_int, _HANDLE, c_char_p, c_int, c_char_p, c_char_p, c_double, GoOn, c_void_p, _OUT],
    "weft_forget_file_failure": [c_int, _HANDLE, c_char_p, c_int],
    "weft_fail_at_exit": [None],
    "weft_flush_files": [c_int, _HANDLE, c_double],
    "weft_cancel_file": [c_int, _HANDLE, c_char_p, c_int, c_double, _OUT],
    "weft_ask_file": [c_int, _HANDLE, c_char_p, c_int, c_double, _OUT],
}


def load(path: Path | str) -> ctypes.CDLL:
    """The bare functions, which check nothing but the types of their arguments."""
    loaded = ctypes.CDLL(str(path))
    for name, (result, *arguments) in _SIGNATURES.items():
        function = getattr(loaded, name)
        function.restype = result
        function.argtypes = arguments
    return loaded


@functools.cache
def library() -> ctypes.CDLL:
    """Loaded on first use, since every `import torch` imports this package."""
    return load(Path(__file__).with_name("libweft.so"))


def last_error(status: int) -> Error:
    return BY_STATUS.get(status, Error)(library().weft_last_error().decode(errors="replace"))


def call(name: str, *arguments: object) -> None:
    status = getattr(library(), name)(*arguments)
    if status != OK:
        raise last_error(status)


def create(name: str, *arguments: object) -> c_void_p:
    """Calls a function whose last argument receives a new handle."""
    handle = c_void_p()
    call(name, *arguments, ctypes.byref(handle))
    return handle


def number(value: int) -> int:
    """For a C int, into which ctypes would silently cut anything larger."""
    value = operator.index(value)
    if c_int(value).value != value:
        raise InvalidError(f"{value} is too large to be a rank, a host or a tag")
    return value


def numbers(values: Iterable[int]) -> ctypes.Array:
    try:
        packed = array.array("i", values)
    except OverflowError:
        raise InvalidError("a number in the list is too large to be a rank or a host") from None
    return (c_int * len(packed)).from_buffer(packed)


def text(value: bytes) -> bytes:
    """For a C string, which would silently end at the first zero."""
    if b"\0" in value:
        raise InvalidError(f"{value!r} holds a zero byte")
    return value
