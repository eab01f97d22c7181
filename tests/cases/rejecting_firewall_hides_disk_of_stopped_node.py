#!/usr/bin/env python3
"""Like rejecting_firewall_hides_old_disk, but austin-0 is stopped by SIGTERM for the copy, 2 s after the cut."""

from common import run_case
from rejecting_firewall_hides_old_disk import check_rollback

run_case(lambda work_directory: check_rollback(work_directory, is_stopped=True), commands=["ip", "nft"], needs_root=True)
