#!/usr/bin/env python3
"""`lag_omits_file_of_other_rewrites` with MODE=trash: two files are deleted through one name, and the first is then written again.
Right outcome: munich has version 1 or 2, or `potential_loss` has covered the save of version 1."""

import os
import runpy
from pathlib import Path

os.environ["MODE"] = "trash"
runpy.run_path(str(Path(__file__).with_name("lag_omits_file_of_other_rewrites.py")))
