#!/usr/bin/env python3
"""Like late_directory_rename_leaves_only_fragment, but the job renames the directory again 42 s later, while its output is still open.
Control: no delay, and one rename. Right outcome: the other site has the old version."""

from common import run_case
from late_rewrites import check_versions

run_case(lambda work_directory: check_versions(work_directory, ["directory/file"], renames_again=True))
