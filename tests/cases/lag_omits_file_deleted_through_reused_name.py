#!/usr/bin/env python3
"""`lag_omits_file_deleted_through_shared_name`, but the second file is written after the deletion of the first.
Right outcome: munich has version 1 or 2, or `potential_loss` has covered the save of version 1."""

import os
import runpy
from pathlib import Path

os.environ.update(MODE="trash", LATER_FILE="1")
runpy.run_path(str(Path(__file__).with_name("lag_omits_file_of_other_rewrites.py")))
