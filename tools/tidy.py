#!/usr/bin/env python3
"""Runs clang-tidy, but not on what has passed before with the very same contents.

    tidy.py BUILD_FOLDER SOURCE...           those sources, in the batches in which the build compiles them
    tidy.py FILE [OPTION...] -- OPTION...    one file, with clang-tidy's options and then the compiler's
"""
import functools
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from compilations import Compilation, read_compilations
from result_cache import Entry, digest_of_file

ROOT = Path.cwd()
# This check looks only at the file that it is given, and in a batch another source's use would hide the fault.
CHECK_OF_ONE_FILE = "misc-unused-using-decls"
USING_DECLARATION = re.compile(r"\busing\s+(?!namespace\b|enum\b)[^=;]*::[^=;]*(=\s*)?;")


@dataclass(frozen=True)
class Job:
    file: Path
    options: tuple[str, ...]
    compiler_options: tuple[str, ...]


@functools.cache
def output_of(*command: str) -> str:
    return subprocess.run(command, capture_output=True, text=True).stdout


def configuration_for(source: Path) -> str:
    """clang-tidy would look for it beside the batch, which lies in the build folder."""
    return "--config=" + output_of("clang-tidy", "--dump-config", str(source.with_name("any.cc")), "--")


def jobs_for(sources: set[Path], compilations: list[Compilation]) -> Iterator[Job]:
    seen: set[Path] = set()
    for each in compilations:
        wanted = [source for source in each.sources if source in sources - seen]
        seen.update(wanted)
        options = each.command[1:]
        for configuration in sorted({configuration_for(source) for source in wanted}):
            yield Job(each.file, (configuration,), options)
        for source in wanted:
            if source != each.file and USING_DECLARATION.search(source.read_text()):
                yield Job(source, (configuration_for(source), f"--checks=-*,{CHECK_OF_ONE_FILE}"), options)
    for source in sorted(sources - seen):
        if source.suffix == ".c":
            options = ("-DSPEED=2",)
        else:  # Like the source nearest to it.
            options = max(compilations, key=lambda each: len(os.path.commonprefix([each.sources[0], source]))).command[1:]
        yield Job(source, (configuration_for(source),), (*options, f"-I{ROOT}/include"))


def entry_for(job: Job) -> Entry | None:
    """Its key is the same in every checkout."""
    compiler = "clang" if job.file.suffix == ".c" else "clang++"
    listing = output_of(compiler, *job.compiler_options, "-w", "-M", str(job.file))
    files = [name.replace("\\ ", " ") for name in re.findall(r"(?:\\ |[^\s\\])+", listing)[1:]]
    if not files:
        return None
    words = [*job.options, *job.compiler_options, job.file.read_text(), *files]
    return Entry(output_of("clang-tidy", "--version"), [word.replace(str(ROOT), "") for word in words],
                 [digest_of_file(file) for file in files[1:]])


def passes(job: Job) -> bool:
    entry = entry_for(job)
    if entry and entry.read():
        return True
    done = subprocess.run(["clang-tidy", "--quiet", *job.options, job.file, "--", *job.compiler_options],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(re.sub(r"(?m)^\d+ warnings? generated\.\n", "", done.stdout), end="", flush=True)
    # A file may have been edited meanwhile.
    if entry and done.returncode == 0 and (after := entry_for(job)) and after.path == entry.path:
        entry.write(True)
    return done.returncode == 0


def main(first: str, *others: str) -> bool:
    path = Path(first).resolve()
    if "--" in others:
        end = others.index("--")
        return passes(Job(path, (configuration_for(ROOT / "any.cc"), *others[:end]), others[end + 1:]))
    jobs = jobs_for({Path(source).resolve() for source in others}, read_compilations(path))
    with ThreadPoolExecutor(int(os.environ.get("JOBS") or len(os.sched_getaffinity(0)))) as pool:
        return all(list(pool.map(passes, jobs)))


if __name__ == "__main__":
    sys.exit(not main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
