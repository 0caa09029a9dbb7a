"""Compiles the backend into the installed package, so that no rank needs a compiler."""

import argparse
import sys

from .. import Error
from .extension import keep_in_package

argparse.ArgumentParser(prog="python -m weft.torch_backend", description=__doc__).parse_args()
try:
    print(keep_in_package())
except (Error, OSError) as error:
    sys.exit(f"weft: {error}")
