#!/usr/bin/env python3
"""Like sendfile_outlasts_timeout_in_outage, but the source of `sendfile` is open with `O_RDWR`."""

import os
import runpy
from pathlib import Path

os.environ.update(WRITABLE_SOURCE="1")
runpy.run_path(str(Path(__file__).with_name("sendfile_outlasts_timeout_in_outage.py")))
