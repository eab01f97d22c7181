#!/usr/bin/env python3
"""`sync_passes_rewrite_in_backlog` with MODE=unlink, so munich purges the checkpoint before its queue reaches the deletion.
Right outcome: munich has fetched version 1 when `sync` succeeds."""

import os
import runpy
from pathlib import Path

os.environ["MODE"] = "unlink"
runpy.run_path(str(Path(__file__).with_name("sync_passes_rewrite_in_backlog.py")))
