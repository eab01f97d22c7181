#!/usr/bin/env python3
"""`asynchronous_append_stalls_mkdir` without its limit on the latency.
Right outcome: no record is torn."""

import os
import runpy
from pathlib import Path

os.environ.update(IGNORES_LATENCY="1")
runpy.run_path(str(Path(__file__).with_name("asynchronous_append_stalls_mkdir.py")))
