#!/usr/bin/env python3
"""Like stalled_append_is_split, but the mount of the writer runs in a PID namespace of its own, and so cannot trace it."""

import os
import runpy
from pathlib import Path

os.environ.update(PID_NAMESPACE="1")
runpy.run_path(str(Path(__file__).with_name("stalled_append_is_split.py")))
