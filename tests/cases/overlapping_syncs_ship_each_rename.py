#!/usr/bin/env python3
"""`overlapping_syncs_fill_link` with MODE=rename, so each checkpoint has its own inode.
Right outcome: each `sync` succeeds within 60 s."""

import os
import runpy
from pathlib import Path

os.environ["MODE"] = "rename"
runpy.run_path(str(Path(__file__).with_name("overlapping_syncs_fill_link.py")))
