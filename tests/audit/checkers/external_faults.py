"""What is promised about failures, where the audit knows only which machine was broken, and when."""
from c_api import OK
from history import EXTERNAL
from workload import GROUP_SECONDS, SHORT_TIMEOUT

from .groups import PLACE
from .registry import checker

# A call ends this soon after its last progress. Hashing a file may take a little beyond the timeout.
LONGEST_SILENCE = SHORT_TIMEOUT + 5
# After a fault, a call that it harmed may still time out, and then the next group has to form.
RECOVERY = LONGEST_SILENCE + GROUP_SECONDS


def machines_broken_at(history, time):
    return {fault["machine"] for fault in history.all("machine fault")
            if fault["start"] - history.clock_error <= time <= fault["end"] + RECOVERY}


def machines_of(history, hosts):
    return {history.machine_of(f"host{host}") for host in hosts}


def ends_of(history):
    """By a file's name: the machines of its sender and its receiver."""
    return {each["name"]: machines_of(history, [each["sender"], each["receiver"]])
            for each in history.all("transfer")}


def interrupted_files(history):
    """For each file that a power cut found half sent: the answers just before and just after."""
    ends = ends_of(history)
    for cut in history.all("machine fault", kind="power"):
        for (name,), answers in history.by("asked", "name").items():
            answers = [each for each in answers if each["status"] == OK]
            count = sum(each["time"] < cut["end"] - history.clock_error for each in answers)
            if cut["machine"] in ends[name] and 0 < count < len(answers):
                last, following = answers[count - 1:count + 1]
                if last["time"] > cut["start"] - history.clock_error and 0 < last["saved"] < last["size"]:
                    yield last, following


@checker(EXTERNAL)
def interrupted_files_resume(history):
    saved = {each["name"] for each in history.all("sent", status=OK)}
    for last, following in interrupted_files(history):
        if following["saved"] < last["saved"] or last["name"] not in saved:
            yield f"it did not go on from byte {last['saved']} to the end", following


def waits(history):
    """Each call that ended, with the time of its last progress."""
    calls, answers = history.by("call", *PLACE, "rank", "role"), history.by("asked", "name")
    for key, (result, *_) in history.by("return", *PLACE, "rank", "role").items():
        yield result, calls[key][0]["time"]
    for vote in history.all("voted"):
        yield vote, vote["began"]
    for send in history.all("sent"):
        since, saved = send["began"], 0
        for answer in answers[send["name"],]:
            if answer["status"] == OK and since < answer["time"] < send["time"] and answer["saved"] != saved:
                since, saved = answer["time"], answer["saved"]
        yield send, since


@checker(EXTERNAL)
def calls_end_within_their_timeout(history):
    for result, since in waits(history):
        paused = sum(max(0, min(result["time"], pause["end"]) - max(since, pause["start"]))
                     for pause in history.all("machine fault", kind="pause", machine=result["machine"]))
        if result["time"] - since - paused >= LONGEST_SILENCE:
            yield "it outlasted its timeout", result
    for machine in range(len(history.setup["machines"])):
        if [each["unfinished"] for each in history.all("finished", machine=machine)] != [0]:
            yield "the clients of this machine never finished", machine
    for crash in history.all("crash"):
        yield "a client crashed", crash


@checker(EXTERNAL)
def work_fails_only_without_a_path(history):
    """A fault on a machine without hosts, such as a spine's or the controller's, excuses nothing."""
    ends, all_ranks = ends_of(history), machines_of(history, history.setup["jobs"]["all"]["hosts"])
    for kind in "sent", "return", "voted", "join failed":
        for result in history.all(kind):
            involved = ends[result["name"]] if kind == "sent" else all_ranks
            if result["status"] != OK and not involved & machines_broken_at(history, result["time"]):
                yield "it failed", result


@checker(EXTERNAL)
def work_goes_on_after_each_fault(history):
    for fault in history.all("machine fault"):
        working = {each["rank"] for each in history.all("voted", status=OK)
                   if fault["end"] < each["time"] < fault["end"] + RECOVERY}
        if len(working) < len(history.setup["jobs"]["all"]["hosts"]):
            yield "not every rank finished a round soon after it", fault


@checker(EXTERNAL)
def only_broken_machines_are_blamed(history):
    for verdict in history.all("verdict"):
        ends = {history.machine_of(node) for node in verdict["link"].split(">")}
        if verdict["condition"] != "healthy" and not ends & machines_broken_at(history, verdict["time"]):
            yield "nothing was wrong with that link", verdict
    for finish in history.all("finished"):
        if finish["problems"]:
            yield "the fabric was not healthy in the end", finish
