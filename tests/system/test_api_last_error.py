"""weft_last_error, at the very end of a thread or a process."""
import subprocess
from pathlib import Path

from fabrics import PATIENCE


def test_the_last_error_outlasts_exit_handlers_and_the_destructors_of_keys(program: Path, tmp_path: Path) -> None:
    here, binary = Path(__file__).parent, tmp_path / "late_errors"
    subprocess.run(["cc", here / "late_errors.c", f"-I{here.parents[1]}/include", "-pthread", "-o", binary,
                    program.with_name("libweft.so"), f"-Wl,-rpath,{program.parent}"], check=True)
    subprocess.run([binary], check=True, timeout=PATIENCE)
