#!/usr/bin/env python3
"""Like added_nodes_leave_site_full, with all three disks full."""

from added_nodes_leave_site_full import check_writes
from common import run_case

run_case(lambda work_directory: check_writes(work_directory, full_count=3), needs_root=True)
