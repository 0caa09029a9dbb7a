#!/usr/bin/env python3
"""Makes the figures of docs/findings.md again: runs the cases, keeps their results in
docs/data/findings/, and rewrites the document's tables and pictures. Its prose is by hand.

On many machines, give each `--shard I/N > shard-I.jsonl`, and then one `--merge shard-*.jsonl`.
"""
import argparse
import json
import os
import shutil
import sys
from pathlib import Path

from cases import ROOT, STUDIES, Studies
from running import run_all, shard_of


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--weft", type=Path, default=ROOT / "build/weft")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--only", nargs="+", choices=STUDIES, metavar="STUDY",
                        default=[study for study in STUDIES if study != "real"],
                        help=f"of: {', '.join(STUDIES)}. The last runs only when named")
    parser.add_argument("--seeds", type=int, default=3, help="for each case (default 3)")
    parser.add_argument("--quick", action="store_true",
                        help="tiny cases, whose figures mean nothing, into build/findings/")
    step = parser.add_mutually_exclusive_group()
    step.add_argument("--shard", metavar="I/N", help="runs share I, from 0, and prints its results")
    step.add_argument("--merge", nargs="*", type=Path, metavar="FILE",
                      help="runs nothing: takes in what shards printed, if any, and draws")
    return parser.parse_args()


def line_for(row):
    return json.dumps(row, separators=(",", ":"))


def read_rows(paths):
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def run(arguments):
    index, count = map(int, (arguments.shard or "0/1").split("/"))
    if not 0 <= index < count:
        sys.exit(f"--shard counts from 0/{count} to {count - 1}/{count}")
    studies = Studies(arguments.quick, arguments.seeds)
    work = shard_of([(study, case) for study in arguments.only
                     for case in getattr(studies, study)()], index, count)
    for done, row in enumerate(run_all(arguments.weft, work, arguments.cores), 1):
        if done % 10 == 0 or done == len(work):
            print(f"{done} of {len(work)} cases", file=sys.stderr)
        yield row


def keep(rows, folder, studies):
    """A study's file is replaced whole or not at all, so that no table mixes two programs."""
    folder.mkdir(parents=True, exist_ok=True)
    for study in sorted({row["study"] for row in rows}):
        lines = sorted(line_for(row) for row in rows if row["study"] == study)
        expected = len(list(getattr(studies, study)()))
        if len(lines) != expected:
            sys.exit(f"{study} has {len(lines)} results of {expected}; give each shard once")
        (folder / f"{study}.jsonl").write_text("\n".join(lines) + "\n")


def main():
    arguments = parse_arguments()
    if arguments.shard:
        for row in run(arguments):
            print(line_for(row), flush=True)
        return
    # Only now, so that a machine that runs a shard needs no matplotlib.
    from pictures import draw_pictures
    from tables import Results, fill_tables

    results, document = ROOT / "docs/data/findings", ROOT / "docs/findings.md"
    index = results / "README.md"
    if arguments.quick:
        results = ROOT / "build/findings"
        results.mkdir(parents=True, exist_ok=True)
        document, index = (Path(shutil.copy(page, results)) for page in (document, index))
    rows = list(run(arguments)) if arguments.merge is None else read_rows(arguments.merge)
    if errors := [row for row in rows if "error" in row]:
        sys.exit(f"{len(errors)} cases gave no result, among them {errors[0]}")
    keep(rows, results, Studies(arguments.quick, arguments.seeds))
    kept = Results(read_rows(sorted(results.glob("*.jsonl"))))
    for page in document, index:
        page.write_text(fill_tables(page.read_text(), kept))
    draw_pictures(kept, document.parent / "findings")
    print(f"Wrote {document}")
    if any(row["wrong"] for row in kept.rows):
        sys.exit("some results were wrong")


if __name__ == "__main__":
    main()
