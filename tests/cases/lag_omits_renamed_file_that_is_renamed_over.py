#!/usr/bin/env python3
"""`sync_within_rewrite_of_renamed_file`, but no `sync` runs, and the job runs `mv f f.old; mv other f.old; rm f.old`.
Right outcome: munich has version 1 or 2, or `potential_loss` has covered the save of version 1."""

import os
import runpy
from pathlib import Path

os.environ.update(SYNC="0", RENAMED_OVER="1")
runpy.run_path(str(Path(__file__).with_name("sync_within_rewrite_of_renamed_file.py")))
