#!/usr/bin/env python3
"""`sync_within_rewrite_on_other_shard`, but after the deletion another file is written, moved in the same way, and deleted.
Right outcome: munich has version 1 or 2, or `potential_loss` has covered the save of version 1."""

import os
import runpy
from pathlib import Path

os.environ.update(SYNC="1", MOVED="1", SPOOL="1")
runpy.run_path(str(Path(__file__).with_name("lag_omits_file_of_recreated_directory.py")))
