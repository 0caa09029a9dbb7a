"""Holds a real fabric, under load and under faults, to its promises. See README.md."""
import argparse
import contextlib
import io
import shutil
import sys
import tempfile
import traceback
from collections import Counter
from pathlib import Path

from c_api import OK
from checkers import CHECKERS
from cluster import Cluster, Stuck
from history import EXTERNAL, History
from mutations import MUTATIONS, shortened, try_mutations
from nemesis import Nemesis


def run(program, directory, seed, seconds):
    cluster = Cluster(program, directory, seed)
    cluster.record.crashes_of_threads()
    try:
        Nemesis(cluster).play(seconds)
    except Stuck:
        pass
    except Exception:
        cluster.record("crash", text=traceback.format_exc())
    finally:
        cluster.record_logs()
        cluster.record("closing")
        with contextlib.redirect_stdout(io.StringIO()):
            cluster.fabric.close()
    return History.read(cluster.history)


def summarize(history):
    results, sends = history.all("return"), history.all("sent")
    faults = Counter(" ".join(filter(None, [
        each["kind"], each["target"].rstrip("0123456789") * (each["kind"] in ("kill", "pause")),
        each.get("disk"), each.get("application") and "power"])) for each in history.all("fault"))
    faults.update(each["kind"] for each in history.all("machine fault"))
    faults["kill rank"] = len(history.all("signal", signal="SIGKILL"))
    faults["pause rank"] = len(history.all("signal", signal="SIGSTOP"))
    print(f"seed {history.setup['seed']}: {len(history.all('episode'))} episodes, "
          f"{len(results)} calls ({sum(each['status'] != OK for each in results)} failed), "
          f"{len(history.all('transfer'))} files in {len(sends)} sends "
          f"({sum(each['status'] != OK for each in sends)} failed), {faults.total()} faults")
    print("  " + ", ".join(f"{count} {name}" for name, count in sorted((+faults).items())))


def judge(history):
    summarize(history)
    violations = {check: list(check(history)) for check in CHECKERS[history.mode]}
    sample, verdicts = shortened(history), set()
    for check, found in violations.items():
        verdict = f"{len(found)} VIOLATIONS" if found else "ok"
        if not any(violations.values()):
            verdict = try_mutations(check, sample)
        verdicts.add(verdict)
        print(f"  {check.__name__:42} {verdict}")
        for reason, event in found[:4]:
            print(f"    {reason}: {event}")
    if verdicts == {"ok"}:
        print(f"  all {sum(map(len, MUTATIONS[history.mode].values()))} mutations of the history were caught")
    # Injected faults are meant to try every promise. Whoever breaks real machines may leave some out.
    return verdicts <= ({"ok", "untried"} if history.mode == EXTERNAL else {"ok"})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int, nargs="?", default=1)
    parser.add_argument("seconds", type=float, nargs="?", default=90)
    parser.add_argument("--weft", type=Path, default=Path("build/weft"), help="the program to audit")
    parser.add_argument("--keep", action="store_true", help="keep the history even if it is clean")
    parser.add_argument("--judge", type=Path, metavar="DIR", help="run nothing; judge a folder of records")
    options = parser.parse_args()
    if options.judge:
        return judge(History.read(options.judge))
    directory = Path(tempfile.mkdtemp(prefix=f"weft-audit-{options.seed}-"))
    clean = judge(run(options.weft.resolve(), directory, options.seed, options.seconds))
    if clean and not options.keep:
        shutil.rmtree(directory)
    else:
        print(f"The logs and the disks are in {directory}, and the records in its history/")
    return clean


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
