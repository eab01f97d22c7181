#!/usr/bin/env python3
"""A job unlinks a file, and renames the directory of its output into that path, 42 s after it has opened the output. Its site is lost while
the output is open. Control: no delay. Right outcome: the other site has the old version."""

from common import run_case
from late_rewrites import check_versions

run_case(lambda work_directory: check_versions(work_directory, ["directory/file"]))
