#!/usr/bin/env python3
"""`asynchronous_append_stalls_mkdir` with io_uring instead of io_submit.
Right outcome: no record is torn, and no mkdir takes 1.5 s."""

import os
import runpy
from pathlib import Path

os.environ.update(USES_RING="1")
runpy.run_path(str(Path(__file__).with_name("asynchronous_append_stalls_mkdir.py")))
