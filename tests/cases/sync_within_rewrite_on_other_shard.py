#!/usr/bin/env python3
"""`lag_omits_file_of_recreated_directory`, with a `sync` that starts after the deletion and before the rewrite.
Version 1 has come by rename from a directory of another shard.
Right outcome: munich has version 1 or 2, or `potential_loss` has covered the save of version 1."""

import os
import runpy
from pathlib import Path

os.environ.update(SYNC="1", MOVED="1")
runpy.run_path(str(Path(__file__).with_name("lag_omits_file_of_recreated_directory.py")))
