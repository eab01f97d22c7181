#!/usr/bin/env python3
"""Like squashed_root_cannot_watch, but `/proc` does not tell the mount which call root makes, as for a 32-bit program."""

import os
import runpy
from pathlib import Path

os.environ.update(PID_NAMESPACE="1")
runpy.run_path(str(Path(__file__).with_name("squashed_root_cannot_watch.py")))
