"""What is promised while the key, the cabling or a plan changes, and of a daemon that wakes."""
from c_api import OK
from history import INJECTED

from .registry import checker


@checker(INJECTED)
def changes_reach_every_node(history):
    for rotation in history.all("rotated"):
        old = rotation["before"]
        if rotation["status"] != 0 or len(rotation["held"]) != 1 or old in rotation["held"][0]:
            yield "not every node holds the new key alone", rotation
    for change in history.all("recabled"):
        if change["status"] != 0 or (change["hosts"], change["has_spine"]) != (change["planned"],
                                                                               change["wants_spine"]):
            yield "the plan is not in force", change


@checker(INJECTED)
def each_operation_has_one_outcome(history):
    for woken in history.all("woken"):
        if woken["send"] == OK and woken["receive"] != OK:
            yield "a send succeeded without its receive", woken
        if any(status == OK and not right for status, right in zip(woken["sums"], woken["is_right"])):
            yield "a wrong sum succeeded", woken
        if not woken["is_untouched"]:
            yield "buffers changed after they were given back", woken


@checker(INJECTED)
def all_hosts_follow_one_plan(history):
    fixed = {}
    for summed in history.all("summed"):
        if summed["status"] != OK or len(summed["bits"]) != 1 or not summed["is_close"]:
            yield "the ranks did not all get one right sum", summed
        if summed["is_fixed"] and fixed.setdefault(tuple(summed["hosts"]), summed["bits"]) != summed["bits"]:
            yield "auto-fixed gave other bits than before", summed
