"""An installed Weft can be found by CMake and pkg-config, and the examples run against it."""
import os
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
RUNTIME = {"libc", "libm", "libstdc++", "libgcc_s"}


def run(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def test_the_library_exports_exactly_its_header(program):
    declared = re.findall(r"WEFT_API [^(;]*?(weft_\w+)\(", (ROOT / "include/weft/weft.h").read_text())
    symbols = run("nm", "-D", "--defined-only", program.with_name("libweft.so"))
    assert sorted(re.findall(r" [B-Za-z] (\w+)", symbols)) == sorted(declared)


def test_the_library_needs_no_more_than_the_bundle_packs_with_it(program: Path) -> None:
    needed = re.findall(r"\(NEEDED\).*\[([a-z+_-]+)", run("readelf", "--dynamic", program.with_name("libweft.so")))
    assert [name for name in needed if not name.startswith("ld-") and name not in RUNTIME] == ["libfmt"]


def test_the_examples_build_and_run(program, fabric, tmp_path):
    prefix, built = tmp_path / "prefix", tmp_path / "examples"
    run("cmake", "--install", program.parent, "--prefix", prefix)
    run("cmake", "-S", ROOT / "examples", "-B", built, f"-DCMAKE_PREFIX_PATH={prefix}")
    run("cmake", "--build", built)
    assert run(built / "collectives", *map(fabric.socket, (0, 0, 3))).splitlines() == [
        "rank 0: 30 20 20 0 2 20", "rank 1: 30 21 20 1 2 0", "rank 2: 30 22 20 2 2 10"]

    package = next(prefix.rglob("weft.pc")).parent
    flags = run("pkg-config", "--cflags", "--libs", "weft",
                env=os.environ | {"PKG_CONFIG_PATH": str(package)}).split()
    run("cc", "-std=c99", "-Wall", "-Wpedantic", "-Werror", ROOT / "examples/allreduce.c", *flags,
        f"-Wl,-rpath,{package.parent}", "-o", tmp_path / "allreduce")
    assert run(tmp_path / "allreduce", fabric.socket(1), fabric.socket(2)).splitlines() == [
        "rank 0: 1 ... 199999", "rank 1: 1 ... 199999"]
    assert "not found" not in run("ldd", package.parent / "libnccl-net-weft.so")
