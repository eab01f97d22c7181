#!/usr/bin/env python3
"""Like suspended_peer_hides_old_disk, but austin-0 is stopped by SIGTERM for the copy, 5 s after the suspension."""

from common import run_case
from suspended_peer_hides_old_disk import check_rollback

run_case(lambda work_directory: check_rollback(work_directory, is_stopped=True), commands=["gcc"])
