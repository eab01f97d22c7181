#!/usr/bin/env python3
"""`random_changes_survive_sync` with a seed that leaves two paths absent, and a job that does not recreate them.
Right outcome: as there, and munich lacks both paths."""

import os
import runpy
from pathlib import Path

os.environ.update(SEED="15", KEEPS_DELETIONS="1")
runpy.run_path(str(Path(__file__).with_name("random_changes_survive_sync.py")), run_name="__main__")
