"""What a build compiles, and how. Most sources are compiled in batches, each a file that only includes them."""
import json
import re
import shlex
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Compilation:
    file: Path
    sources: tuple[Path, ...]  # Those of a batch, or else the file itself.
    command: tuple[str, ...]  # The compiler and its options, without input or output. It runs in the build folder.


def read_compilations(build: Path) -> list[Compilation]:
    compilations = []
    for each in json.loads((build / "compile_commands.json").read_text()):
        file, command = Path(each["file"]), shlex.split(each["command"])
        is_batch = file.parent.name == "Unity"
        sources = re.findall(r'#include "(.*)"', file.read_text()) if is_batch else [file]
        compilations.append(Compilation(file, tuple(map(Path, sources)), tuple(command[:command.index("-o")])))
    return compilations
