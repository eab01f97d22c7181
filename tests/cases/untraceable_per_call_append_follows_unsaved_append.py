#!/usr/bin/env python3
"""Like per_call_append_outside_pid_namespace, but the other mount has not saved its line when the logger appends."""

import os
import runpy
from pathlib import Path

os.environ.update(IS_UNSAVED="1")
runpy.run_path(str(Path(__file__).with_name("per_call_append_outside_pid_namespace.py")))
