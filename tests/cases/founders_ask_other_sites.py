#!/usr/bin/env python3
"""Like founders_and_mount_with_first_cluster_file, while a second site runs.
Right outcome: calls fail until the current nodes start. No listing omits the old file."""

from common import run_case
from founders_with_first_cluster_file import check_founding_nodes

run_case(lambda work_directory: check_founding_nodes(work_directory, site_count=2, is_mount_outdated=True))
