"""Shows that every checker can fail: each must object to a real history in which one thing is changed."""
from c_api import FILE_CANCELLED, FILE_PARTIAL, MISMATCH, OK, REFUSED, TIMED_OUT
from checkers.external_faults import interrupted_files
from checkers.groups import PLACE
from history import EXTERNAL, INJECTED, History
from workload import INEXACT


class Untried(Exception):
    """The history has no event to change, so the run did not put this promise to the test."""


def first(events):
    for event in events:
        return event
    raise Untried


def replace(history, victim, fields):
    return [each | fields if each is victim else each for each in history.events]


def change(event, fields, where=lambda history, each: True, /, **wanted):
    """Changes the first event that has the wanted fields."""
    return lambda history: replace(
        history, first(each for each in history.all(event, **wanted) if where(history, each)), fields)


def add(event, **fields):
    return lambda history: history.events + [{"event": event, "time": 2e10, **fields}]


def drop(event, **wanted):
    def mutate(history):
        dropped = set(map(id, history.all(event, **wanted)))
        first(dropped)
        return [each for each in history.events if id(each) not in dropped]
    return mutate


def vaguer_errors(job):
    return lambda history: [each | {"error": "it failed"} if each.get("job") == job and "error" in each
                            else each for each in history.events]


def is_exact_collective(_, result):
    return result["role"] not in ("send", "receive", "barrier", *INEXACT) and "flaws" not in result


def swap_two_messages(history):
    job = "spread" if history.mode == INJECTED else "all"
    one, other = history.all("return", job=job, rank=0, role="receive", status=OK)[:2]
    swapped = {id(one): other["output"], id(other): one["output"]}
    return [each | {"output": swapped[id(each)]} if id(each) in swapped else each
            for each in history.events]


def forget_an_interrupted_file(history):
    return replace(history, first(interrupted_files(history))[1], {"saved": 0})


def stop_after_a_fault(history):
    first(history.all("machine fault"))
    return drop("voted", rank=0)(history)


def take_back_a_saved_file(history):
    saved = first(reversed(history.all("sent", status=OK)))
    return add("asked", name=saved["name"], began=2e10, status=OK, state=FILE_PARTIAL, saved=0)(history)


def deliver_a_cancelled_file(history):
    return add("on disk", name=first(history.all("cancelled", state=FILE_CANCELLED))["name"])(history)


def restore_an_earlier_file(history):
    name = first(history.all("sent later", status=OK))["name"]
    return add("on disk", name=name, began=2e10, digest="4:0")(history)


def blame(condition, kind, share):
    """A verdict on a link that has a fault, but not one which would earn it."""
    link = {"time": 2e10, "target": "leaf9>spine9", "link": "leaf9>spine9"}
    return lambda history: history.events + [{"event": "fault", "kind": kind, "share": share, **link},
                                             {"event": "verdict", "condition": condition, **link}]


def ranks(*statuses, buffer="right"):
    return {"ranks": [{"status": each, "buffer": buffer, "expected": "right"} for each in statuses]}


def round_otherwise(role):
    """Every rank of the last such sum gets the same other bits, and no cable was ever judged."""
    def mutate(history):
        sums = history.all("return", role=role, status=OK)
        last = [first(reversed(sums))[name] for name in PLACE]
        changed = {id(each) for each in sums if [each[name] for name in PLACE] == last}
        # A short run may hold only this sum, and then there are no earlier bits to differ from.
        first(each for each in sums if each["job"] == sums[-1]["job"] and id(each) not in changed)
        return [each | {"output": "4:0"} if id(each) in changed else each
                for each in history.events if each["event"] != "verdict"]
    return mutate


def beside_slow_cables(mutation):
    return lambda history: mutation(history) + [
        {"event": "verdict", "time": 0, "link": f"host{host}>leaf9", "condition": "slow"}
        for job in history.setup["jobs"].values() for host in job["hosts"]]


WELCOME = {"name": "welcome", "began": 2e10}
COMMON = {
    "results_are_exact": [change("return", {"output": "4:0"}, is_exact_collective, status=OK),
                          swap_two_messages],
    "bits_are_equal_on_every_rank_and_run": [
        change("return", {"output": "4:0"}, role="inexact", status=OK),
        round_otherwise("inexact"), beside_slow_cables(round_otherwise("inexact fixed")),
        beside_slow_cables(change("return", {"output": "4:0"}, role="inexact", status=OK)),
        change("return", {"last": 1e9}, role="inexact", status=OK)],
    "inexact_results_are_accurate": [
        change("return", {"flaws": {"rms": "too large"}}, lambda _, each: "flaws" in each),
        change("return", {"output": "4:0"}, lambda _, each: "flaws" in each, role="allreduce")],
    "memory_is_left_alone": [change("return", {"input": "4:0"}, role="send"), add("late write"),
                             change("return", {"input": "4:0", "status": TIMED_OUT, "in_place": True},
                                    role="receive")],
    "sent_means_held": [change("return", {"time": 0}, role="send", status=OK),
                        change("return", {"output": "4:0"}, role="receive", shared=True)],
    "barriers_wait_for_all": [drop("call", role="barrier", rank=1)],
}
MUTATIONS = {}  # By mode, and then by the checker that must object.
MUTATIONS[INJECTED] = COMMON | {
    "saved_means_on_disk": [change("sent", {"digest": None}, name="welcome"),
                            drop("on disk", name="welcome")],
    "confirmed_is_never_lost": [add("asked", **WELCOME, status=OK, state=1, saved=4096)],
    "no_partial_file_has_a_name": [change("appeared", {"digest": "4:0"}, name="welcome"),
                                   change("appeared", {"host": 99}, name="welcome")],
    "never_delivered_twice": [change("on disk", {"inode": -1}, name="welcome"),
                              add("consumed", name="welcome", time=0),
                              add("sent other bytes", **WELCOME, status=OK, inode=None)],
    "survivable_faults_cost_only_time": [change("return", {"status": TIMED_OUT}, job="spread"),
                                         change("sent", {"status": TIMED_OUT}, name="welcome")],
    "nothing_hangs": [change("expected", {"happened": False}), drop("return", round=0, step=0),
                      change("sent in outage", {"time": 2e10})],
    "errors_name_the_culprit": [vaguer_errors("hasty"), change("sent in outage", {"error": "host99"})],
    "only_unknown_hosts_are_refused": [change("sent to unknown host", {"status": TIMED_OUT}),
                                       change("return", {"status": REFUSED})],
    "controller_catches_up_first": [change("controller back", {"members": 1}),
                                    change("controller back", {"drained": ["spine9"]}),
                                    change("controller back", {"dead": "x", "paths": {"x": "in use"}})],
    "resumes_from_the_acknowledged_offset": [
        change("resumed", {"first_offset": 0}, lambda _, each: each["acknowledged"]),
        change("resumed", {"acknowledged": 0}),
        change("resumed", {"whole": False})],
    "messages_arrive_whole": [add("message", status=OK, whole=False),
                              add("message", status=TIMED_OUT, whole=True)],
    "blame_is_exact": [drop("fault"), change("silent link", {"blamed": []}),
                       blame("slow", "background", 0.9), blame("lossy", "background", 0.9),
                       blame("lossy", "degrade", 0.05), blame("too slow", "degrade", 0.25),
                       blame("too slow", "loss", 0.02)],
    "hosts_leave_a_failed_link": [change("silent link", {"last_crossing": 2e10}),
                                  change("silent link", {"last_beside": 0})],
    "nothing_crashes": [add("started", node="leaf0"), add("exit", job="spread", rank=0, code=-11)],
    "an_old_group_id_is_refused": [change("rejoined", {"status": OK}, joined=True),
                                   change("rejoined", {"survivors": [OK]})],
    "disagreement_is_an_error": [change("disagreed", ranks(OK, OK), about="root"),
                                 change("disagreed", ranks(OK, MISMATCH) | {"about": "count"}),
                                 change("disagreed", ranks(MISMATCH, buffer="wrong"))],
    "a_timeout_means_no_progress": [change("slow work", {"status": TIMED_OUT}),
                                    change("slow work", {"seconds": 0})],
    "changes_reach_every_node": [change("rotated", {"status": 1}), change("rotated", {"before": ""}),
                                 change("rotated", {"held": ["one", "another"]}),
                                 change("recabled", {"status": 1}), change("recabled", {"hosts": 99}),
                                 change("recabled", {"has_spine": True}, wants_spine=False)],
    "each_operation_has_one_outcome": [change("woken", {"send": OK, "receive": TIMED_OUT}),
                                       change("woken", {"sums": [OK], "is_right": [False]}),
                                       change("woken", {"is_untouched": False})],
    "all_hosts_follow_one_plan": [change("summed", {"bits": ["one", "another"]}, is_fixed=False),
                                  change("summed", {"bits": ["other"]}, is_fixed=True),
                                  change("summed", {"is_close": False}), change("summed", {"status": MISMATCH})],
    "cancelling_is_final": [deliver_a_cancelled_file, change("cancelled", {"state": FILE_PARTIAL}, status=OK),
                            change("sent after cancel", {"status": TIMED_OUT})],
    "the_later_send_wins": [restore_an_earlier_file, change("sent later", {"digest": "4:0"}, status=OK),
                            add("sent later", status=TIMED_OUT, receiver=99, began=2e10)],
}
MUTATIONS[EXTERNAL] = COMMON | {
    "saved_means_on_disk": [drop("on disk")],
    "confirmed_is_never_lost": [take_back_a_saved_file],
    "no_partial_file_has_a_name": [change("appeared", {"digest": "4:0"}), change("on disk", {"host": 99})],
    "each_disk_gets_one_copy": [
        lambda history: history.events + [first(history.all("on disk")) | {"modified": 0}]],
    "interrupted_files_resume": [forget_an_interrupted_file],
    "calls_end_within_their_timeout": [change("sent", {"time": 2e10}), change("return", {"time": 2e10}),
                                       change("finished", {"unfinished": 1}), drop("finished", machine=0),
                                       add("finished", machine=0, unfinished=1)],
    "work_fails_only_without_a_path": [change(kind, {"status": TIMED_OUT, "time": 2e10})
                                       for kind in ("sent", "return", "voted")],
    "work_goes_on_after_each_fault": [stop_after_a_fault],
    "only_broken_machines_are_blamed": [add("verdict", link="leaf0>spine0", condition="lossy"),
                                        change("finished", {"problems": ["a link has failed"]})],
}


def shortened(history):
    """The first rounds of each group are enough, and much quicker to judge again and again."""
    if history.mode == EXTERNAL:
        return history  # Its groups last only a few rounds.
    return History(each for each in history.events if each.get("round", 0) < 2 or "error" in each)


def try_mutations(check, history):
    """Returns "ok" if the checker objects to each of its mutations, and otherwise what is wrong."""
    if any(check(history)):
        return "OBJECTS TO THE UNCHANGED HISTORY"
    verdict = "ok"
    for number, mutate in enumerate(MUTATIONS[history.mode][check.__name__]):
        try:
            if not any(check(History(mutate(history)))):
                return f"MISSED MUTATION {number}"
        except Untried:
            verdict = "untried"
    return verdict
