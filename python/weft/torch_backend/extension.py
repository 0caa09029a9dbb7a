"""Compiles csrc/ against the installed PyTorch, once, and loads it.

PyTorch's C++ interface changes with every release, so no wheel can hold the result.
"""

import contextlib
import fcntl
import functools
import hashlib
import importlib.util
import itertools
import os
import platform
import shlex
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import threading
from pathlib import Path
from types import ModuleType
from typing import Callable, Iterator

import torch

from .. import UnavailableError
from .._library import library

_PACKAGE = Path(__file__).parent

_MODULE = "_weft_c10d"
_TORCH = Path(torch.__file__).parent
_OLDEST_TORCH = "2.11"
_PYTHON_HEADERS = Path(sysconfig.get_path("include"))
_OPTIONS = ["-std=c++20", "-O2", "-DNDEBUG", "-fPIC", "-fvisibility=hidden", "-pthread"]
_ADVICE = (
    "Or run `python -m weft.torch_backend` where it can be compiled, as when the image is built: "
    "that keeps the result inside the package"
)


def load(while_compiling: Callable[[], object] = lambda: None) -> ModuleType:
    if _MODULE not in sys.modules:
        _import(_find_or_build(while_compiling))
    return sys.modules[_MODULE]


def keep_in_package() -> Path:
    with tempfile.TemporaryDirectory(dir=_PACKAGE) as scratch:
        return Path(shutil.copy(_find_or_build(lambda: None), scratch)).replace(_PACKAGE / _name())


def translation_unit() -> str:
    """One for all sources, since PyTorch's headers take most of the time."""
    return "".join(f'#include "{each}"\n' for each in sorted(_PACKAGE.glob("csrc/*.cc")))


def compiler_options() -> list[str]:
    theirs = [_TORCH / "include", _TORCH / "include/torch/csrc/api/include", _PYTHON_HEADERS]
    return [*_OPTIONS, *(f"-isystem{each}" for each in theirs)]


def _find_or_build(while_compiling: Callable[[], object]) -> Path:
    for folder in itertools.chain([_PACKAGE], _caches()):
        if _is_built_in(folder):
            return folder / _name()
    compiler, refusals = _find_compiler(), []
    with _repeating(while_compiling):
        for folder in _caches():
            try:
                return _build_in(folder, compiler)
            except OSError as error:
                refusals.append(str(error))
    raise UnavailableError(
        f"Weft's PyTorch backend must be compiled, and has nowhere to go ({'; '.join(refusals)}). "
        f"Set TORCH_EXTENSIONS_DIR to a writable folder. {_ADVICE}"
    )


@contextlib.contextmanager
def _repeating(call: Callable[[], object]) -> Iterator[None]:
    """At once, and then every second."""
    def repeat() -> None:
        while not is_over.wait(1):
            call()

    call()
    is_over = threading.Event()
    threading.Thread(target=repeat, name="weft compiling", daemon=True).start()
    try:
        yield
    finally:
        is_over.set()


def _build_in(folder: Path, compiler: list[str]) -> Path:
    """Of the processes that call this at once, one compiles and the others wait for it."""
    target = folder / _name()
    folder.mkdir(parents=True, exist_ok=True)
    with open(target.with_suffix(".log"), "a+") as log:
        # All that is added from here on is the failure of a build that we have waited for.
        start = log.tell()
        # Where files cannot be locked, each compiles for itself. A holder that dies lets go.
        with contextlib.suppress(OSError):
            fcntl.flock(log, fcntl.LOCK_EX)
        if not _is_built_in(folder):
            log.seek(start)
            if not (failure := log.read()):
                log.write(failure := _compile(compiler, target))
            if failure:
                raise UnavailableError(failure)
    return target


@functools.cache
def _name() -> str:
    """Differs with all that the result depends on, as machines may share a home."""
    setting = (torch.__version__, torch.version.git_version, torch.version.cuda, torch.version.debug,
               torch.compiled_with_cxx11_abi(), platform.libc_ver(), _OPTIONS)
    digest = hashlib.sha256(repr(setting).encode())
    for source in sorted(_PACKAGE.glob("csrc/*")):
        digest.update(source.read_bytes())
    return f"{_MODULE}-{digest.hexdigest()[:16]}{sysconfig.get_config_var('EXT_SUFFIX')}"


def _is_built_in(folder: Path) -> bool:
    return os.access(folder / _name(), os.R_OK)


def _caches() -> Iterator[Path]:
    """Where PyTorch keeps extensions, and then a folder for users who have no home."""
    home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    usual = os.environ.get("TORCH_EXTENSIONS_DIR") or os.path.join(home, "torch_extensions")
    if not usual.startswith("~"):
        yield Path(usual, "weft").absolute()
    try:
        temporary = Path(tempfile.gettempdir(), f"weft-extensions-{os.getuid()}")
        temporary.mkdir(mode=0o700, exist_ok=True)
        status = temporary.lstat()
    except OSError:
        return
    # Anybody could have made it, to have this process load their code.
    if status.st_uid == os.getuid() and not status.st_mode & 0o022:
        yield temporary


def _find_compiler() -> list[str]:
    if torch.__version__ < f"{_OLDEST_TORCH}.0.dev0":
        raise UnavailableError(f"Weft needs PyTorch {_OLDEST_TORCH} or later, not {torch.__version__}")
    compiler = shlex.split(os.environ.get("CXX", "")) or ["c++"]
    if shutil.which(compiler[0]) is None:
        lack = f"there is no {compiler[0]}. Install g++ 12 or later, or name a compiler in CXX"
    elif not (_PYTHON_HEADERS / "Python.h").exists():
        lack = f"there is no Python.h in {_PYTHON_HEADERS}. Install python3-dev"
    else:
        return compiler
    raise UnavailableError(
        f"Weft's backend must be compiled for PyTorch {torch.__version__}, but {lack}. {_ADVICE}"
    )


def _compile(compiler: list[str], target: Path) -> str:
    """Returns the failure, if any. The target appears whole or not at all."""
    print(f"weft: compiling the backend for PyTorch {torch.__version__} into {target.parent}. "
          "This takes about a minute, once.", file=sys.stderr, flush=True)
    with tempfile.TemporaryDirectory(dir=target.parent) as scratch:
        source, output = Path(scratch, "all.cc"), Path(scratch, target.name)
        source.write_text(translation_unit())
        libraries = [f"-L{_TORCH / 'lib'}", "-lc10", "-ltorch_cpu", "-ltorch_python",
                     f"-L{_PACKAGE.parent}", "-lweft"]
        command = [*compiler, *compiler_options(), "-shared", str(source), "-o", str(output), *libraries]
        result = subprocess.run(command, capture_output=True, text=True, errors="replace")
        if result.returncode != 0:
            return (f"Weft's backend could not be compiled for PyTorch {torch.__version__}. "
                    f"`{shlex.join(command)}` ended with {result.returncode}:\n{result.stderr[:4000]}")
        with open(output, "rb") as written:
            os.fsync(written.fileno())
        output.replace(target)
    return ""


def _import(path: Path) -> None:
    library()  # The extension names it, but not where it is, so that environments can be moved.
    spec = importlib.util.spec_from_file_location(_MODULE, path)
    assert spec is not None and spec.loader is not None
    try:
        module = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(module)
    except ImportError as error:
        raise UnavailableError(
            f"Weft's PyTorch backend cannot be loaded: {error}. Delete {path} to have it compiled "
            "again, or set TORCH_EXTENSIONS_DIR to a folder from which programs may run"
        ) from None
    sys.modules[_MODULE] = module
