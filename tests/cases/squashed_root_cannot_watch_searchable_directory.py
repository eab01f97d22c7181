#!/usr/bin/env python3
"""Like squashed_root_cannot_watch, but every user may search the directory."""

import os
import runpy
from pathlib import Path

os.environ.update(DIRECTORY_MODE="711")
runpy.run_path(str(Path(__file__).with_name("squashed_root_cannot_watch.py")))
