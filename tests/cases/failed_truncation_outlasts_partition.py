#!/usr/bin/env python3
"""Like failed_truncation_cuts_later_save.py, but the partition heals before the `close`."""

import os
import runpy
from pathlib import Path

os.environ["HEAL"] = "1"
runpy.run_path(str(Path(__file__).with_name("failed_truncation_cuts_later_save.py")))
