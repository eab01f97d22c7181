#!/usr/bin/env python3
"""`reader_gets_zeros_beside_open_log` with a logger that uses O_RDWR | O_APPEND, as fopen("a+") does.
Right outcome: no read returns a zero byte."""

import os
import runpy
from pathlib import Path

os.environ.update(LOG_MODE="a+b")
runpy.run_path(str(Path(__file__).with_name("reader_gets_zeros_beside_open_log.py")))
