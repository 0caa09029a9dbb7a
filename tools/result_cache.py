"""Results that depend only on files and words, kept between runs and between checkouts."""
import contextlib
import gzip
import hashlib
import json
import os
import re
import subprocess
import tempfile
import zlib
from pathlib import Path
from typing import Any

CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "weft")
MOST_BYTES = 1 << 30


def digest_of_file(path: Path | str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def identity_of(program: Path) -> tuple[str, list[str], list[str]]:
    """All that decides what a program computes, but for its inputs."""
    listing = subprocess.run(["ldd", program], capture_output=True, text=True).stdout
    libraries = [digest_of_file(path) for path in re.findall(r"(/\S+) \(0x", listing)]
    # The libraries choose their code by the processor.
    processor = re.findall(r"(?m)^(?:flags|Features)\b.*", Path("/proc/cpuinfo").read_text())[:1]
    return digest_of_file(program), libraries, processor


class Entry:
    """The place of one result. `inputs` must hold all that the result depends on."""

    def __init__(self, *inputs: Any) -> None:
        key = hashlib.sha256(json.dumps(inputs).encode()).hexdigest()
        self.path = CACHE / "results" / f"{key}.json.gz"

    def read(self) -> Any:
        """None if there is no result, or it is damaged."""
        try:
            result = json.loads(gzip.decompress(self.path.read_bytes()))
            self.path.touch()
        except (OSError, EOFError, ValueError, zlib.error):
            return None
        return result

    def write(self, result: Any) -> None:
        self.path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=self.path.parent, delete=False) as file:
            file.write(gzip.compress(json.dumps(result).encode(), compresslevel=1))
        os.replace(file.name, self.path)


def trim(most_bytes: int = MOST_BYTES) -> None:
    """Removes what has been unused for longest, until the rest fits."""
    files = []
    for path in (CACHE / "results").glob("*"):
        with contextlib.suppress(FileNotFoundError):
            files.append((path.stat(), path))
    for status, path in sorted(files, key=lambda file: -file[0].st_mtime):
        most_bytes -= status.st_blocks * 512
        if most_bytes < 0:
            path.unlink(missing_ok=True)


if __name__ == "__main__":
    trim()
