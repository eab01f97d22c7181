#!/usr/bin/env python3
"""Like staggered_restore_forks_history, with emptied disks."""

from common import run_case
from staggered_restore_forks_history import check_history

run_case(lambda work_directory: check_history(work_directory, is_emptied=True))
