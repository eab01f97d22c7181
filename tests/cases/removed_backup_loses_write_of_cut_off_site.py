#!/usr/bin/env python3
"""Like replaced_backup_loses_write_of_cut_off_site, but austin removes the backup before its second rotation.
Control: munich returns first. Right outcome: munich's line is still in some file."""

from common import run_case
from replaced_backup_loses_write_of_cut_off_site import check_rotation

run_case(lambda work_directory: check_rotation(work_directory, is_backup_removed=True))
