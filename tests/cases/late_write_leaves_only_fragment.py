#!/usr/bin/env python3
"""A job overwrites one file in place and truncates another by path, 42 s after it has opened both. Its site is lost while they are open.
Control: no delay. Right outcome: the other site has both old versions."""

from common import run_case
from late_rewrites import check_versions

run_case(lambda work_directory: check_versions(work_directory, ["overwritten", "truncated"]))
