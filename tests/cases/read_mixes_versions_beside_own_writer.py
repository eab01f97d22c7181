#!/usr/bin/env python3
"""`read_mixes_versions_outside_pid_namespace` within one namespace, while a third process of the reader's mount writes the middle of the file.
Control: no such process. Right outcome: each read has one letter."""

import os
import runpy
from pathlib import Path

os.environ.update(HAS_OWN_WRITER="1")
runpy.run_path(str(Path(__file__).with_name("read_mixes_versions_outside_pid_namespace.py")))
